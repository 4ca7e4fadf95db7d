package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A group may have moved or split while its survivor was down. The entries that did so are lost with the other
// disks, and only the layout tells of them. So a vouch has the survivor commit the like of them, on its own.
//
// That is safe only if nobody else can lead. So every other holder must be an empty stand-in, and no running voter may
// have a log. The entries have the vouch's term, so a lost disk that turns up is contradicted. From there on the survivor
// and the stand-ins are like those of a group that had stayed as it was, and the stand-ins need their own vouch.
//
// Where several survive, their own members must elect a leader, who then takes in the stand-ins as in any move.

const (
	// A stand-in that has no leader polls at least every second. What it has said holds for standInTicks.
	standInTicks = 2 * restart.InquireTicks * heartbeatTicks
	// vouchVersions are skipped, so that the new members outrank those on lost disks and in tombstones.
	vouchVersions = 1000
)

// seat is a node's place in a group.
type seat struct {
	group cluster.GroupID
	node  cluster.NodeID
}

func (h *Host) hasEmptyStandIn(s seat) bool { return h.ticks < h.emptyStandInUntil[s] }

// aloneWithStandIns reports whether a group is at rest on this node and on empty stand-ins.
func (h *Host) aloneWithStandIns(layout *cluster.Layout, g cluster.GroupID) bool {
	_, moving := layout.Moves[g]
	wanted := layout.Wanted(g)
	return !moving && len(wanted) > 1 && slices.Contains(wanted, h.Self) &&
		!slices.ContainsFunc(wanted, func(id cluster.NodeID) bool { return id != h.Self && !h.hasEmptyStandIn(seat{g, id}) })
}

// lastMembers returns the newest membership in the log or the store, committed or not.
func (r *Replica) lastMembers() members {
	if changes := r.log.changesAfter(r.members().GetIndex()); len(changes) > 0 {
		if m, err := decodeChange(changes[len(changes)-1]); err == nil { // one that cannot be read stops the node when it is applied
			return m
		}
	}
	return r.members()
}

// leftBehind reports whether the replica has missed a move or a split, of which stand-ins are all that is left.
func (r *Replica) leftBehind(layout *cluster.Layout) bool {
	h, known := r.host, r.voter.Known
	if len(h.emptyStandInUntil) == 0 || r.Following() || r.voter.Contradicted || r.fetch.cancel != nil ||
		r.members().GetVersion() == 0 || layout.Version < known.GetPlan() {
		return false
	}
	if layout.Ended(r.id) {
		return !r.sealedByVouch() && len(r.lostHeirs(layout)) > 0
	}
	last := r.lastMembers()
	differs := func(m members) bool { return m.Joint() || !cluster.SameNodes(m.AllVoters(), layout.Wanted(r.id)) }
	return h.aloneWithStandIns(layout, r.id) && (differs(last) || differs(members{known}) || known.GetVersion() > last.GetVersion())
}

// mayGoOnAlone reports whether the replica is left behind, and no running voter has a log.
func (r *Replica) mayGoOnAlone(layout *cluster.Layout) bool {
	return r.voter.AloneWithALog() && r.leftBehind(layout)
}

// awaitsParent reports whether the replica is an empty heir that a vouch would make from its parent. The status has no line for that.
func (r *Replica) awaitsParent(layout *cluster.Layout) bool {
	return r.log.end().Index == 0 && slices.ContainsFunc(r.host.Replicas(), func(parent *Replica) bool {
		return parent.mayGoOnAlone(layout) && layout.Descends(r.id, parent.id)
	})
}

