package resolve

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// A unit that would settle a conflict is refused if it read a tainted version of a key whose conflict it does not
// settle. The trace would leave it open too, but by then its caller has been told that all went well.

// mostScansJudged are enough to stop a job that has its order wrong. Each walks the groups' conflict indexes by itself,
// so a call's others are left to the trace, which judges any number in one walk.
const mostScansJudged = 16

// checkSources is for units that have their findings.
func (x *examination) checkSources(ctx context.Context, units []*recantpb.TransactRequest) error {
	units = slices.DeleteFunc(slices.Clone(units), func(unit *recantpb.TransactRequest) bool { return !x.wouldSettle(unit) })
	tainted, err := x.taintedSources(ctx, units)
	if err != nil {
		return err
	}
	scanned := map[change.Scan][]string{}
	for _, unit := range units {
		var key string
		sources := x.sourcesOf(unit)
		if i := slices.IndexFunc(sources, func(read change.Ref) bool { return tainted[read] }); i >= 0 {
			key = sources[i].Key
		} else if key, err = x.scannedSource(ctx, unit, scanned); err != nil {
			return err
		}
		for _, w := range unit.Writes {
			if key != "" {
				w.Finding.Refusal = x.errTaintedSource(key)
			}
		}
	}
	return nil
}

// wouldSettle leaves out a unit with a stale condition, whose caller must hear of that and read again.
func (x *examination) wouldSettle(unit *recantpb.TransactRequest) bool {
	isStale := func(key string, version uint64) bool { return version != 0 && version != x.keys[key].GetHead() }
	return !slices.ContainsFunc(unit.Checks, func(check *recantpb.Ref) bool { return isStale(check.Key, check.Version) }) &&
		!slices.ContainsFunc(unit.Writes, func(w *recantpb.Write) bool {
			return !w.Finding.Settles || w.Finding.Refusal != nil || isStale(w.Key, w.IfVersion)
		})
}

func (x *examination) settles(unit *recantpb.TransactRequest, key string) bool {
	return x.keys[key].GetConflict() != nil && slices.ContainsFunc(unit.Writes, func(w *recantpb.Write) bool { return w.Key == key })
}

// sourcesOf returns the versions that a unit's changes would declare, of the keys that it does not settle.
func (x *examination) sourcesOf(unit *recantpb.TransactRequest) []change.Ref {
	head := func(key string) change.Ref {
		return change.Ref{Key: key, Version: hlc.Timestamp(x.keys[key].GetHead())}
	}
	reads := change.AppendRefs(nil, unit.Reads)
	for _, w := range unit.Writes {
		reads = append(change.AppendRefs(reads, w.Reads), head(w.Key))
	}
	for _, check := range unit.Checks {
		reads = append(reads, head(check.Key))
	}
	return slices.DeleteFunc(reads, func(read change.Ref) bool { return read.Version == 0 || x.settles(unit, read.Key) })
}

func (x *examination) taintedSources(ctx context.Context, units []*recantpb.TransactRequest) (map[change.Ref]bool, error) {
	tainted := map[change.Ref]bool{}
	for _, unit := range units {
		for _, read := range x.sourcesOf(unit) {
			tainted[read] = false
		}
	}
	for reads := range slices.Chunk(change.SortRefs(slices.Collect(maps.Keys(tainted))), keysAtOnce) {
		for i := range reads {
			reads[i].Key = strings.Clone(reads[i].Key)
		}
		found, err := x.trace.Tainted(ctx, x.scope.GetPass(), hlc.Timestamp(x.scope.GetAsOf()), reads)
		if err != nil {
			return nil, err
		}
		for _, read := range found {
			tainted[read] = true
		}
	}
	return tainted, nil
}

// scannedSource returns a key that a unit does not settle, and of which its scans read a tainted version, or "".
// known has, for each scan that has been judged, all such keys or more than a unit can settle.
func (x *examination) scannedSource(ctx context.Context, unit *recantpb.TransactRequest, known map[change.Scan][]string) (_ string, err error) {
	for _, declared := range unit.Writes[0].Scans { // each write has them all
		scan, _ := change.ScanOf(declared).Clone()
		if _, judged := known[scan]; !judged && len(known) < mostScansJudged {
			if known[scan], err = x.trace.ScannedKeys(ctx, x.scope.GetPass(), scan.Proto(), x.largestUnit+1, x.scope.GetCaller()); err != nil {
				return "", err
			}
		}
		for _, key := range known[scan] {
			if !x.settles(unit, key) {
				return key, nil
			}
		}
	}
	return "", nil
}

func (x *examination) errTaintedSource(key string) *recantpb.Error {
	name := "a record outside the token's prefixes"
	if recantpb.Within(x.within, key) {
		name = fmt.Sprintf("%.100q", key)
	}
	return recantpb.Invalidf("the repair read a version of %s that rollback %s finds tainted; settle that record first and read it again, "+
		"or settle both in one transaction, or declare only the reads that the new value comes from", name, x.scope.GetPass().GetId())
}
