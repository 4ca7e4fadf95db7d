package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A group's members are decided in its own log, one node at a time. Each such entry holds the whole
// new membership, takes effect when it is applied, and is kept in the store's checkpoints and copies.

// members is a membership. It never changes. The zero value has nobody in it.
type members struct{ *wire.Membership }

// FirstMembers returns the membership with which a new cluster's group is seeded.
func FirstMembers(layout *cluster.Layout, g cluster.GroupID) []byte {
	return members{&wire.Membership{Version: 1, Plan: layout.Version, Voters: convert[uint32](layout.Wanted(g)), Term: 1, Index: 1}}.encode()
}

func convert[To, From ~uint32 | ~uint64](from []From) []To {
	to := make([]To, len(from))
	for i, id := range from {
		to[i] = To(id)
	}
	return to
}

func (m members) encode() []byte {
	data, _ := m.MarshalVT() // generated code has no way to fail
	return data
}

func decodeMembers(data []byte) (members, error) {
	m := members{&wire.Membership{}}
	return m, strict.Unmarshal(data, m)
}

// decodeChange reads an entry that changes the members.
func decodeChange(e *raftpb.Entry) (*raftpb.ConfChange, members, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return nil, members{}, fmt.Errorf("entry %d: %w", e.GetIndex(), err)
	}
	m, err := decodeMembers(change.Context)
	m.Term, m.Index = e.GetTerm(), e.GetIndex()
	return change, m, err
}

func changesMembers(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

func (m members) voters() []cluster.NodeID { return convert[cluster.NodeID](m.GetVoters()) }

func (m members) isVoter(id cluster.NodeID) bool { return slices.Contains(m.GetVoters(), uint32(id)) }

// ticketOf returns a learner's ticket, or zero.
func (m members) ticketOf(id cluster.NodeID) uint64 {
	for _, l := range m.GetLearners() {
		if l.Node == uint32(id) {
			return l.Ticket
		}
	}
	return 0
}

func (m members) has(id cluster.NodeID) bool { return m.isVoter(id) || m.ticketOf(id) != 0 }

func (m members) quorum() int { return len(m.GetVoters())/2 + 1 }

func (m members) entry() entryID { return entryID{m.GetTerm(), m.GetIndex()} }

func (m members) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: convert[uint64](m.GetVoters())}
	for _, l := range m.GetLearners() {
		state.Learners = append(state.Learners, uint64(l.Node))
	}
	return raftpb.EnsureConfState(state)
}

// members returns the applied membership, which is the one that Raft counts by.
func (r *Replica) members() members { return members{r.membership.Load()} }

// Members returns the applied membership, which the caller must not change.
func (r *Replica) Members() *wire.Membership { return r.membership.Load() }

// Voters returns the voters of the applied membership.
func (r *Replica) Voters() []cluster.NodeID { return r.members().voters() }

// liveVoters returns the voters that are not silent, in the layout's order of preference.
func (r *Replica) liveVoters() []cluster.NodeID {
	voters, wanted := r.members().voters(), r.host.Layout().Wanted(r.id)
	unwanted := cluster.Without(voters, wanted...)
	ordered := append(cluster.Without(wanted, cluster.Without(wanted, voters...)...), unwanted...)
	return slices.DeleteFunc(ordered, r.host.Peers.Silent)
}

// applyChange publishes the new members before Raft acts on them, so Confirm is never two behind.
func (r *Replica) applyChange(e *raftpb.Entry) error {
	change, m, err := decodeChange(e)
	if err != nil {
		return err
	}
	if m.Seal != nil { // first, so that no read is confirmed from here on
		r.endLeadership()
		defer wait.Nudge(r.host.mayDivide)
	}
	if err := r.store.ApplyMembers(e.GetIndex(), e.GetTerm(), m.encode()); err != nil {
		return err
	}
	r.membership.Store(m.Membership)
	if l := r.lead.Load(); l != nil {
		l.changing = false
		l.roster.Store(newRoster(m))
		r.host.wantProbe()
		r.host.Log.Info("changed members", "shards", r, "change", change.GetType(), "peer", r.host.Layout().Node(cluster.NodeID(change.GetNodeId())).Name)
	}
	r.raft.ApplyConfChange(change)
	r.remember(m)
	return nil
}

// remember notes a committed membership, durably, and reports whether it was news.
func (r *Replica) remember(m members) bool {
	if m.GetVersion() <= r.voter.known.GetVersion() {
		return false
	}
	r.voter.known = m
	r.persist(&wire.LogRecord{}, nil)
	return true
}

// knownCommit returns the highest index that is known to be committed without a leader's word.
//
// Raft is safe only if a candidate's members are at most one change behind its log, and the store
// may be many behind after a restart. But a change is proposed only once the last is committed.
func (r *Replica) knownCommit() uint64 {
	commit := r.store.Applied().Index
	for _, known := range []entryID{r.voter.known.entry(), r.voter.committed} {
		if r.log.holds(known) {
			commit = max(commit, known.index)
		}
	}
	if changes := r.log.changesAfter(commit); len(changes) > 1 {
		commit = changes[len(changes)-2].GetIndex()
	}
	return commit
}

// pendingMembers returns the logged memberships that are not known to be committed.
func (r *Replica) pendingMembers() (pending []*wire.Membership) {
	for _, e := range r.log.changesAfter(r.voter.known.GetIndex()) {
		if _, m, err := decodeChange(e); err == nil { // a bad one stops the node when it is applied
			pending = append(pending, m.Membership)
		}
	}
	return pending
}
