package readset

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// Release 0.4.0 promised that a key that has never existed adds nothing to what a write declares. Such absences now help
// a replay, but must not get work refused that knows nothing of replays. See journal/bugs/absences-refuse-old-programs.md.
//
// So those that do not fit are widened to a few prefixes, each stored as a scan as of recantpb.NeverExisted. No version is that old,
// so such a scan taints nothing.

// maxAbsenceBytes has room for the longest key, and keeps the largest batch within its limit on read sets.
const maxAbsenceBytes = recantpb.MaxKeyBytes + bytesBesideKey

const bytesBesideKey = 10

// Each change of a transaction has all the prefixes, so they are few and short.
const maxSpans, maxPrefixBytes = 8, 64

func absenceBytes(key string) int { return len(key) + bytesBesideKey }

func isAbsent(r *recantpb.Record) bool { return r.Version == 0 && r.Error == nil && r.Key != "" }

// IsAbsence reports whether a read is of a key that had never existed.
func IsAbsence(read *recantpb.Ref) bool { return read.GetVersion() == recantpb.NeverExisted }

// IsWidened reports whether a scan stands for such reads.
func IsWidened(scan *recantpb.ScanRange) bool { return scan.GetAsOf() == recantpb.NeverExisted }

// absenceRoom is what is left for absences, in reads and in bytes.
type absenceRoom struct{ reads, bytes int }

func (r *absenceRoom) take(key string) bool {
	if r.reads <= 0 || r.bytes < absenceBytes(key) {
		return false
	}
	r.reads, r.bytes = r.reads-1, r.bytes-absenceBytes(key)
	return true
}

// fitAbsences returns which of some records' absences their set has room for, and spans that cover the rest. It has one span even if that does not fit.
func fitAbsences(records []*recantpb.Record) (fit map[string]bool, spans [][2]string) {
	whole, longest := absenceRoom{maxRefs, maxAbsenceBytes}, 0
	for _, r := range records {
		if r.Version != 0 {
			whole.reads--
		} else if isAbsent(r) {
			longest = max(longest, absenceBytes(r.Key))
		}
	}
	if longest == 0 {
		return nil, nil
	}
	divide := func(room absenceRoom) (rest []string) {
		fit = map[string]bool{}
		for _, r := range records {
			if isAbsent(r) && !fit[r.Key] {
				if fit[r.Key] = room.take(r.Key); !fit[r.Key] {
					rest = append(rest, r.Key)
				}
			}
		}
		return rest
	}
	if rest := divide(whole); rest == nil {
		return fit, nil
	}
	spanBytes := 2 * (longest + int(spanning))
	most := max(min(maxSpans, whole.reads/2, whole.bytes/2/spanBytes), 1)
	spans = spansOf(divide(absenceRoom{whole.reads - 2*most, whole.bytes - most*spanBytes}), most)
	return fit, spans
}

// spansOf sorts some keys, divides them where they have least in common, and returns the first and the last of each part.
func spansOf(keys []string, most int) (spans [][2]string) {
	slices.Sort(keys)
	if keys = slices.Compact(keys); len(keys) == 0 {
		return nil
	}
	type gap struct{ before, shared int }
	gaps := make([]gap, len(keys)-1)
	for i := range gaps {
		gaps[i] = gap{i + 1, len(CommonPrefix(keys[i], keys[i+1]))}
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.shared, b.shared) })
	gaps = append(gaps[:min(len(gaps), most-1)], gap{before: len(keys)})
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.before, b.before) })
	first := 0
	for _, g := range gaps {
		spans, first = append(spans, [2]string{keys[first], keys[g.before-1]}), g.before
	}
	return spans
}

// CommonPrefix ends between two characters.
func CommonPrefix(a, b string) string {
	for i, char := range a {
		if !strings.HasPrefix(b[min(i, len(b)):], string(char)) {
			return a[:i]
		}
	}
	return a
}

// LeftOut has the absences that a write's reads have no room for. Each is a key, or begins many.
type LeftOut []string

// Trim takes, from an expanded write with no intent, those that it has no room for, and those
// of its read sets that it may not declare. It gave its first reads outright.
func (l *LeftOut) Trim(w *recantpb.Write, outright int, mayDeclare func(key string) bool) {
	if w.Intent != nil || !slices.ContainsFunc(w.Reads, IsAbsence) {
		return
	}
	room := absenceRoom{recantpb.MaxReads - len(w.Scans), maxAbsenceBytes}
	for _, read := range w.Reads {
		if !IsAbsence(read) {
			room.reads--
		}
	}
	kept := make([]*recantpb.Ref, 0, len(w.Reads)) // a batch's writes may share an array
	for i, read := range w.Reads {
		if !IsAbsence(read) || (i < outright || mayDeclare(read.Key)) && room.take(read.Key) {
			kept = append(kept, read)
		} else {
			*l = append(*l, read.Key)
		}
	}
	w.Reads = kept
}

// Widened returns scans that cover them all.
func (l LeftOut) Widened() (scans []*recantpb.ScanRange) {
	for _, span := range spansOf(l, maxSpans) {
		prefix := CommonPrefix(span[0], span[1])
		prefix = prefix[:min(len(prefix), maxPrefixBytes)]
		prefix = CommonPrefix(strings.ToValidUTF8(prefix, ""), prefix) // nothing has checked these keys
		if n := len(scans); n == 0 || !strings.HasPrefix(prefix, scans[n-1].Prefix) {
			scans = append(scans, &recantpb.ScanRange{Prefix: strings.Clone(prefix), AsOf: recantpb.NeverExisted})
		}
	}
	return scans
}
