package evidence

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// The tables of retries, suspensions and rollbacks do not follow from history, and are overwritten, so no checkpoint
// can speak for them. But a group's replicas have the same ones at any stamp. So they are compared a page at a time,
// each page at a stamp of its own, and nothing is held between two calls.
const (
	// RowsDiffer is the kind of alteration that this finds.
	RowsDiffer = "rows"
	// A page's stamp lies ahead, so that every replica hears of it before passing it. If one does not, the notice doubles.
	firstNotice, longestNotice = 25 * time.Millisecond, 5 * time.Second
	tablePageBytes             = 16 << 20
	// parallelTables is more than parallelGroups, as most of a small table's time is that notice.
	parallelTables = 16
)

// Pin holds a replica's tables at a stamp that it has yet to pass, or fails with store.ErrMissed. It waits out the notice, as a barrier
// before then would move the clocks. It does not wait for the clock to pass the stamp: while versions are ahead of the time, that stands still.
func (n *Notary) Pin(ctx context.Context, r *replica.Replica, at hlc.Timestamp) (_ *store.Pin, err error) {
	pin := r.Store().Pin(at)
	if now := n.router.Clock().Now(); now <= at && !wait.Sleep(ctx, time.Duration(at+1-now)) {
		err = ctx.Err()
	} else if err = n.router.ReachStamp(ctx, r, at+1); err == nil {
		err = pin.Settle()
	}
	if err != nil {
		pin.Close()
		return nil, err
	}
	return pin, nil
}

func (n *Notary) serveTables(ctx context.Context, r *replica.Replica, req *evidencepb.TablesRequest) (*evidencepb.Tables, error) {
	pin, err := n.Pin(ctx, r, hlc.Timestamp(req.At))
	if errors.Is(err, store.ErrMissed) {
		return &evidencepb.Tables{}, nil
	} else if err != nil {
		return nil, err
	}
	defer pin.Close()
	readOnly, err := pin.ReadOnly()
	if err != nil {
		return nil, err
	}
	job := n.watch.host.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	hash, next := sha256.New(), string(req.From)
	hash.Write(strconv.AppendBool(nil, readOnly))
	for size, more := 0, true; more; more = next != "" && size < tablePageBytes {
		var page []byte
		if page, next, err = pin.Rows(next, func() error { return job.Step(ctx) }); err != nil {
			return nil, err
		}
		hash.Write(page)
		size += len(page)
	}
	hash.Write([]byte(next))
	return &evidencepb.Tables{Hash: hash.Sum(nil), Next: []byte(next)}, nil
}

