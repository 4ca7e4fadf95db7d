package trace

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// model is a random history, and the rules of docs/rollback.md applied to it the slow way.
type model struct {
	*world
	byKey map[string][]*entry // changes and decisions
	taint map[change.Ref]bool
	end   hlc.Timestamp
}

// The keys include ones that begin with another, and a zero byte.
var modelKeys = []string{"a", "a\x00", "a\x00b", "ab", "b", "c1", "c2", "c3", "c4", "c5", "é", "z"}

func newModel(seed uint64, events int) *model { return newScanningModel(seed, events, 0) }

// someScan returns a scan as of a time below a version, and usually not far below.
func someScan(rng *rand.Rand, version hlc.Timestamp) change.Scan {
	bound := func() string { return []string{"", modelKeys[rng.IntN(len(modelKeys))]}[rng.IntN(2)] }
	return change.Scan{
		Prefix: []string{"", "a", "a\x00", "c", "c3", "d", "é"}[rng.IntN(7)], After: bound(), Through: bound(),
		AsOf: version - 1 - hlc.Timestamp(rng.IntN(1+rng.IntN(int(version-1)))),
	}
}

// newScanningModel has that percentage of the edits declare scans.
func newScanningModel(seed uint64, events, scanning int) *model {
	rng := rand.New(rand.NewPCG(seed, 0))
	m := &model{world: newWorld(1+rng.IntN(5), 1+rng.IntN(20), seed), byKey: map[string][]*entry{}, taint: map[change.Ref]bool{}}
	keys := modelKeys[:1+rng.IntN(len(modelKeys))]
	versions, targets, decided := map[string][]hlc.Timestamp{}, map[string]bool{}, map[string]bool{}
	someVersion := func(key string) hlc.Timestamp {
		all := append([]hlc.Timestamp{0}, versions[key]...)
		return all[len(all)-1-rng.IntN(1+rng.IntN(len(all)))]
	}
	for i := range events {
		key, beforeCut := keys[rng.IntN(len(keys))], i < events/3
		m.end = hlc.Timestamp(10 + 2*i)
		e := &entry{Change: change.Change{Key: key, Version: m.end}}
		if n := len(versions[key]); n > 0 {
			e.Prev = versions[key][n-1]
		}
		switch roll := rng.IntN(20); {
		case roll < 3 && beforeCut:
			e.kind, targets[key] = Target, true
		case roll < 3 && targets[key] && !decided[key]:
			e.kind, e.Restores, decided[key] = []Kind{Conflict, Conflict, Overtaken, Undo}[rng.IntN(4)], someVersion(key), true
		case roll == 19 && seed%4 == 3 && !beforeCut && targets[key] && !decided[key]:
			e.kind, decided[key] = []Kind{Revertible, AlreadyUndone}[i%2], true
		case roll < 6:
			e.kind, e.Restores = Revert, someVersion(key)
		case roll < 7 && !beforeCut:
			e.kind = Resolve
		case roll == 7 && e.Prev != 0:
			e.kind = Edit | Drawing
			if scanning > 0 { // with dice of its own, so that a seed keeps the rest of its history
				e.Scans = []change.Scan{someScan(rand.New(rand.NewPCG(seed, uint64(e.Version))), e.Version)}[:i%2]
			}
			for _, version := range slices.Sorted(slices.Values([]hlc.Timestamp{someVersion(key), someVersion(key)})) {
				if version != 0 && version != e.Prev {
					e.Reads = append(e.Reads, change.Ref{Key: key, Version: version})
				}
			}
		default:
			if roll < 11 || e.Prev == 0 {
				e.kind = Overwrite
			}
			if !beforeCut && rng.IntN(10) == 0 {
				e.kind |= AfterCut
			}
			for range rng.IntN(3) {
				read := change.Ref{Key: keys[rng.IntN(len(keys))]}
				read.Version = someVersion(read.Key) + hlc.Timestamp(rng.IntN(5)/4) // an odd version never existed
				e.Reads = append(e.Reads, read)
			}
			if scanning > 0 && rng.IntN(100) < scanning {
				e.Reads = e.Reads[:len(e.Reads)/2]
				for range 1 + rng.IntN(2) {
					e.Scans = append(e.Scans, someScan(rng, e.Version))
				}
			}
		}
		m.add(e)
		m.byKey[key] = append(m.byKey[key], e)
		if m.byRef[change.Ref{Key: key, Version: e.Version}] != nil {
			versions[key] = append(versions[key], e.Version)
		}
	}
	return m
}

