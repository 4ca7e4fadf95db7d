package suite

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	// RestoredDir is where a round with Restore has its second cluster.
	RestoredDir = "restored"
	backupsDir  = "backups"

	backupPause = 2 * time.Second
	// The first cluster's traffic stops while a rollback's start or resumption is withheld, if one comes in time.
	withholdPatience, withholdTime = 30 * time.Second, 300 * time.Millisecond
	// A backup's cut is 100 ms ahead. The rollback is released a little before that.
	earliestRelease, releaseSpread = 65 * time.Millisecond, 30 * time.Millisecond
)

// playWithBackups is playAll. On the first cluster it takes backups meanwhile, and returns at a step of a rollback.
func (r *round) playWithBackups(ctx context.Context) []history.Window {
	if r.restored {
		return r.playAll(ctx)
	}
	backingUp, stop := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for n := 0; backingUp.Err() == nil; n++ {
			_, _ = r.takeBackup(backingUp, r.options.Direct && n%2 == 0, func(*client.Client) {}) // a fault may well stop one, and the log says so
			wait.Sleep(backingUp, backupPause)
		}
	}()
	windows := r.playAll(ctx)
	stop()
	<-done
	if r.options.Direct && !r.imaged && ctx.Err() == nil { // the faults have stopped them all
		if _, err := r.takeBackup(ctx, true, func(*client.Client) {}); err != nil {
			r.incidentf("no images, with no fault: %v", err)
		}
	}

	name := []string{workload.StepStart, workload.StepStart, workload.StepResume}[r.options.Seed%3]
	r.withheld, _ = r.awaitStep(name, withholdPatience, withholdTime)
	r.logf("stopping the traffic, before %+v", r.withheld)
	return windows
}

// release sets the withheld rollback going. A rollback takes less time than a backup needs to fix
// its cut, so only one that starts after the backup does can be caught midway.
func (r *round) release(ctx context.Context, c *client.Client, lag time.Duration) {
	action := pb.RollbackAction_ROLLBACK_ACTION_START
	if r.withheld.Name == workload.StepResume {
		action = pb.RollbackAction_ROLLBACK_ACTION_RESUME
	}
	if wait.Sleep(ctx, lag); r.withheld.Rollback != "" {
		// If this comes after the cut, the workload does it again in the restored cluster.
		_, err := c.Service().ControlRollback(ctx, &pb.ControlRollbackRequest{Id: r.withheld.Rollback, Action: action})
		r.logf("(%v: %v)", action, err)
	}
}

func (r *round) backups() (shelf.Shelf, error) {
	return shelf.Open(filepath.Join(r.options.Dir, backupsDir), shelf.S3Config{})
}

func (r *round) takeBackup(ctx context.Context, images bool, meanwhile func(*client.Client)) (b *backup.Backup, err error) {
	defer func() {
		if err != nil {
			r.logf("(no backup: %v)", err)
		} else {
			r.logf("(backup %v)", b.Cut())
		}
	}()
	place, err := r.backups()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	config := client.Config{Token: r.Token}
	for _, n := range r.workloadNodes() {
		config.Addrs = append(config.Addrs, n.GRPC)
	}
	c, err := client.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() { meanwhile(c) })
	if b, err = backup.Take(ctx, c.Backups(), place, false, new(backup.Progress)); err != nil || !images {
		return b, err
	}
	b, err = backup.TakeImages(ctx, c.Backups(), b, true, new(backup.Progress))
	r.imaged = r.imaged || err == nil
	return b, err
}

// restore replaces the rig by one with more groups, which is prepared from an earlier backup and finished from a last one.
func (r *round) restore(ctx context.Context) (none workload.Successor, _ error) {
	random := rand.New(rand.NewPCG(r.options.Seed, 1))
	lag := earliestRelease + time.Duration(random.Int64N(int64(releaseSpread)))
	last, err := r.takeBackup(ctx, false, func(c *client.Client) { r.release(ctx, c, lag) })
	if err = errors.Join(err, r.findCrashes()); err != nil {
		return none, err
	}
	earlier, err := r.someBackup(ctx, random)
	if err != nil {
		return none, err
	}
	options := local.Options{Dir: filepath.Join(r.options.Dir, RestoredDir), Groups: len(r.layout.Groups) * pick(random, 2, 3, 4)}
	if last.Checkpoint.Ranges != nil || r.options.Direct { // groups that come of splits are restored as they are
		options.Groups = len(last.Groups)
	}
	if len(earlier.Groups) != len(last.Groups) {
		earlier = last
	}
	r.askedGroups = max(r.askedGroups, options.Groups*min(r.options.SplitInto, 1))
	options.Init = func(_ vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		if r.options.Direct {
			place, err := filepath.Abs(filepath.Join(r.options.Dir, backupsDir))
			if images, _ := last.Imaged(); err != nil || images == 0 {
				return nil, "", errors.Join(err, errors.New("the last backup has no images"))
			}
			return last.RestoreDirect(ctx, o, place)
		}
		if err := earlier.Prepare(ctx, o, new(backup.Progress)); err != nil {
			return nil, "", fmt.Errorf("preparing from the backup %v: %w", earlier.Cut(), err)
		}
		return last.Restore(ctx, o, new(backup.Progress))
	}
	r.logf("restoring %v into %d groups, prepared from %v", last.Cut(), options.Groups, earlier.Cut())
	if err := r.close(); err != nil {
		return none, err
	}
	r.restored, r.damage = true, hiddenDamage{}
	r.disks = suspectDisks{}
	if r.rig, err = newRig(ctx, r.options, options); err != nil {
		return none, err
	}
	return workload.Successor{Nodes: r.workloadNodes(), Token: r.Token}, r.makeReady()
}

func (r *round) someBackup(ctx context.Context, random *rand.Rand) (*backup.Backup, error) {
	place, err := r.backups()
	if err != nil {
		return nil, err
	}
	ids, err := backup.List(ctx, place)
	if err != nil {
		return nil, err
	}
	return backup.Open(ctx, place, pick(random, ids...), "")
}