func (n *Notary) serveRowFiles(ctx context.Context, _ *replica.Replica, req *evidencepb.RowFiles) (*evidencepb.RowFiles, error) {
	job := n.watch.host.Budget.Start(budget.Export, req.Caller)
	defer job.Pause()
	below, err := n.watch.host.Store.CheckRowFiles(req.Below, digestTime, func() error { return job.Step(ctx) })
	if err != nil { // no other replica can answer for these files
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return &evidencepb.RowFiles{Below: below}, nil
}

// rowCheck is the part of one verification that is about rows and derived files.
type rowCheck struct {
	notary *Notary
	caller string
	// skip has the replicas that are already reported.
	skip map[replicaID]bool

	mu     sync.Mutex
	failed map[replicaID]error
	differ map[replicaID]hlc.Timestamp
	forged map[replicaID][]*recantpb.Alteration
}

// checkRows has each node read its files of rows from the disk, compares each group's tables among its replicas, and has those check their derived files.
func (n *Notary) checkRows(ctx context.Context, caller string, skip map[replicaID]bool) *rowCheck {
	c := &rowCheck{notary: n, caller: caller, skip: skip, failed: map[replicaID]error{}, differ: map[replicaID]hlc.Timestamp{}, forged: map[replicaID][]*recantpb.Alteration{}}
	var groups errgroup.Group
	groups.SetLimit(parallelTables)
	for _, r := range n.router.Layout().Ranges {
		groups.Go(func() error { c.checkShards(ctx, r.Span()); return nil })
	}
	_ = groups.Wait() // none fails
	for r := range c.failed {
		c.skip[r] = true
	}
	for _, node := range n.router.Layout().Nodes {
		groups.Go(func() error { c.checkFiles(ctx, node.ID); return nil })
	}
	_ = groups.Wait()
	return c
}

// checkShards begins again if a replica that could not answer has meanwhile been moved or split.
func (c *rowCheck) checkShards(ctx context.Context, shards cluster.Span) {
	for {
		failed, layout := map[replicaID]error{}, c.notary.router.Layout()
		for _, g := range layout.Ranges.Within(shards).Groups() {
			var replicas []replicaID
			for _, node := range layout.Established(g) {
				if r := (replicaID{g, node}); !c.skip[r] {
					replicas = append(replicas, r)
				}
			}
			c.compare(ctx, replicas, failed)
			c.checkDerived(ctx, replicas, failed)
		}
		layout = c.notary.router.Layout()
		if ctx.Err() != nil || !slices.ContainsFunc(slices.Collect(maps.Keys(failed)), func(r replicaID) bool { return r.lostIn(layout) }) {
			c.mu.Lock()
			defer c.mu.Unlock()
			maps.Copy(c.failed, failed)
			return
		}
	}
}

// replicasOn returns a node's replicas that are not yet reported.
func (c *rowCheck) replicasOn(node cluster.NodeID) (replicas []replicaID) {
	layout := c.notary.router.Layout()
	for _, g := range layout.AllGroups() {
		if r := (replicaID{g, node}); !c.skip[r] && !r.lostIn(layout) {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// checkFiles speaks for all of a node's replicas, as they share those files. It reaches the node by way of any of them.
func (c *rowCheck) checkFiles(ctx context.Context, node cluster.NodeID) {
	req := &evidencepb.RowFiles{Caller: c.caller}
	for replicas := c.replicasOn(node); len(replicas) > 0; replicas = c.replicasOn(node) {
		reply, err := persist(ctx, c.notary.rowFiles, replicas[0], req)
		switch {
		case err == nil && reply.Below == 0:
			return
		case err == nil:
			req.Below = reply.Below
		case ctx.Err() != nil || !replicas[0].lostIn(c.notary.router.Layout()):
			c.mu.Lock()
			for _, r := range replicas {
				c.failed[r] = err
			}
			c.mu.Unlock()
			return
		}
	}
}

// compare notes each replica whose tables are not those of most. If no two agree, that is all of them.
func (c *rowCheck) compare(ctx context.Context, replicas []replicaID, failed map[replicaID]error) {
	for from := []byte(nil); len(replicas) > 1; {
		at, pages := c.page(ctx, replicas, from, failed)
		votes := map[string]int{}
		for _, page := range pages {
			votes[string(page.Hash)]++
		}
		replicas = nil
		for r, page := range pages {
			if 2*votes[string(page.Hash)] > len(pages) {
				replicas, from = append(replicas, r), page.Next
				continue
			}
			c.mu.Lock()
			c.differ[r] = at
			c.mu.Unlock()
		}
		if len(from) == 0 {
			return
		}
	}
}

// page returns the hashes of one page at one stamp, from all the replicas but those that it adds to failed.
func (c *rowCheck) page(ctx context.Context, replicas []replicaID, from []byte, failed map[replicaID]error) (hlc.Timestamp, map[replicaID]*evidencepb.Tables) {
	rt := c.notary.router
	for notice, failures := firstNotice, 0; ; notice *= 2 {
		now, err := rt.Now(ctx, []cluster.GroupID{replicas[0].group}, 0)
		at := max(now, rt.Clock().Now()).Add(notice)
		replies, errs := make([]*evidencepb.Tables, len(replicas)), slices.Repeat([]error{err}, len(replicas))
		var calls sync.WaitGroup
		for i, r := range replicas {
			if err == nil {
				calls.Go(func() {
					replies[i], errs[i] = c.notary.tables.CallOn(ctx, r.node, r.group, &evidencepb.TablesRequest{At: uint64(at), From: from, Caller: c.caller})
				})
			}
		}
		calls.Wait()
		pages := map[replicaID]*evidencepb.Tables{}
		for i, r := range replicas {
			if errs[i] == nil && len(replies[i].Hash) > 0 {
				pages[r] = replies[i]
			}
		}
		if errors.Join(errs...) != nil {
			failures++
		}
		if len(pages) < len(replicas) && failures < replicaAttempts && notice < longestNotice && (failures == 0 || wait.Sleep(ctx, replicaPause)) {
			continue
		}
		for i, r := range replicas {
			if errs[i] != nil {
				failed[r] = errs[i]
			} else if pages[r] == nil {
				failed[r] = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "it could not be told of a moment at which to compare its rows before it had passed it")
			}
		}
		return at, pages
	}
}
