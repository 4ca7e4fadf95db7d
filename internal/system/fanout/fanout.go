// Package fanout spreads long work over groups in short calls, and merges their replies into pages.
//
// A handler works for about CallWork, and replies with where it stopped. The caller asks again from
// there, so the work goes on through a change of leader.
package fanout

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// CallWork is how long a handler works or waits before it replies with how far it got. Its caller
// then calls again, so no call is long enough to be mistaken for a dead node.
const CallWork = 500 * time.Millisecond

// ToEach addresses one request to several groups.
func ToEach[Req any](groups []cluster.GroupID, req Req) map[cluster.GroupID]Req {
	reqs := make(map[cluster.GroupID]Req, len(groups))
	for _, g := range groups {
		reqs[g] = req
	}
	return reqs
}

// HeldBy returns a test of whether a key belongs to a replica's group.
func HeldBy(rt *route.Router, r *replica.Replica) func(key string) bool {
	layout := rt.Layout()
	own := layout.RangeOf(r.ID()).Span() // the layout may give the keys to heirs at any moment
	return func(key string) bool { return own.Has(r.Store().Partitions().ShardOf(key, layout.Shards)) }
}

// partial is a group's reply about its keys up to one that it has not looked at, or to the end.
type partial interface{ GetNext() string }

// ReadThrough takes each group through all its keys, at its own pace. take gets one reply at a time.
func ReadThrough[Resp partial](ctx context.Context, groups []cluster.GroupID, fetch func(ctx context.Context, g cluster.GroupID, from string) (Resp, error), take func(Resp) error) error {
	taking := make(chan struct{}, 1) // not a mutex, as take may wait
	calls, ctx := errgroup.WithContext(ctx)
	for _, g := range groups {
		calls.Go(func() error {
			for from := ""; ; {
				resp, err := fetch(ctx, g, from)
				if err != nil {
					return err
				}
				taking <- struct{}{}
				err = take(resp)
				<-taking
				if from = resp.GetNext(); from == "" || err != nil {
					return err
				}
			}
		})
	}
	return calls.Wait()
}

// progressReport is a group's reply after a spell of work.
type progressReport interface {
	route.Message
	GetDone() bool
}

// UntilDone keeps every group working until it is done or ctx ends. One that is down delays no other.
func UntilDone[Req route.Message, Resp progressReport](ctx context.Context, terms *term.Runner, what string, groups []cluster.GroupID, work *route.Method[Req, Resp], req Req) []Resp {
	reports := make([]Resp, len(groups))
	var wg sync.WaitGroup
	for i, g := range groups {
		wg.Go(func() {
			for !reports[i].GetDone() && ctx.Err() == nil {
				terms.Persist(ctx, what, func() error {
					report, err := work.Call(ctx, g, req)
					if err == nil {
						reports[i] = report
					}
					return err
				})
			}
		})
	}
	wg.Wait()
	return reports
}
