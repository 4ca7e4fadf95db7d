package readset

import (
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// Release 0.4.0 promised that a key that has never existed adds nothing to what a write declares. Such absences now help
// a replay, but must not get work refused that knows nothing of replays. See journal/bugs/absences-refuse-old-programs.md.

// maxAbsenceBytes has room for the longest key, and keeps the largest batch within its limit on read sets.
const maxAbsenceBytes = recantpb.MaxKeyBytes + bytesBesideKey

const bytesBesideKey = 10

func absenceBytes(key string) int { return len(key) + bytesBesideKey }

func isAbsent(r *recantpb.Record) bool { return r.Version == 0 && r.Error == nil && r.Key != "" }

func isAbsence(read *recantpb.Ref) bool { return read.GetVersion() == recantpb.NeverExisted }

// absenceRoom is what is left for absences, in reads and in bytes.
type absenceRoom struct{ reads, bytes int }

func (r *absenceRoom) take(key string) bool {
	if r.reads <= 0 || r.bytes < absenceBytes(key) {
		return false
	}
	r.reads, r.bytes = r.reads-1, r.bytes-absenceBytes(key)
	return true
}

// roomAmong returns the room that some records leave in their set.
func roomAmong(records []*recantpb.Record) absenceRoom {
	room := absenceRoom{maxRefs, maxAbsenceBytes}
	for _, r := range records {
		if r.Version != 0 {
			room.reads--
		}
	}
	return room
}

// TrimAbsences drops, from an expanded write with no intent, those that it has no room for, and those
// of its read sets that it may not declare. It gave its first reads outright.
func TrimAbsences(w *recantpb.Write, outright int, mayDeclare func(key string) bool) {
	if w.Intent != nil || !slices.ContainsFunc(w.Reads, isAbsence) {
		return
	}
	room := absenceRoom{recantpb.MaxReads - len(w.Scans), maxAbsenceBytes}
	for _, read := range w.Reads {
		if !isAbsence(read) {
			room.reads--
		}
	}
	kept := make([]*recantpb.Ref, 0, len(w.Reads)) // a batch's writes may share an array
	for i, read := range w.Reads {
		if !isAbsence(read) || (i < outright || mayDeclare(read.Key)) && room.take(read.Key) {
			kept = append(kept, read)
		}
	}
	w.Reads = kept
}
