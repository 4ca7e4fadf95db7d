package repair

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	pb "github.com/harbor-mutual/recant/internal/system/repair/repairpb"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// A record that cannot be read must not keep every shard shut, so its repair is deferred. It then has no task, and
// takes no order. So the rows that follow it stay as they were, and the same Step can mend it later, while the groups serve.

const mendEvery = 2 * time.Second

// deferrals has, for each deferred record, the stamp of the last recovery after which it was true.
type deferrals map[string]hlc.Timestamp

func (s *Shards) readDeferrals(ctx context.Context) (deferrals, error) {
	groups, err := s.Under(ctx, store.Rollbacks, term.DeferredRows)
	all := deferrals{}
	for _, rows := range groups {
		for name, value := range rows {
			if trueAfter, deferred := term.ParseDeferral(value); deferred {
				all[strings.TrimPrefix(name, term.DeferredRows)] = trueAfter
			}
		}
	}
	return all, err
}

// deferUnreadable notes the records that the steps could not read. One that an earlier recovery has deferred keeps its stamp.
func (s *Shards) deferUnreadable(ctx context.Context) error {
	if len(s.unreadable) == 0 {
		return nil
	}
	earlier, err := s.readDeferrals(ctx)
	if err != nil {
		return err
	}
	var edits Edits
	for _, key := range slices.Sorted(maps.Keys(s.unreadable)) {
		if _, deferred := earlier[key]; !deferred {
			edits.Add(s.Layout.GroupOf(key), store.Rollbacks, term.DeferredRows+key, term.Deferral(s.trueAfter))
		}
	}
	return s.Set(ctx, edits)
}

// mendDeferred runs on each leader. The one that leads repairs goes on until no record is deferred.
func (s *Repairs) mendDeferred(ctx context.Context, r *replica.Replica) {
	if layout := s.view.Layout(); layout.GroupOf(Prefix) != r.ID() || len(layout.Recoveries)+len(layout.Gaps) == 0 {
		return
	}
	var left deferrals
	mend := func() (err error) {
		if _, err = r.Confirm(ctx); err == nil { // the group serves, so the steps are done
			left, err = s.mendReadable(ctx)
		}
		return err
	}
	for s.terms.Persist(ctx, "mending records that a recovery could not read", mend) && len(left) > 0 {
		wait.Sleep(ctx, mendEvery)
	}
}

func (s *Repairs) mendReadable(ctx context.Context) (left deferrals, err error) {
	shards := s.shards(time.Time{})
	if left, err = shards.readDeferrals(ctx); err != nil {
		return nil, err
	}
	if shards.mending = s.calls.system.Readable(ctx, slices.Sorted(maps.Keys(left))); len(shards.mending) == 0 {
		return left, nil
	}
	shards.trueAfter = hlc.Max
	for _, key := range shards.mending {
		shards.trueAfter = min(shards.trueAfter, left[key])
	}
	if err := shards.run(ctx, s.recordSteps); err != nil {
		return nil, err
	}
	for _, key := range shards.mending {
		if shards.unreadable[key] { // its leader has yet to heal it
			continue
		}
		if _, err := s.calls.release.CallFor(ctx, key, &pb.Row{Name: key}); err != nil {
			return nil, err
		}
		delete(left, key)
	}
	return left, nil
}

func handleRelease(ctx context.Context, r *replica.Replica, req *pb.Row) (*pb.Row, error) {
	return &pb.Row{}, r.Update(ctx, replica.Essential, func(w *store.Writer) error {
		w.SetRow(store.Rollbacks, term.DeferredRows+req.Name, []byte(term.Mended))
		return nil
	})
}
