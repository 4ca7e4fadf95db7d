//go:build unix

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/backup"
)

// oldClusterPatience is how long a restore tries to reach a cluster that may well be gone.
const oldClusterPatience = 5 * time.Second

const howToLoseNothing = "take a last backup with `recant backup create --final` and restore that, or say --accept-loss"

// checkLoss refuses a restore that would drop what the old cluster has acknowledged, or may yet, unless the operator
// has accepted that. A rehearsal on this machine replaces nothing, and is only told.
func (a *app) checkLoss(ctx context.Context, b *backup.Backup, dir string, rehearsal, accepted bool) error {
	planned, err := backup.Planned(dir)
	if err != nil {
		return err
	}
	lacks, current := a.askOldCluster(ctx, b)
	b.MayBeBehind = !current
	switch {
	case accepted || rehearsal && !planned:
	case lacks != "":
		return fmt.Errorf("%s; %s", lacks, howToLoseNothing)
	case planned && !b.Final():
		return fmt.Errorf("backup %s is not final, so this move would lose whatever the old cluster has acknowledged since; %s", b.Cut(), howToLoseNothing)
	case planned && !current:
		return fmt.Errorf("backup %s is final, but only the old cluster can say that it has not been reopened since; "+
			"let RECANT_ADDR or RECANT_DIR lead to it while it runs, or say --accept-loss", b.Cut())
	}
	switch {
	case lacks != "":
		a.notef("The new cluster will be behind: %s.", lacks)
	case !b.Final():
		a.notef("The backup is not final. The new cluster will lack any write, suspension or revocation after %s.", timeText(uint64(b.Cut())))
	case !current:
		a.notef("If the old cluster was reopened, the new one will lack any write, suspension or revocation after %s.", timeText(uint64(b.Cut())))
	}
	return nil
}

// askOldCluster says what the backup lacks, if the environment names its cluster and that has moved on, or runs and does not say. Otherwise it returns "".
// current says that the cluster has answered, and has taken nothing since.
func (a *app) askOldCluster(ctx context.Context, b *backup.Backup) (lacks string, current bool) {
	if os.Getenv("RECANT_ADDR") == "" && os.Getenv("RECANT_DIR") == "" {
		return "", false
	}
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	unanswered := time.AfterFunc(oldClusterPatience, giveUp)
	var lack backup.Lack
	var answered bool
	err := target{retryFor: oldClusterPatience}.call(asking, func(ctx context.Context, c *client.Client, _ []string) (err error) {
		lack, err = b.Lacks(ctx, c, func() { answered = true; unanswered.Stop() })
		return err
	}, nil)
	unknown := err != nil && !errors.Is(err, backup.ErrOtherCluster)
	if unknown {
		a.notef("The old cluster could not be asked what came after the backup: %s", err.Error())
	}
	if lack.Changes+lack.SystemChanges == 0 {
		if unknown && (answered || oldClusterListens(ctx)) {
			return fmt.Sprintf("the old cluster still runs, at least in part, and may have changes that backup %s lacks, which a recovery or a takeover might keep", b.Cut()), false
		}
		return "", err == nil
	}
	text := fmt.Sprintf("since backup %s the old cluster has taken %s to records", b.Cut(), counted(lack.Changes, "change"))
	if lack.SystemChanges > 0 {
		text += fmt.Sprintf(", and %d to its own (%s)", lack.SystemChanges, strings.Join(lack.SystemKeys, ", "))
	}
	return text, false
}

// oldClusterListens tells a cluster that is gone from one that refuses the token, hangs, is fenced or stands by.
func oldClusterListens(ctx context.Context) bool {
	var addrs []string
	if list := (target{}).addrList(); list != "" {
		addrs = strings.Split(list, ",")
	} else if config, err := (target{}).config(ctx); err == nil {
		addrs = config.Addrs
	}
	var heard atomic.Bool
	var dials sync.WaitGroup
	for _, addr := range addrs {
		addr = strings.TrimSpace(addr)
		if base, err := url.Parse(addr); err == nil && base.Host != "" {
			addr = net.JoinHostPort(base.Hostname(), cmp.Or(base.Port(), base.Scheme))
		}
		dials.Go(func() {
			if conn, err := (&net.Dialer{Timeout: oldClusterPatience}).DialContext(ctx, "tcp", addr); err == nil {
				heard.Store(true)
				conn.Close()
			}
		})
	}
	dials.Wait()
	return heard.Load()
}
