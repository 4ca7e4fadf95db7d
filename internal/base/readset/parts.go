package readset

import (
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
			read[w.Key] = extent{replaced: w.IfVersion}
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

// extent has the newest versions of a record that were read in part, and whole. A scan does not say which it showed.
// A whole one makes up for the parts up to its time, and a partial one showed the version that is replaced, unless that came later.
type extent struct{ part, whole, replaced uint64 }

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
			raise(ref.GetKey(), ref.GetKey(), extent{part: ref.GetVersion(), whole: ref.GetVersion()})
		}
	}
	if set.Scan == nil {
		return
	}
	scan := change.ScanOf(set.Scan)
	for key, read := range e {
		shown := read.replaced
		if shown > set.Scan.AsOf {
			shown = 1 // some earlier one
		}
		if set.Scan.Field != "" { // a lookup may have shown any record under its prefix, or none
			if strings.HasPrefix(key, scan.Prefix) {
				raise(key, scan.Prefix, extent{part: shown})
			}
		} else if scan.Place(key) == 0 {
			raise(key, scan.Prefix, extent{part: shown, whole: set.Scan.AsOf})
		}
	}
}
