package readset

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// CheckPuts refuses a put on a version of a record which, by all that some writes declare together, was read only in part.
// It is for read sets that have yet to be expanded, and leaves a damaged one to Expand. It returns the puts that the sets alone cannot decide.
func CheckPuts(writes ...*recantpb.Write) (doubts []Doubt, _ error) {
	if !slices.ContainsFunc(writes, replaces) || !slices.ContainsFunc(writes, func(w *recantpb.Write) bool { return len(w.GetReadSets()) > 0 }) {
		return nil, nil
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
		if e := read[w.GetKey()]; e.inDoubt() {
			doubts = append(doubts, Doubt{w.GetKey(), e})
		} else if err := e.check(w.GetKey()); err != nil {
			return nil, err
		}
	}
	return doubts, nil
}

// Doubt is a put that depends on which version of its record a page showed. The page's time does not tell,
// as a transaction takes effect at its commit time, and most of its versions are later.
type Doubt struct {
	Key  string
	read extent
}

// Moments returns the times of the pages in question.
func (d Doubt) Moments() []uint64 {
	return slices.DeleteFunc(slices.Compact([]uint64{d.read.partPage, d.read.wholePage}), func(at uint64) bool { return at == 0 })
}

// Check finishes CheckPuts, given the record's version as of each of the Moments.
func (d Doubt) Check(versionAt map[uint64]uint64) error {
	return extent{part: max(d.read.part, versionAt[d.read.partPage]), whole: max(d.read.whole, versionAt[d.read.wholePage])}.check(d.Key)
}

func replaces(w *recantpb.Write) bool { return w.GetOp() == recantpb.Op_OP_PUT && w.IfVersion != 0 }

// extent has the newest versions of a record that were read in part, and whole. A scan does not say which it showed.
// A whole one makes up for the parts up to its time, and a partial one showed the version that is replaced, unless that is later.
type extent struct {
	part, whole, replaced uint64
	// partPage and wholePage are the latest times of such pages that are below the version that is replaced.
	partPage, wholePage uint64
}

func (e extent) inDoubt() bool {
	if e.part > e.whole {
		return e.wholePage != 0
	}
	return e.partPage != 0 && e.whole < e.replaced
}

func (e extent) check(key string) error {
	if e.part <= e.whole {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_INVALID,
		"only a part of %.100q was read, so a put would drop the rest; patch it, or read it whole and send that read set too", key)
}

type extents map[string]extent

func (e extents) note(set Set) {
	raise := func(key, markedAs string, to extent) {
		read := e[key]
		switch set.Shown[markedAs] {
		case Whole:
			read.whole, read.wholePage = max(read.whole, to.whole), max(read.wholePage, to.wholePage)
		case SomeFields:
			read.part, read.partPage = max(read.part, to.part), max(read.partPage, to.partPage)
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
		shown, early := read.replaced, uint64(0)
		if shown > set.Scan.AsOf {
			shown, early = 1, set.Scan.AsOf // some version, at the least
		}
		if set.Scan.Field != "" { // a lookup may have shown any record under its prefix, or none
			if strings.HasPrefix(key, scan.Prefix) {
				raise(key, scan.Prefix, extent{part: shown, partPage: early})
			}
		} else if scan.Place(key) == 0 {
			raise(key, scan.Prefix, extent{part: shown, partPage: early, whole: set.Scan.AsOf, wholePage: early})
		}
	}
}
