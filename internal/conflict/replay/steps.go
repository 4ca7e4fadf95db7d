package replay

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/recantpb"
)

// stepID names a transaction by its shard, or a single write by its key.
type stepID struct {
	commit uint64
	shard  uint32
	key    string
}

func idOf(l *line, e *pb.Entry) stepID {
	if e.Members > 1 {
		return stepID{commit: e.Commit, shard: e.Shard}
	}
	return stepID{commit: e.Commit, key: l.key}
}

// step is a write or a transaction that may come out otherwise. One that is a target only joins its keys in a set.
type step struct {
	stepID
	// first is the change by which it was found, and name that one's key.
	first *pb.Entry
	name  string
	// keys are those that it wrote, once it has met all its members. torn says that a gap has lost some.
	keys      []*line
	members   int
	met, torn bool
	// declared is all that it read by key, each key's newest version last.
	declared    []declaredRead
	hasAbsences bool
	lists       []*rows

	// refusal is the last failure of its own function, or nil.
	refusal *obstacle

	done    bool
	waiters []*step
	call    *recantpb.ReplayCall
	result
}

type declaredRead struct {
	*line
	version uint64
}

// result is what one evaluation has found.
type result struct {
	outputs []output
	failure *obstacle
	// upsets come with a failure.
	upsets []*line
	// bytes is what it holds, once it is done.
	bytes int
	basis
}

type output struct {
	*line
	value
}

func (s *step) valueOf(l *line) value {
	for i := range s.outputs {
		if s.outputs[i].line == l {
			return s.outputs[i].value
		}
	}
	return value{unknown: cmp.Or(s.failure, otherRollback)}
}

// isOpenIn reports whether the step's change of a key is part of an open conflict.
func (s *step) isOpenIn(l *line) bool {
	return l.onset != 0 && l.actual(s.commit).GetVersion() >= l.onset
}

// addStep makes a step of a change, unless it is a revert, settles the key, or is a target by itself.
func (g *graph) addStep(l *line, e *pb.Entry) {
	if settles := e.Own && !e.Tainted; settles || e.Op == recantpb.Op_OP_REVERT || e.Target && e.Members <= 1 {
		return
	}
	id := idOf(l, e)
	s := g.steps[id]
	if s == nil {
		s = &step{stepID: id, first: e, name: l.key, members: max(int(e.Members), 1), met: e.Members <= 1}
		if g.steps[id], g.order, g.ready = s, append(g.order, s), append(g.ready, s); !s.met {
			g.unmet = append(g.unmet, s)
		}
		s.keys, g.indexesWanted = append(s.keys, l), min(g.indexesWanted, s.commit)
	} else if !s.met && !slices.Contains(s.keys, l) {
		s.keys = append(s.keys, l)
	}
}

// readMoment returns the last moment before a step at which a key had the version that the step read.
func (s *step) readMoment(read declaredRead) uint64 {
	if read.base == nil || read.version < read.base.Version {
		return read.version
	} else if next := read.after(read.version); next < len(read.changes) {
		return min(read.changes[next].Commit, s.commit) - 1
	}
	return s.commit - 1
}

// evaluation is one look at a step.
type evaluation struct {
	*graph
	*step
	delay
	// differing counts the inputs that are not as they were.
	differing int
}

// input returns a key's good value, and notes what the step then depends on.
func (e *evaluation) input(l *line, moment uint64) value {
	v := e.good(l, moment, &e.delay)
	e.failure = cmp.Or(e.failure, v.unknown)
	if e.noteOrigin(v, v.detached); v.detached && v.source != 0 {
		e.sources = append(e.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(v.source)})
	}
	return v
}

// compare is input for what the step read the first time. With a version, the key must have had that one.
func (e *evaluation) compare(l *line, moment, version uint64) {
	v := e.input(l, moment)
	if was := l.actual(moment); was == nil || !bytes.Equal(v.json, was.Value) || version != 0 && version != max(was.Version, recantpb.NeverExisted) {
		e.differing++
	}
}

func (g *graph) evaluate(s *step) {
	e := evaluation{graph: g, step: s}
	if e.delay.load = !s.met || s.commit < g.indexesFrom; !s.first.Target {
		e.compareAll()
	}
	called := false
	if s.torn {
		s.failure = obstaclef("failed", "a recovery has lost a part of the transaction of %s", s)
	} else if !s.first.Target && !e.waits() && e.failure == nil {
		called = !e.produce()
	}
	switch {
	case called:
	case e.delay.load:
		g.stalled = append(g.stalled, s)
	case e.delay.step != nil:
		e.delay.step.waiters = append(e.delay.step.waiters, s)
	default:
		g.finish(s)
		return
	}
	s.result = result{}
}

// finish keeps a step's result, if that can be relied on and there is room for it.
func (g *graph) finish(s *step) {
	// The outputs of one that stays open only for what it upsets, or for its time, are kept. Later steps are run on them to find what those upset.
	known := s.failure == nil || len(s.upsets) > 0
	if !s.first.Target {
		for _, l := range s.keys {
			if why := g.doubts.keys[l.key].at(s.commit); why != nil {
				s.failure, known = cmp.Or(s.failure, why), false
			}
		}
		s.failure = cmp.Or(s.failure, g.doubts.all.at(s.commit))
	}
	for _, list := range s.lists {
		if list.loaded {
			g.bytes -= list.bytes
		}
	}
	if s.bytes += s.size(); s.bytes > 0 && g.isFull() {
		s.failure, known = cmp.Or(s.failure, tooMuch), false
	}
	if !known {
		s.outputs, s.basis, s.bytes = nil, basis{}, 0
	}
	g.bytes, g.ready = g.bytes+s.bytes, append(g.ready, s.waiters...)
	s.done, s.lists, s.waiters = true, nil, nil
}

