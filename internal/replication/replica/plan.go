package replica

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// A plan gives each group one entry, its opening, which follows the chosen log and names the new voters. A voter that has
// that log appends the opening as committed. Every other replica takes it as its floor, so only a holder can be elected,
// and catches up as usual. Nothing is deleted but the control group, which the plan's layout replaces.
//
// Each replica's step is one record in the log, and is skipped if it has been taken. So after a crash, Follow is repeated.

// The bits of a term above epochShift are its epoch's number, as are those of a membership's version. So no term recurs in a
// later epoch, and data says by itself which epoch it is from.
const epochShift = 48

func epochOf(m *wire.Membership) uint64 { return m.GetTerm() >> epochShift }

func (h *Host) epochNumber() uint64 { return recovery.Epoch(h.Layout().Epoch).Number() }

// EpochsAtStart returns the epoch's number for each replica that has a log and has not been split. Call it before Run.
func (h *Host) EpochsAtStart() (numbers []uint64) {
	for _, r := range h.Replicas() {
		if end := restart.LaterOf(r.log.end(), r.committed()); end.Index > 0 && !h.Layout().Ended(r.id) {
			numbers = append(numbers, max(epochOf(r.voter.Known), end.Term>>epochShift))
		}
	}
	return numbers
}

// Follow makes a frozen host's replicas those of a plan, durably. The view must already have the plan's epoch.
// With trusted, the log has forgotten nothing since the freeze, and so the replicas begin free of doubt.
func (h *Host) Follow(ctx context.Context, plan *recovery.Plan, trusted bool) error {
	h.Clock.Observe(plan.Order.At)
	return h.arranging(ctx, func() error {
		if err := h.clearFor(ctx, plan); err != nil {
			return err
		}
		if err := h.cutHeirs(ctx, plan); err != nil {
			return err
		}
		for _, id := range plan.Layout.SeatsOn(h.Self) {
			if err := h.seat(ctx, id); err != nil {
				return err
			}
		}
		ends := map[cluster.GroupID]restart.EntryID{cluster.ControlGroup: {}}
		for _, g := range plan.Groups {
			ends[g.Range.Group] = endOf(g)
		}
		err := h.inLoop(ctx, func() {
			clear(h.tombstones)
			if plan.Order.Shift == recovery.Switch {
				h.keepEnds(plan)
			}
			for _, r := range h.Replicas() {
				if end, planned := ends[r.id]; planned && epochOf(r.voter.Known) < h.epochNumber() {
					r.open(plan.Layout, end, trusted)
				}
			}
		})
		if err != nil {
			return err
		}
		if err := h.syncLog(ctx); err != nil { // first, or a store that had the opening could pass for the whole step
			return err
		}
		return h.eachInLoop(ctx, (*Replica).replay)
	})
}

func endOf(g recovery.Group) restart.EntryID { return restart.At(g.Log.End().Term, g.Log.End().Index) }

// clearFor drops the last epoch's control group, and the heirs that were being prepared.
func (h *Host) clearFor(ctx context.Context, plan *recovery.Plan) error {
	for _, r := range h.Replicas() {
		if err := r.store.AbandonPreparation(); err != nil {
			return err
		}
	}
	control := h.Replica(cluster.ControlGroup)
	if control == nil {
		return nil
	}
	var old bool
	if err := h.inLoop(ctx, func() { old = epochOf(control.voter.Known) < h.epochNumber() }); err != nil || !old {
		return err
	}
	return h.drop(ctx, control, plan.Layout)
}

