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

// A group's members are decided in its own log. Each such entry holds the whole new membership, takes
// effect when it is applied, and is kept in the store's checkpoints and copies.
//
// Voters change by way of a joint membership, which needs a majority of the old ones and a majority of the new.
// So it outlasts any failure that both would. Adding a voter and then removing one does not: a new replica
// is usually in the zone of the one that it replaces, which then holds two votes of four.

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
func decodeChange(e *raftpb.Entry) (members, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return members{}, fmt.Errorf("entry %d: %w", e.GetIndex(), err)
	}
	m, err := decodeMembers(change.Context)
	m.Term, m.Index = e.GetTerm(), e.GetIndex()
	return m, err
}

func changesMembers(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }

// quorum returns the size of a majority of the voters that stay.
func (m members) quorum() int { return len(m.GetVoters())/2 + 1 }

func (m members) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: convert[uint64](m.GetVoters()), VotersOutgoing: convert[uint64](m.GetOutgoing())}
	for _, l := range m.GetLearners() {
		state.Learners = append(state.Learners, uint64(l.Node))
	}
	return raftpb.EnsureConfState(state)
}

// changeTo returns what takes Raft from m to the next membership.
func (m members) changeTo(next members) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if m.Joint() { // an empty change leaves it
		return change
	}
	add := func(kind raftpb.ConfChangeType, nodes []uint64, except ...uint64) {
		for _, id := range nodes {
			if !slices.Contains(except, id) {
				change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id})
			}
		}
	}
	from, to := m.confState(), next.confState()
	add(raftpb.ConfChangeAddNode, to.Voters, from.Voters...)
	add(raftpb.ConfChangeAddLearnerNode, to.Learners, from.Learners...)
	add(raftpb.ConfChangeRemoveNode, slices.Concat(from.Voters, from.Learners), slices.Concat(to.Voters, to.Learners)...)
	if len(change.Changes) == 0 {
		add(raftpb.ConfChangeUpdateNode, to.Voters[:1])
	}
	if next.Joint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// members returns the applied membership, which is the one that Raft counts by.
func (r *Replica) members() members { return members{r.membership.Load()} }

// Members returns the applied membership, which the caller must not change.
func (r *Replica) Members() *wire.Membership { return r.membership.Load() }

// Voters returns the voters of the applied membership.
func (r *Replica) Voters() []cluster.NodeID { return r.members().AllVoters() }

// liveVoters returns the voters that are not silent, in the layout's order of preference.
func (r *Replica) liveVoters() []cluster.NodeID {
	voters, wanted := r.members().AllVoters(), r.host.Layout().Wanted(r.id)
	unwanted := cluster.Without(voters, wanted...)
	ordered := append(cluster.Without(wanted, cluster.Without(wanted, voters...)...), unwanted...)
	return slices.DeleteFunc(ordered, r.host.Peers.Silent)
}

// applyChange publishes the new members before Raft acts on them, so Confirm is never two behind.
func (r *Replica) applyChange(e *raftpb.Entry) error {
	m, err := decodeChange(e)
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
	change := r.members().changeTo(m)
	r.membership.Store(m.Membership)
	if l := r.lead.Load(); l != nil {
		l.changing = false
		l.recount()
		var steps []string
		for _, c := range change.Changes {
			steps = append(steps, fmt.Sprint(c.GetType(), ":", r.host.Layout().Node(cluster.NodeID(c.GetNodeId())).Name))
		}
		r.host.Log.Info("changed members", "shards", r, "change", steps, "voters", r.host.names(m.Staying()), "learners", len(m.Learners), "joint", m.Joint())
	}
	r.raft.ApplyConfChange(change)
	r.act(r.voter.Applied(m.Membership))
	return nil
}

func (h *Host) names(nodes []cluster.NodeID) (names []string) {
	for _, id := range nodes {
		names = append(names, h.Layout().Node(id).Name)
	}
	return names
}
