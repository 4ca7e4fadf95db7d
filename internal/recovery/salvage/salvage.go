// Package salvage writes out the changes that only a fenced disk holds. They never join the cluster's history
// as they were. They can return only by an import, as new changes with an actor of their own.
package salvage

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// item is a write as an import takes it.
type item struct {
	Op        string                `json:"op"`
	Key       string                `json:"key"`
	Value     jsontext.Value        `json:"value,omitzero"`
	IfVersion string                `json:"if_version,omitzero"`
	Run       string                `json:"run,omitzero"`
	Reason    string                `json:"reason"`
	Reads     []*recantpb.Ref       `json:"reads,omitempty"`
	Scans     []*recantpb.ScanRange `json:"scans,omitempty"`
	Together  string                `json:"together,omitzero"`
	Lost      string                `json:"lost_version,omitzero"`
	Lacks     string                `json:"lacks,omitzero"`
}

// Write writes JSON Lines for "recant import": for each key, the write that takes it to its last salvaged state.
// That is conditional on the version which its first salvaged change replaced, so a record that has changed since is left alone.
// It declares what that state was built on, and the rows that salvaged transactions join are marked as one set.
// System records are left out, as no import may write them.
// No transaction comes back in part. A key with changes that are held back for that gets a row for them which an import refuses.
//
// It reads the changes twice, so as to keep no values.
func Write(w io.Writer, changes Changes) error { return Join(w, changes, nil) }

// Join is Write for the changes of several disks, in any order, beside what the cluster has kept of their transactions.
func Join(w io.Writer, changes Changes, kept Kept) error {
	s, err := newSurvey(changes)
	if err != nil {
		return err
	}
	if err := s.holdBackParts(kept); err != nil {
		return err
	}
	sets, written := s.sets(), map[ref]bool{}
	mixed := s.mixedRuns(sets)
	for c, err := range changes {
		if err != nil {
			return err
		}
		if it, has := s.rowOf(c.Change, sets, mixed); has && !written[ref{c.Key, c.Version}] {
			written[ref{c.Key, c.Version}] = true
			if err := apijson.Encode(w, it); err != nil {
				return err
			}
		}
	}
	return nil
}

// rowOf returns a row for the last change of a key that comes back, and for the last that is held back.
func (s *survey) rowOf(c *recantpb.Change, sets sets, mixed map[unit]bool) (it item, has bool) {
	r := s.lines[c.Key]
	if r == nil || recantpb.IsSystemKey(c.Key) {
		return it, false
	}
	base := r.steps[0].prev
	switch {
	case r.whole > 0 && c.Version == r.steps[r.whole-1].version:
		it, has = itemOf(c, base), base != 0 || len(c.Value) > 0
		if it.Together = sets.of(c.Key); it.Together != "" {
			it.Lost = hlc.Timestamp(c.Version).String()
		}
	case c.Version == r.steps[len(r.steps)-1].version:
		it, has = itemOf(c, base), true
		it.Lacks = r.lacks
	default:
		return it, false
	}
	it.Reads, it.Scans = s.builtOn.of(ref{c.Key, c.Version}, ref{c.Key, base}, func(read ref) bool {
		return read.key == c.Key || it.Together != "" && sets.of(read.key) == it.Together && s.comesBack(read)
	})
	if mixed[sets.unitOf(c.Key)] { // an undo of its run would take others' changes along
		it.Run = ""
	}
	// An undo of another run would miss the row, so the recovery must list it.
	if own := (&recantpb.Ref{Key: c.Key, Version: c.Version}); !slices.ContainsFunc(it.Reads, func(read *recantpb.Ref) bool { return read.Key == own.Key && read.Version == own.Version }) &&
		slices.ContainsFunc(r.steps, func(s step) bool { return s.version <= c.Version && s.run != "" && s.run != it.Run }) {
		it.Reads = append(it.Reads, own)
	}
	return it, has
}

// namedOrders keeps the advice in a status short.
const namedOrders = 10

// Orders returns a sentence that names the system records which an operator has to change again, or "" if there are none.
func Orders(keys []string) string {
	if len(keys) == 0 {
		return ""
	}
	// The short keys are the sign-in policy's and the suspensions', which matter most.
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }))
	return fmt.Sprintf(". Operators' orders are among them, and are not in force until you give them again: revocations, suspensions or the like, in %d records such as %q",
		len(keys), keys[:min(len(keys), namedOrders)])
}

func itemOf(c *recantpb.Change, base uint64) item {
	it := item{Op: "put", Key: c.Key, Value: c.Value, Run: c.Run, Reason: fmt.Sprintf("salvaged: version %s by %s", hlc.Timestamp(c.Version), c.Actor)}
	if len(c.Value) == 0 {
		it.Op, it.Value = "delete", nil
	}
	if base != 0 {
		it.IfVersion = hlc.Timestamp(base).String()
	}
	return it
}
