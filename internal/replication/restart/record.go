package restart

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// EntryID names a log entry.
type EntryID struct{ Term, Index uint64 }

// At returns the ID of an entry.
func At(term, index uint64) EntryID { return EntryID{term, index} }

// EntryOf returns the entry that made a membership.
func EntryOf(m *wire.Membership) EntryID { return At(m.GetTerm(), m.GetIndex()) }

// Before is Raft's order of log ends.
func (a EntryID) Before(b EntryID) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

// LaterOf returns the better of two log ends.
func LaterOf(a, b EntryID) EntryID {
	if a.Before(b) {
		return b
	}
	return a
}

// Record is what a replica must remember about elections.
type Record struct {
	Term, Vote uint64
	// Doubtful says that its disk may be an old one. Lost says that it is known to be, and that the log has yet to reach the floor.
	Doubtful, Lost bool
	// Floor is at or after every entry that it may have acknowledged and forgotten.
	Floor EntryID
	// LeastFloor is the lowest that a census may bring the floor. Zero says that it cannot come down.
	LeastFloor EntryID
	// CommittedFloor is as much of the floor as is known to be committed. Zero stands for all of it.
	CommittedFloor EntryID
	// Known is the newest membership that is known to be committed. It may be ahead of the log.
	Known        *wire.Membership
	Incarnations Incarnations
	// Committed is the last entry that is known to be committed. On disk it lags a little.
	Committed EntryID
}

// RecordFrom reads what was logged.
func RecordFrom(s *wire.VoterState) Record {
	return Record{
		Term: s.Term, Vote: s.Vote, Doubtful: s.Doubtful, Lost: s.Lost, Floor: At(s.FloorTerm, s.FloorIndex), Known: s.Known,
		Incarnations: Incarnations(s.Incarnations), Committed: At(s.CommittedTerm, s.CommittedIndex),
		LeastFloor: At(s.LeastFloorTerm, s.LeastFloorIndex), CommittedFloor: At(s.CommittedFloorTerm, s.CommittedFloorIndex),
	}
}

// FirmFloor returns as much of the floor as a recovery cannot give up without a gap.
func (r Record) FirmFloor() EntryID { return cmp.Or(r.CommittedFloor, r.Floor) }

func (r Record) leastFloor() EntryID { return cmp.Or(r.LeastFloor, r.Floor) }

// Logged returns the form in which a record is logged.
func (r Record) Logged(lastIndex uint64) *wire.VoterState {
	return &wire.VoterState{
		Term: r.Term, Vote: r.Vote, LastIndex: lastIndex, Known: r.Known,
		Doubtful: r.Doubtful, Lost: r.Lost, FloorTerm: r.Floor.Term, FloorIndex: r.Floor.Index, Incarnations: []byte(r.Incarnations),
		CommittedTerm: r.Committed.Term, CommittedIndex: r.Committed.Index, LeastFloorTerm: r.LeastFloor.Term, LeastFloorIndex: r.LeastFloor.Index,
		CommittedFloorTerm: r.CommittedFloor.Term, CommittedFloorIndex: r.CommittedFloor.Index,
	}
}
