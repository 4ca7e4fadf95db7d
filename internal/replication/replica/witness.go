package replica

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
)

// A probe shows that a majority was still in the leader's term at some time after a read began. Nothing in that
// needs the leader to be the one who asks. So whoever has the read first, a follower that passes it on or a
// client, can ask the followers itself, as witnesses, and the read takes one round trip. No clock is involved.

// Testimony stands for one replica's term, and the incarnations that it knows. Zero stands for nothing.
type Testimony = uint64

func (r *Replica) testimonyOf(node cluster.NodeID, term uint64, known restart.Incarnations) Testimony {
	text := binary.BigEndian.AppendUint64(make([]byte, 0, 256), uint64(r.id)<<32|uint64(node))
	text = binary.BigEndian.AppendUint64(text, term)
	return xxhash.Sum64(append(append(text, r.host.Layout().ID...), known...)) | 1
}

// Testify is this replica's answer to a probe, for a read that has already begun.
func (r *Replica) Testify() Testimony {
	// In this order, an older incarnation's term never goes out under a newer one's number.
	known := r.incarnations()
	term := r.term.Load()
	if term == 0 {
		return 0
	}
	return r.testimonyOf(r.host.Self, term, known)
}

// Witnesses is what a read still lacks: Needed of the Testimonies, each given after the read began.
type Witnesses struct {
	Testimonies []Testimony
	Needed      int
}

// AskWitnesses is AskToConfirm with no probe. What is read after Wait counts only once it has its witnesses.
// A testimony that has been given already, if there is one, is not asked for again.
func (r *Replica) AskWitnesses(given Testimony) (Confirmation, Witnesses, error) {
	l := r.serving()
	if l == nil {
		return Confirmation{}, Witnesses{}, ErrNotLeader
	}
	c := Confirmation{leadership: l, commit: r.commit.Load()}
	roster := l.roster.Load()
	if roster.members.Joint() { // a count cannot stand for two majorities
		probed, err := r.AskToConfirm()
		return probed, Witnesses{}, err
	}
	voters, known := roster.voters, r.incarnations()
	w := Witnesses{Needed: len(voters)/2 + 1}
	for _, id := range voters {
		if t := r.testimonyOf(id, l.term, known); id == r.host.Self || t == given {
			w.Needed--
		} else {
			w.Testimonies = append(w.Testimonies, t)
		}
	}
	if w.Needed <= 0 {
		w = Witnesses{}
	}
	r.work.Add(readWork)
	return c, w, nil
}
