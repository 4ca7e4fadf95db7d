// Package salvage writes out the changes that only a fenced disk holds. They never join the cluster's history
// as they were. They can return only by an import, as new changes with an actor of their own.
package salvage

import (
	"cmp"
	"fmt"
	"io"
	"iter"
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
	Reason    string                `json:"reason"`
	Reads     []*recantpb.Ref       `json:"reads,omitempty"`
	Scans     []*recantpb.ScanRange `json:"scans,omitempty"`
	Together  string                `json:"together,omitzero"`
}

// Write writes JSON Lines for "recant import": for each key, the write that takes it to its last salvaged state.
// That is conditional on the version which its first salvaged change replaced, so a record that has changed since is left alone.
// It declares what that state was built on, and the rows that salvaged transactions join are marked as one set.
// System records are left out, as no import may write them.
//
// It reads the changes twice, so as to keep no values. Those of one key must come oldest first.
func Write(w io.Writer, changes iter.Seq2[*recantpb.Change, error]) error {
	type run struct{ base, last uint64 }
	runs, builtOn, sets := map[string]run{}, sources{}, newSets()
	for c, err := range changes {
		if err != nil {
			return err
		}
		r, seen := runs[c.Key]
		if !seen {
			r.base = c.Prev
		}
		runs[c.Key] = run{r.base, c.Version}
		builtOn.add(c)
		sets.add(c)
	}
	for c, err := range changes {
		if err != nil {
			return err
		}
		if r := runs[c.Key]; c.Version == r.last && (r.base != 0 || len(c.Value) > 0) && !recantpb.IsSystemKey(c.Key) {
			it := itemOf(c, r.base)
			it.Together = sets.of(c.Key)
			it.Reads, it.Scans = builtOn.of(ref{c.Key, c.Version}, ref{c.Key, r.base}, func(key string) bool {
				return key == c.Key || it.Together != "" && sets.of(key) == it.Together
			})
			if err := apijson.Encode(w, it); err != nil {
				return err
			}
		}
	}
	return nil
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
	it := item{Op: "put", Key: c.Key, Value: c.Value, Reason: fmt.Sprintf("salvaged: version %s by %s", hlc.Timestamp(c.Version), c.Actor)}
	if len(c.Value) == 0 {
		it.Op, it.Value = "delete", nil
	}
	if base != 0 {
		it.IfVersion = hlc.Timestamp(base).String()
	}
	return it
}

// WriteHistory writes every change, with its actor and reads, as an audit prints it.
func WriteHistory(w io.Writer, changes iter.Seq2[*recantpb.Change, error]) error {
	for c, err := range changes {
		if err == nil {
			err = apijson.Encode(w, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
