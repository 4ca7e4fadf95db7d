// Package canvass lets any voter learn, with no leader and no clock, that its log holds all that its group has committed.
//
// It is an election that changes nothing. The asker hears from a majority, each of whom was asked after the read began,
// and its log must end no earlier than any of theirs. Whatever was committed by then is in one of those logs, and so, as
// Raft argues for a candidate, in the asker's. The end of that log may never commit, so a reader does not use it: it
// waits for the entries that bear on its keys, and then reads what is applied.
//
//   - Old disks. A doubtful replica takes no part, and one that has forgotten entries asks for its floor. An answer
//     counts only with the asker's own incarnations, and every majority has a member that knows of a later one.
//   - Members. The asker counts by those that it has applied, and has no later change in its log. The first entry that
//     it lacked would have been committed by a majority of those members or of the ones just before, which overlaps its own.
//     A node that has left and come back empty asks for the entry that seated it.
//   - Splits. The seal is a change of members.
//   - A leader asks only for its commit index, as nothing of its term is committed until it says so.
//
// See journal/reads-without-the-leader.md.
package canvass

import (
	"context"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Standing is where a voter stands.
type Standing struct {
	Members      *wire.Membership
	Incarnations restart.Incarnations
	// End is that of its log. Asks is at or after each committed entry that it has ever acknowledged.
	End, Asks restart.EntryID
	// Changing says that its log changes the members again, or that the group has ended.
	Changing bool
}

// Node is a node's replicas. Only InLoop may be called from outside its loop.
type Node interface {
	InLoop(func())
	// Standing reports false unless the node has a vote in the group, and may use it.
	Standing(cluster.GroupID) (Standing, bool)
	// Unapplied returns the entries of its log that the store lacks, or false if they are too many to look through.
	Unapplied(cluster.GroupID) ([]*raftpb.Entry, bool)
	Ask(cluster.NodeID, *wire.Canvass)
	Answer(cluster.NodeID, *wire.Canvass)
}

// Canvasser holds a node's canvasses. All but Begin belongs to the loop.
type Canvasser struct {
	self  cluster.NodeID
	node  Node
	nonce uint64
	open  map[uint64]*Canvass
}

// New returns a Canvasser whose nonces no earlier process has used.
func New(self cluster.NodeID, node Node) *Canvasser {
	return &Canvasser{self: self, node: node, nonce: rand.Uint64(), open: map[uint64]*Canvass{}}
}

// Canvass is one question to a group's voters.
type Canvass struct {
	ctx   context.Context
	group cluster.GroupID
	began Standing
	asks  map[cluster.NodeID]restart.EntryID

	done      chan struct{}
	won       bool
	unapplied []*raftpb.Entry
}

// Begin does not wait. The canvass is given up when ctx ends, which it must.
func (c *Canvasser) Begin(ctx context.Context, g cluster.GroupID) *Canvass {
	v := &Canvass{ctx: ctx, group: g, done: make(chan struct{})}
	c.node.InLoop(func() { c.begin(v) })
	return v
}

// Wait reports whether the canvass was won. If so, all that was committed before Begin is applied or among the entries.
func (v *Canvass) Wait() (unapplied []*raftpb.Entry, won bool) {
	select {
	case <-v.done:
		return v.unapplied, v.won
	case <-v.ctx.Done():
		return nil, false
	}
}

func (c *Canvasser) begin(v *Canvass) {
	own, votes := c.node.Standing(v.group)
	if !votes || own.Changing {
		close(v.done)
		return
	}
	c.nonce++
	c.open[c.nonce], v.began, v.asks = v, own, map[cluster.NodeID]restart.EntryID{c.self: own.Asks}
	for _, id := range cluster.Without(own.Members.AllVoters(), c.self) {
		c.node.Ask(id, &wire.Canvass{Group: uint32(v.group), Nonce: c.nonce})
	}
}

// TakeQuestion answers, if this node has a vote.
func (c *Canvasser) TakeQuestion(from cluster.NodeID, m *wire.Canvass) {
	if own, votes := c.node.Standing(cluster.GroupID(m.Group)); votes {
		c.node.Answer(from, &wire.Canvass{Group: m.Group, Nonce: m.Nonce, Incarnations: []byte(own.Incarnations), Term: own.Asks.Term, Index: own.Asks.Index})
	}
}

// TakeAnswer notes one for the next Review.
func (c *Canvasser) TakeAnswer(from cluster.NodeID, m *wire.Canvass) {
	if v := c.open[m.Nonce]; v != nil && v.group == cluster.GroupID(m.Group) && v.began.Incarnations == restart.Incarnations(m.Incarnations) {
		v.asks[from] = restart.At(m.Term, m.Index)
	}
}

// Review ends the canvasses that can be ended. Call it after answers have come or logs have grown, and now and then.
func (c *Canvasser) Review() {
	for nonce, v := range c.open {
		if v.ctx.Err() != nil || c.decide(v) {
			delete(c.open, nonce)
			close(v.done)
		}
	}
}

// decide reports whether the canvass is over. A log that is short of an answer may yet reach it.
func (c *Canvasser) decide(v *Canvass) bool {
	own, votes := c.node.Standing(v.group)
	if !votes || own.Changing || own.Members != v.began.Members || own.Incarnations != v.began.Incarnations {
		return true
	}
	satisfied := func(id cluster.NodeID) bool {
		asks, answered := v.asks[id]
		return answered && !own.End.Before(asks)
	}
	if !own.Members.HasQuorum(satisfied) {
		return false
	}
	v.unapplied, v.won = c.node.Unapplied(v.group)
	return true
}
