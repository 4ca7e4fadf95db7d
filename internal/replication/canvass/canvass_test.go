package canvass

import (
	"context"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// asker is node 1, whose log ends at entry 10 of term 2.
type asker struct {
	*Canvasser
	own      Standing
	doubtful bool
	question *wire.Canvass
}

func (a *asker) InLoop(fn func())                                  { fn() }
func (a *asker) Standing(cluster.GroupID) (Standing, bool)         { return a.own, !a.doubtful }
func (a *asker) Unapplied(cluster.GroupID) ([]*raftpb.Entry, bool) { return nil, true }
func (a *asker) Ask(_ cluster.NodeID, m *wire.Canvass)             { a.question = m }
func (a *asker) Answer(cluster.NodeID, *wire.Canvass)              {}

func (a *asker) hear(from cluster.NodeID, term, index uint64) {
	a.TakeAnswer(from, &wire.Canvass{Group: a.question.Group, Nonce: a.question.Nonce, Incarnations: []byte("known"), Term: term, Index: index})
	a.Review()
}

func TestWhatWinsACanvass(t *testing.T) {
	three, five := &wire.Membership{Voters: []uint32{1, 2, 3}}, &wire.Membership{Voters: []uint32{1, 2, 3, 4, 5}}
	joint := &wire.Membership{Voters: []uint32{1, 2, 4}, Outgoing: []uint32{1, 2, 3}}
	for name, c := range map[string]struct {
		members *wire.Membership
		happens func(a *asker)
		won     bool
	}{
		"no answer":                      {three, func(*asker) {}, false},
		"an equal log":                   {three, func(a *asker) { a.hear(2, 2, 10) }, true},
		"a longer one of an older term":  {three, func(a *asker) { a.hear(2, 1, 99) }, true},
		"a longer one":                   {three, func(a *asker) { a.hear(2, 2, 11) }, false},
		"a shorter one of a later term":  {three, func(a *asker) { a.hear(2, 3, 9) }, false},
		"a longer one, and an equal one": {three, func(a *asker) { a.hear(2, 2, 11); a.hear(3, 2, 10) }, true},
		"a longer one that it reaches":   {three, func(a *asker) { a.hear(2, 2, 11); a.own.End.Index++ }, true},
		"a node with no vote":            {three, func(a *asker) { a.hear(4, 2, 10) }, false},
		"one of five, twice":             {five, func(a *asker) { a.hear(2, 2, 10); a.hear(2, 2, 10) }, false},
		"two of five":                    {five, func(a *asker) { a.hear(2, 2, 10); a.hear(5, 2, 10) }, true},
		"only the new voters":            {joint, func(a *asker) { a.hear(4, 2, 10) }, false},
		"only the old voters":            {joint, func(a *asker) { a.hear(3, 2, 10) }, false},
		"both":                           {joint, func(a *asker) { a.hear(3, 2, 10); a.hear(4, 2, 10) }, true},
		"an answer to an earlier one":    {three, func(a *asker) { a.question.Nonce--; a.hear(2, 2, 10) }, false},
		"an answer for another group":    {three, func(a *asker) { a.question.Group++; a.hear(2, 2, 10) }, false},
		"a change of members in its log": {three, func(a *asker) { a.own.Changing = true; a.hear(2, 2, 10) }, false},
		"new members":                    {three, func(a *asker) { a.own.Members = joint; a.hear(2, 2, 10) }, false},
		"a doubt of its own":             {three, func(a *asker) { a.doubtful = true; a.hear(2, 2, 10) }, false},
		"news of a later incarnation":    {three, func(a *asker) { a.own.Incarnations = "later"; a.hear(2, 2, 10) }, false},
		"other incarnations": {three, func(a *asker) {
			a.TakeAnswer(2, &wire.Canvass{Group: a.question.Group, Nonce: a.question.Nonce, Incarnations: []byte("older")})
		}, false},
	} {
		a := &asker{own: Standing{Members: c.members, Incarnations: "known", End: restart.At(2, 10), Asks: restart.At(2, 10)}}
		a.Canvasser = New(1, a)
		ctx, giveUp := context.WithCancel(t.Context())
		v := a.Begin(ctx, 7)
		c.happens(a)
		a.Review()
		giveUp()
		if a.Review(); v.won != c.won || len(a.open) > 0 {
			t.Errorf("after %s, won is %v and %d are open", name, v.won, len(a.open))
		}
	}
}

func TestALogBelowItsOwnFloorGivesItselfNoVote(t *testing.T) {
	a := &asker{own: Standing{Members: &wire.Membership{Voters: []uint32{1, 2, 3}}, Incarnations: "known", End: restart.At(2, 10), Asks: restart.At(2, 11)}}
	a.Canvasser = New(1, a)
	v := a.Begin(t.Context(), 7)
	if a.hear(2, 2, 10); v.won {
		t.Error("it has won with one other voter")
	}
}