// goOnAlone commits the whole log, and after it the layout's members and any seal.
func (r *Replica) goOnAlone(layout *cluster.Layout) {
	r.stopRaft()
	last, term := r.lastMembers(), r.host.termAfterVouch(r.voter.HighestTerm())
	version := max(last.GetVersion(), r.voter.Known.GetVersion()) + vouchVersions
	var entries []*raftpb.Entry
	add := func(m *wire.Membership) {
		version++
		m.Version, m.Plan, m.Term, m.Index = version, layout.Version, term, r.log.end().Index+uint64(len(entries))+1
		last = members{m}
		data, _ := proto.Marshal(last.proposal()) // it has no field that can fail
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(m.Term), Index: new(m.Index), Data: data})
	}
	if last.Joint() {
		add(last.successor())
	}
	wanted := layout.Wanted(r.id)
	if layout.Ended(r.id) {
		wanted = layout.Wanted(r.lostHeirs(layout)[0]) // an heir on other nodes is then left behind in its turn
	}
	add(&wire.Membership{Voters: convert[uint32](wanted), Outgoing: last.Voters})
	add(last.successor())
	if layout.Ended(r.id) {
		add(r.sealAfter(last))
	}
	r.log.append(entries)
	r.voter.Abandon()
	r.voter.Record, r.polled = restart.Record{Term: term, Known: last.Membership, Incarnations: r.voter.Incarnations, Committed: r.voter.Committed}, true
	r.persist(&wire.LogRecord{Entries: loggedEntries(entries)}, nil)
	r.start()
}

// sealedByVouch may also be true of a seal after an earlier vouch, which is as good to make heirs from.
func (r *Replica) sealedByVouch() bool {
	return r.Sealed() && r.members().GetTerm() >= cluster.VouchTerms
}

// lostHeirs returns the heirs that have no history here, and only empty stand-ins elsewhere. It returns none if
// dividing the replica would make any other, or if this node has a later part of the line.
func (r *Replica) lostHeirs(layout *cluster.Layout) (lost []cluster.GroupID) {
	h := r.host
	if !layout.Ended(r.id) || slices.Contains(layout.Dividing, r.id) || r.hasLaterParent(layout) {
		return nil
	}
	for _, g := range layout.HeirsOf(r.id).Groups() {
		if heir := h.Replica(g); heir != nil && heir.log.end().Index > 0 {
			continue
		}
		if !h.aloneWithStandIns(layout, g) {
			return nil
		}
		lost = append(lost, g)
	}
	return lost
}

// remakeLostHeirs divides each parent that a vouch has sealed, in the place of the empty heirs.
func (h *Host) remakeLostHeirs(ctx context.Context, layout *cluster.Layout) error {
	for _, r := range h.Replicas() {
		if !r.sealedByVouch() {
			continue
		}
		var lost []cluster.GroupID
		if err := h.inLoop(ctx, func() { lost = r.lostHeirs(layout) }); err != nil {
			return err
		}
		if len(lost) > 0 {
			if err := h.remakeHeirs(ctx, r, lost, layout); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *Host) remakeHeirs(ctx context.Context, parent *Replica, heirs []cluster.GroupID, layout *cluster.Layout) error {
	for _, g := range heirs {
		if empty := h.Replica(g); empty != nil {
			if err := h.drop(ctx, empty, layout); err != nil {
				return err
			}
		}
	}
	if err := parent.store.AbandonPreparation(); err != nil { // the empty heirs have overwritten it
		return err
	}
	return h.divide(ctx, parent, layout)
}

// noteAsker takes what a poll says of its sender. A stand-in's first may be what a sealed parent waits for.
func (h *Host) noteAsker(s seat, emptyStandIn bool) {
	if !emptyStandIn {
		delete(h.emptyStandInUntil, s)
		return
	}
	if !h.hasEmptyStandIn(s) {
		wait.Nudge(h.mayDivide)
	}
	h.emptyStandInUntil[s] = h.ticks + standInTicks
}

// owesStandInASeat reports whether a leader that a vouch has revived is to finish a move that the layout no longer lists.
// A stand-in stops asking once it is a learner, which no group has otherwise unless it is moving.
func (r *Replica) owesStandInASeat(l *leadership, layout *cluster.Layout) bool {
	m := r.members()
	return l.term >= cluster.VouchTerms && slices.ContainsFunc(cluster.Without(layout.Wanted(r.id), m.AllVoters()...), func(id cluster.NodeID) bool {
		return m.Has(id) || r.host.hasEmptyStandIn(seat{r.id, id})
	})
}