// cutHeirs makes the groups that go on from an ancestor's log, where this node is to vote in them and has that log.
func (h *Host) cutHeirs(ctx context.Context, plan *recovery.Plan) error {
	type origin struct {
		group cluster.GroupID
		end   restart.EntryID
	}
	var origins []origin
	heirs, needed := map[origin][]cluster.GroupID{}, map[origin]bool{}
	for _, g := range plan.Groups {
		id, from := g.Range.Group, origin{g.From, endOf(g)}
		if r := h.Replica(id); g.From == id || h.Replica(g.From) == nil || !slices.Contains(plan.Layout.Wanted(id), h.Self) || r != nil && r.store.Applied().Index > 0 {
			continue
		}
		if heirs[from] == nil {
			origins = append(origins, from)
		}
		heirs[from], needed[from] = append(heirs[from], id), needed[from] || g.Source == h.Self
	}
	for _, from := range origins {
		parent := h.Replica(from.group)
		if err := parent.cut(ctx, plan.Layout, from.end, heirs[from]); err != nil && needed[from] {
			return fmt.Errorf("dividing %s: %w", parent, err)
		} else if err != nil {
			h.Log.Warn("could not divide a group, so its heirs will be copied", "shards", parent, "error", err)
		}
	}
	return nil
}

// cut applies the log up to an entry, if it has that, and makes some heirs that end there.
func (r *Replica) cut(ctx context.Context, layout *cluster.Layout, end restart.EntryID, heirs []cluster.GroupID) error {
	h := r.host
	err := h.inLoop(ctx, func() {
		if r.goesOnFrom(end) {
			r.voter.Committed = end
			r.replay()
		}
	})
	if err != nil {
		return err
	}
	if applied := r.store.Applied(); restart.At(applied.Term, applied.Index) != end {
		return fmt.Errorf("its log does not reach entry %d", end.Index)
	}
	for _, id := range heirs {
		if empty := h.Replica(id); empty != nil {
			if err := h.drop(ctx, empty, layout); err != nil {
				return err
			}
		}
	}
	return r.withRoomForHeirs(sealedReserveShare, func() error {
		return r.store.Divide(ctx, store.Division{
			Shards: layout.Shards, Heirs: layout.HeirsOf(r.id), Only: heirs, Index: end.Index, Term: end.Term, Members: r.store.Members(), Rows: h.DivideRows,
		})
	})
}

func (r *Replica) goesOnFrom(end restart.EntryID) bool {
	return r.log.holds(end) && r.committed().Index <= end.Index
}

// open begins the replica's part in a new epoch, in which the group's log goes on from end.
func (r *Replica) open(layout *cluster.Layout, end restart.EntryID, trusted bool) {
	first := r.host.epochNumber() << epochShift
	opening := members{&wire.Membership{Version: first, Plan: layout.Version, Voters: convert[uint32](layout.Wanted(r.id)), Term: first, Index: end.Index + 1}}
	r.voter.Record = restart.Record{
		Term: first, Known: opening.Membership, Floor: restart.EntryOf(opening.Membership), Committed: r.committed(), Doubtful: !trusted, Lost: !trusted && r.voter.Lost,
	}
	r.published.Store(new(r.voter.Incarnations))
	r.polled = trusted
	record := &wire.LogRecord{}
	if opening.IsVoter(r.host.Self) && r.goesOnFrom(end) {
		data, _ := proto.Marshal(opening.proposal()) // it has no field that can fail
		entries := []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Term: new(opening.Term), Index: new(opening.Index), Data: data}}
		r.log.append(entries)
		r.voter.Floor, r.voter.Committed, record.Entries = restart.EntryID{}, restart.EntryOf(opening.Membership), loggedEntries(entries)
	}
	r.persist(record, nil)
}

func (r *Replica) isOpening(e *raftpb.Entry) bool {
	return changesMembers(e) && e.GetTerm()>>epochShift > epochOf(r.Members())
}

// applyOpening starts Raft anew, as no change that it knows leads from the old voters to the plan's.
func (r *Replica) applyOpening(e *raftpb.Entry) error {
	r.exchange()
	r.stopRaft()
	if err := r.applyToStore(e); err != nil {
		return err
	}
	r.start()
	return nil
}