func (e *entry) is(kinds ...Kind) bool { return slices.Contains(kinds, e.kind.plain()) }

func (e *entry) isDecision() bool { return e.kind.plain() >= Conflict }

func (e *entry) ref() change.Ref { return change.Ref{Key: e.Key, Version: e.Version} }

// source returns the tainted version that another rollback's resolve drew on, or nil.
func (m *model) source(e *entry) *change.Ref {
	drawn := func(read change.Ref) bool { return read.Key == e.Key && read.Version < e.Prev && m.tainted(read) }
	if e.kind&Drawing == 0 || m.settles(e) {
		return nil
	}
	var oldest *change.Ref
	for _, read := range m.readBy(e) {
		if drawn(read) && (oldest == nil || read.Version < oldest.Version) {
			oldest = &read
		}
	}
	return oldest
}

// cause returns the first tainted version that e read, or nil.
func (m *model) cause(e *entry) *change.Ref {
	if source := m.source(e); source != nil {
		return source
	}
	reads := m.readBy(e)
	if i := slices.IndexFunc(reads, m.tainted); i >= 0 {
		return &reads[i]
	}
	return nil
}

func (m *model) readBy(e *entry) []change.Ref {
	reads := e.Reads
	if e.is(Edit, Resolve) {
		reads = append([]change.Ref{{Key: e.Key, Version: e.Prev}}, reads...)
	}
	for _, scan := range e.Scans {
		for _, key := range m.keys() {
			if strings.HasPrefix(key, scan.Prefix) && key > scan.After && (scan.Through == "" || key <= scan.Through) {
				reads = append(slices.Clip(reads), change.Ref{Key: key, Version: m.shownAt(key, scan.AsOf)})
			}
		}
	}
	return reads
}

func (m *model) tainted(ref change.Ref) bool {
	e := m.byRef[ref]
	if known, ok := m.taint[ref]; ok || e == nil {
		return known
	}
	if e.is(Revert, Undo) {
		m.taint[ref] = m.tainted(change.Ref{Key: e.Key, Version: e.Restores})
	} else {
		m.taint[ref] = e.is(Target) || !m.settles(e) && m.cause(e) != nil
	}
	return m.taint[ref]
}

type finding struct {
	conflict *recantpb.Conflict
	flagged  []hlc.Timestamp
	onset    hlc.Timestamp // zero if the line has nothing since its last resolve
}

func (m *model) past(key string, asOf hlc.Timestamp) []*entry {
	return slices.DeleteFunc(slices.Clone(m.byKey[key]), func(e *entry) bool { return e.Version > asOf })
}

// walk returns the line or the trail of a key with that past, oldest first, and the reverts that it skips.
func (m *model) walk(past []*entry, trail bool) (line, skipped []*entry) {
	var at *entry
	for _, e := range past {
		if !e.isDecision() {
			at = e
		}
	}
	for at != nil {
		next := at.Restores
		if at.is(Revert, Undo) {
			skipped = append(skipped, at)
		} else {
			line, next = append(line, at), at.Prev
		}
		if source := m.source(at); trail && source != nil {
			next = source.Version
		}
		at = m.byRef[change.Ref{Key: at.Key, Version: next}]
	}
	slices.Reverse(line)
	return line, skipped
}

// hasReturned reports whether a target that the rollback found undone is on the trail again.
func (m *model) hasReturned(past, trail, skipped []*entry) bool {
	target, undo := first(trail, Target), first(past, Undo)
	return target != nil && (first(past, AlreadyUndone) != nil || undo != nil && slices.ContainsFunc(skipped, func(e *entry) bool {
		return e.Version > undo.Version && e.Restores < undo.Restores && e.Restores >= target.Version
	}))
}

func first(entries []*entry, kinds ...Kind) *entry {
	if i := slices.IndexFunc(entries, func(e *entry) bool { return e.is(kinds...) }); i >= 0 {
		return entries[i]
	}
	return nil
}

