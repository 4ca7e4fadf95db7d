package readset

import (
	"math"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// CheckPuts refuses a put on a version of a record which, by all that some writes declare together, was read only in part.
// It is for read sets that have yet to be expanded, and leaves a damaged one to Expand.
func CheckPuts(writes ...*recantpb.Write) error {
	if !slices.ContainsFunc(writes, replaces) || !slices.ContainsFunc(writes, func(w *recantpb.Write) bool { return len(w.GetReadSets()) > 0 }) {
		return nil
	}
	read := extents{}
	for _, w := range writes {
		if replaces(w) {
			read[w.Key] = extent{}
		}
	}
	for _, w := range writes {
		read.note(Set{Refs: w.GetReads()})
		for _, scan := range w.GetScans() {
			read.note(Set{Scan: scan})
		}
		for _, text := range w.GetReadSets() {
			set, _ := Decode(text)
			read.note(set)
		}
	}
	for _, w := range writes {
		if e := read[w.GetKey()]; e.part > e.whole {
			return recantpb.Errorf(recantpb.Code_CODE_INVALID,
				"only a part of %.100q was read, so a put would drop the rest; patch it, or read it whole and send that read set too", w.Key)
		}
	}
	return nil
}

func replaces(w *recantpb.Write) bool { return w.GetOp() == recantpb.Op_OP_PUT && w.IfVersion != 0 }

// extent has the newest versions of a record that were read in part, and whole. A scan does not say which it showed,
// so any whole read makes up for a scan's part, and a whole scan for any part.
type extent struct{ part, whole uint64 }

type extents map[string]extent

func (e extents) note(set Set) {
	raise := func(key, markedAs string, to extent) {
		read := e[key]
		switch set.Shown[markedAs] {
		case Whole:
			read.whole = max(read.whole, to.whole)
		case SomeFields:
			read.part = max(read.part, to.part)
		case NoValue:
		}
		e[key] = read
	}
	for _, ref := range set.Refs {
		if _, wanted := e[ref.GetKey()]; wanted {
			raise(ref.GetKey(), ref.GetKey(), extent{ref.GetVersion(), ref.GetVersion()})
		}
	}
	if set.Scan == nil {
		return
	}
	scan := change.ScanOf(set.Scan)
	for key := range e {
		if set.Scan.Field != "" { // a lookup may have shown any record under its prefix, or none
			if strings.HasPrefix(key, scan.Prefix) {
				raise(key, scan.Prefix, extent{part: 1})
			}
		} else if scan.Place(key) == 0 {
			raise(key, scan.Prefix, extent{1, math.MaxUint64})
		}
	}
}
