package suite

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// These faults bring load of their own: reads of keys that nobody writes, which are not recorded. Each is in
// force only once the cluster has reacted to it, so that the recorded calls meet that reaction.
const (
	smallNodeGroups = 12
	crowdSize       = 1500
	// crowdLingers is how long a node may go on refusing calls after a crowd has left.
	crowdLingers         = 5 * time.Second
	readingJobs, jobKeys = 32, 500
	reactionPatience     = 25 * time.Second
)

func smallNodes(o Options) bool { return o.SmallNodes }

// NeedsSmallNodes reports whether any of the named faults does.
func NeedsSmallNodes(names []string) bool {
	return slices.Contains(names, "crowd") || slices.Contains(names, "weak node")
}

// load runs some callers until the episode heals.
func (e *episode) load(callers int, call func(context.Context)) {
	ctx, stop := context.WithCancel(e.ctx)
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				call(ctx)
			}
		})
	}
	e.onHeal(func() { stop(); running.Wait() })
}

// awaitReaction is for a fault that is alone, as others may rightly keep the reaction from coming. So may a machine on which
// every node is short of time. The fault is then not counted.
func (e *episode) awaitReaction(what string, came func() bool) error {
	ctx, cancel := context.WithTimeout(e.ctx, reactionPatience)
	defer cancel()
	for e.measured && !came() {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%w: %s did not come within %v", errNothingToDo, what, reactionPatience)
		}
	}
	e.logf("  awaited %s", what)
	return nil
}

// crowd sends a node more single reads than it can serve, with the workload's own token.
func (e *episode) crowd(victim string) error {
	n, err := e.Node(victim)
	if err != nil {
		return err
	}
	began := time.Now()
	e.onHeal(func() {
		e.windows = append(e.windows, history.Window{Kind: history.Crowd, From: began, To: time.Now().Add(crowdLingers), Label: "crowd"})
	})
	var refused atomic.Bool
	e.load(crowdSize, func(ctx context.Context) {
		_ = readOnAndOn(ctx, n.HTTP, e.Token, &refused) // the node may be down
		wait.Sleep(ctx, reconnectTime)
	})
	return e.awaitReaction("a refusal", refused.Load)
}

// readOnAndOn must cost less than it does the node, which net/http's client does not.
func readOnAndOn(ctx context.Context, base, token string, refused *atomic.Bool) error {
	req, err := http.NewRequest(http.MethodGet, base, nil)
	if err != nil {
		return err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", req.Host)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	text := fmt.Appendf(nil, "GET /v1/records/unwritten/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", conn.LocalAddr(), req.Host, token)
	for replies := bufio.NewReader(conn); ; {
		if _, err := conn.Write(text); err != nil {
			return err
		}
		resp, err := http.ReadResponse(replies, req)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(resp.Body)
		if err = errors.Join(err, resp.Body.Close()); err != nil {
			return err
		}
		if bytes.Contains(body, []byte("more single calls than its cores can serve")) {
			refused.Store(true)
		}
	}
}

// weaken leaves a node a small part of its time, in slices too short for anybody to miss it, while jobs wait for it.
func (e *episode) weaken(victim string) error {
	e.repeat(time.Millisecond, func(int) error {
		err := e.Signal(victim, syscall.SIGSTOP)
		time.Sleep(3 * time.Millisecond)
		return errors.Join(err, e.Signal(victim, syscall.SIGCONT))
	})
	var keys []string
	called := e.others(victim)[0]
	for i := range jobKeys {
		keys = append(keys, fmt.Sprint("unwritten/", i))
	}
	db, err := client.Dial(e.ctx, client.Config{Addrs: []string{e.Nodes[e.indexOf(called)].GRPC}, Token: e.Token})
	if err != nil {
		return err
	}
	e.heals = append(e.heals, db.Close)
	e.load(readingJobs, func(ctx context.Context) { _, _ = db.GetMany(ctx, keys) })
	id := cluster.NodeID(e.indexOf(victim) + 1)
	return e.awaitReaction("a smaller share of leaders", func() bool {
		layout, err := node.KnownLayout(e.path(called))
		status, statusErr := ask(e.ctx, e.rig, called, pb.RecantClient.Status, &pb.StatusRequest{})
		if err != nil || statusErr != nil {
			return false
		}
		led := 0
		for _, g := range status.Groups {
			if g.Leader == victim {
				led++
			}
		}
		// On a slow disk it may be so much slower that it stands aside altogether.
		relieved := layout.Relief.Speeds.Of(id) < cluster.UsualSpeed || slices.Contains(layout.Relief.For, id)
		return relieved && led < len(status.Groups)/len(e.names)
	})
}