func (m *model) finding(key string, asOf hlc.Timestamp) (f finding) {
	past := m.past(key, asOf)
	line, _ := m.walk(past, false)
	trail, skipped := m.walk(past, true)
	decision, oldest, resolve := first(past, Conflict, Overtaken), first(trail, Target), first(slices.DeleteFunc(slices.Clone(trail), func(e *entry) bool { return !m.settles(e) }), Resolve)
	c := &recantpb.Conflict{Key: key, Kind: recantpb.ConflictKind_CONFLICT_KIND_DERIVED, State: recantpb.ConflictState_CONFLICT_STATE_RESOLVED}
	for _, e := range trail {
		byPlace := decision != nil && oldest != nil && e.Version > oldest.Version && (resolve == nil || e.Version < resolve.Version)
		isFlagged := !e.is(Target) && (byPlace || m.tainted(e.ref()))
		if isFlagged {
			f.flagged = append(f.flagged, e.Version)
		}
		if isFlagged && c.Because == nil && m.tainted(e.ref()) {
			c.Because = m.cause(e).Proto()
		}
		if m.settles(e) {
			f.onset = 0
		} else if f.onset == 0 && m.tainted(e.ref()) {
			f.onset = e.Version
		}
	}
	listed := decision != nil || len(f.flagged) > 0 || m.hasReturned(past, trail, skipped)
	if first(past, Overtaken) != nil && resolve == nil && oldest == nil {
		f.onset = min(cmp.Or(f.onset, hlc.Max), first(past, Target).Version)
	}
	if f.onset != 0 {
		c.State = recantpb.ConflictState_CONFLICT_STATE_OPEN
		for _, e := range line {
			if e.Version >= f.onset && !e.is(Target) {
				f.flagged = append(f.flagged, e.Version)
			}
		}
		f.flagged = slices.Compact(slices.Sorted(slices.Values(f.flagged)))
	}
	if decision != nil {
		c.Kind = recantpb.ConflictKind_CONFLICT_KIND_EDITED
	}
	if listed {
		f.conflict = c
	}
	return f
}

func (m *model) keys() []string { return slices.Sorted(maps.Keys(m.byKey)) }

func (m *model) outcomes(prefix, from string, asOf hlc.Timestamp) map[string]recantpb.Outcome {
	outcomes := map[string]recantpb.Outcome{}
	for _, key := range m.keys() {
		switch past := m.past(key, asOf); {
		case !strings.HasPrefix(key, prefix) || key < from:
		case first(past, Conflict, Overtaken) != nil:
			outcomes[key] = recantpb.Outcome_OUTCOME_CONFLICT
		case first(past, Undo, Revertible) != nil:
			outcomes[key] = recantpb.Outcome_OUTCOME_REVERTED
		case first(past, AlreadyUndone) != nil:
			outcomes[key] = recantpb.Outcome_OUTCOME_ALREADY_UNDONE
		}
	}
	return outcomes
}

func (m *model) counts(asOf hlc.Timestamp) Counts {
	return m.countsUpTo(func(string) hlc.Timestamp { return asOf })
}

// countsShown is counts by commit times.
func (m *model) countsShown(moment hlc.Timestamp) Counts {
	return m.countsUpTo(func(key string) hlc.Timestamp { return max(moment, m.shownAt(key, moment)) })
}

func (m *model) countsUpTo(upTo func(key string) hlc.Timestamp) (c Counts) {
	count := func(n *uint64, holds bool) {
		if holds {
			*n++
		}
	}
	for _, key := range m.keys() {
		asOf := upTo(key)
		for _, e := range m.past(key, asOf) {
			count(&c.Targets, e.is(Target))
			count(&c.AfterCut, e.kind&AfterCut != 0)
		}
		listed := m.finding(key, asOf).conflict
		count(&c.Derived, listed.GetKind() == recantpb.ConflictKind_CONFLICT_KIND_DERIVED)
		past := m.past(key, asOf)
		count(&c.Undecided, listed != nil && first(past, Target) != nil && first(past, Conflict, Overtaken, Undo, Revertible, AlreadyUndone) == nil)
		count(&c.Open, listed.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN)
		count(&c.Resolved, listed.GetState() == recantpb.ConflictState_CONFLICT_STATE_RESOLVED)
	}
	return c
}