// compareAll looks at all that the step read the first time, so that whatever is missing is loaded together.
func (e *evaluation) compareAll() {
	s := e.step
	for _, l := range s.keys {
		if !e.reach(l, s.commit-1) {
			e.delay.load = true
		} else if e.compare(l, s.commit-1, 0); l.obstacle == nil && l.actual(s.commit).Commit != s.commit {
			s.torn = true
		}
	}
	e.learnReads()
	for _, read := range s.declared {
		e.compare(read.line, s.readMoment(read), read.version)
	}
	for _, scan := range s.first.Scans {
		if readset.IsWidened(scan) { // it stands for keys that were absent, which only a doubt can change
			continue
		}
		lines, obstacle := e.linesIn(change.ScanOf(scan), &e.delay)
		e.failure = cmp.Or(e.failure, obstacle)
		for _, l := range lines {
			if l.mayDiffer(scan.AsOf, &e.delay) {
				e.compare(l, scan.AsOf, 0)
			}
		}
	}
}

// learnReads adds to what the step is known to have read. Of a transaction's changes, only the first has the keys that never existed.
func (e *evaluation) learnReads() {
	s, leader := e.step, e.first
	for _, l := range s.keys {
		if made := l.actual(s.commit); made.GetCommit() == s.commit && slices.ContainsFunc(made.Reads, readset.IsAbsence) {
			leader = made
			break
		}
	}
	if s.declared != nil && (s.hasAbsences || leader == s.first) {
		return
	}
	reads := change.AppendRefs(nil, s.first.Reads)
	if leader != s.first {
		reads = change.AppendRefs(reads, slices.DeleteFunc(slices.Clone(leader.Reads), func(read *recantpb.Ref) bool { return !readset.IsAbsence(read) }))
	}
	s.declared, s.hasAbsences = nil, slices.ContainsFunc(leader.Reads, readset.IsAbsence)
	for _, read := range change.SortRefs(reads) {
		s.declared = append(s.declared, declaredRead{e.line(read.Key), uint64(read.Version)})
	}
}

// mayDiffer reports whether a key's good value at a moment may not be the stored one.
func (l *line) mayDiffer(moment uint64, d *delay) bool {
	d.load = d.load || !l.asked && l.obstacle == nil
	return l.obstacle != nil || l.covers(moment)
}

func (s *step) String() string {
	return "the change " + hlc.Timestamp(s.first.Version).String() + " of " + s.name[:min(len(s.name), recantpb.MaxKeyBytes)]
}

// produce gives the step its outputs or its failure, or has it wait. It reports false if the function must be called first.
func (e *evaluation) produce() bool {
	s := e.step
	switch {
	case s.first.Op == recantpb.Op_OP_RESOLVE: // what it was decided on is not all declared
		e.failure = otherRollback
	case e.differing == 0:
		for _, l := range s.keys {
			e.put(l, l.actual(s.commit).Value)
		}
	case slices.ContainsFunc(s.keys, func(l *line) bool { return l.overruled > s.commit }):
		e.failure = otherRollback
	case s.first.Intent != nil:
		return e.rerun()
	case !e.merge || !e.carryOver():
		e.failure = obstaclef("no_intent", "%s was built on a wrong value, and has no intent", s)
	}
	return true
}

// put notes what the step leaves in one of the keys that it wrote the first time.
func (e *evaluation) put(l *line, json []byte) {
	switch was := l.actual(e.commit); {
	case bytes.Equal(json, was.Value):
	case !was.Tainted:
		e.upset(l, "given another value than the rollback takes for good to")
	case e.movesInIndex(l, json):
		e.upset(l, "given a new place in an index to")
	}
	e.outputs = append(e.outputs, output{l, value{json: json, source: e.good(l, e.commit-1, &e.delay).source, by: e.step}})
}

// carryOver keeps the fields that a single write changed, if it read only its own record, and those are not the ones that were wrong.
func (e *evaluation) carryOver() bool {
	l := e.step.keys[0]
	if e.members > 1 || len(e.first.Scans) > 0 || slices.ContainsFunc(e.declared, func(read declaredRead) bool { return read.line != l }) {
		return false
	}
	bad, good, after := l.actual(e.commit-1).Value, e.good(l, e.commit-1, &e.delay).json, e.first.Value
	var wrong jsondoc.Paths
	for leaf := range jsondoc.EachField(bad, good) {
		wrong.Add(leaf.Path)
	}
	for leaf := range jsondoc.EachField(bad, after) {
		if wrong.Touches(leaf.Path) {
			return false
		}
	}
	isObject := func(json []byte) bool { return len(json) > 0 && json[0] == '{' }
	if !isObject(bad) || !isObject(good) || !isObject(after) || e.first.Overwrite {
		return false
	}
	merged := wrong.Restore(after, good)
	if len(merged) > recantpb.MaxValueBytes {
		return false
	}
	e.put(l, merged)
	e.step.bytes += len(merged)
	return true
}
