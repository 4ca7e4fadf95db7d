package replay

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// A function may come to read so many keys and lists beside those that it declared.
const mostNeededKeys, mostNeededLists = recantpb.MaxReads, 100

// memo is what is known of one step's function.
type memo struct {
	// keys and lists are what it has been found to need.
	keys  []string
	lists []*recantpb.ReplayRange
	// result is what it made of the call with that hash.
	hash   uint64
	result *recantpb.ReplayResult
}

// rerun applies what the step's function makes of its good inputs. It reports false if that must be asked first.
func (e *evaluation) rerun() bool {
	s, m := e.step, e.memos[e.stepID]
	if m == nil {
		m = &memo{}
		e.memos[s.stepID] = m
	}
	call := e.callOf(m)
	if e.waits() || e.failure != nil {
		return true
	}
	text, _ := call.MarshalVT() // no field can fail
	switch hash := xxhash.Sum64(text); {
	case len(text) > mostAnswerBytes:
		e.failure = tooMuch
	case m.result == nil || m.hash != hash:
		m.hash, m.result, s.call, e.calls = hash, nil, call, append(e.calls, s)
		return false
	case m.result.NoFunction:
		e.failure = obstaclef("no_function", "%s has the intent %q, and no function of that name was given", s, s.first.Intent.Name)
	case m.result.Failure != "":
		e.failure = e.failed(m.result.Failure)
	default:
		e.apply(m.result.Saves)
	}
	return true
}

func (s *step) failed(why string) *obstacle {
	return obstaclef("failed", "%s, run again for %s, failed: %.500s", s.first.Intent.Name, s, why)
}

// callOf gives the function the keys that it wrote, then those that it read, and then what else it has needed.
func (e *evaluation) callOf(m *memo) *recantpb.ReplayCall {
	s := e.step
	call := &recantpb.ReplayCall{Intent: s.first.Intent}
	give := func(l *line, v value) {
		call.Records = append(call.Records, &recantpb.ReplayRecord{Key: l.key, Value: v.json})
	}
	slices.SortFunc(s.keys, func(a, b *line) int { return cmp.Compare(a.key, b.key) })
	for _, l := range s.keys {
		give(l, e.good(l, s.commit-1, &e.delay))
	}
	for i, read := range s.declared {
		if newest := i+1 == len(s.declared) || s.declared[i+1].line != read.line; newest && !slices.Contains(s.keys, read.line) {
			give(read.line, e.good(read.line, s.readMoment(read), &e.delay))
		}
	}
	for _, key := range m.keys {
		l := e.line(key)
		give(l, e.undeclared(l, s.commit-1))
	}
	for i, asked := range m.lists {
		if i == len(s.lists) {
			s.lists = append(s.lists, &rows{asked: asked, step: s})
			e.newLists = append(e.newLists, s.lists[i])
		}
		call.Lists = append(call.Lists, e.list(s.lists[i]))
	}
	return call
}

// undeclared is input for what the step did not read the first time. The resolve declares it, so that other rollbacks and later strays find it.
func (e *evaluation) undeclared(l *line, moment uint64) value {
	v := e.input(l, moment)
	e.sources = append(e.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(max(v.source, recantpb.NeverExisted))})
	if e.noteOrigin(v, true); v.by != nil {
		e.sources = append(e.sources, change.Ref{Key: l.key, Version: recantpb.NeverExisted})
	}
	return v
}

// nextCalls takes a page of the calls.
func (g *graph) nextCalls() (calls []*recantpb.ReplayCall) {
	for size := 0; len(g.calls) > 0 && len(calls) < recantpb.MaxPageRows; g.calls = g.calls[1:] {
		s := g.calls[0]
		if size += s.call.SizeVT(); size > recantpb.MaxPageBytes && len(calls) > 0 {
			break
		}
		calls, g.called, s.call = append(calls, s.call), append(g.called, s), nil
	}
	return calls
}

// take takes the results of the last calls. A caller with too much to say may give only the first ones, and is asked again for the rest.
func (g *graph) take(results []*recantpb.ReplayResult) error {
	if len(results) > len(g.called) || len(results) == 0 && len(g.called) > 0 {
		return recantpb.Invalidf("the last reply had %d calls, and this has %d results", len(g.called), len(results))
	}
	for i, result := range results {
		m := g.memos[g.called[i].stepID]
		if m.keys = append(m.keys, result.NeedsKeys...); result.NeedsList != nil {
			m.lists = append(m.lists, result.NeedsList)
		}
		if len(m.keys) > mostNeededKeys || len(m.lists) > mostNeededLists {
			m.keys, m.lists = m.keys[:len(m.keys)-len(result.NeedsKeys)], m.lists[:min(len(m.lists), mostNeededLists)]
			m.result = &recantpb.ReplayResult{Failure: "it read over 1,000 keys or 100 scans that it had not read the first time"}
		} else if result.NoFunction || len(result.NeedsKeys) == 0 && result.NeedsList == nil {
			m.result, g.bytes = result, g.bytes+result.SizeVT()
		}
	}
	g.ready, g.called = append(g.ready, g.called...), nil
	return nil
}

// apply gives the step its outputs. A key that it no longer writes stays as it was.
func (e *evaluation) apply(saves []*recantpb.ReplaySave) {
	s := e.step
	lines := slices.Clone(s.keys)
	for _, save := range saves {
		if l := e.line(save.Key); !slices.Contains(lines, l) {
			lines, e.delay.load = append(lines, l), !e.reach(l, s.commit-1) || e.delay.load
		}
	}
	if e.delay.load {
		return
	}
	before, after := make([]value, len(lines)), make([][]byte, len(lines))
	for i, l := range lines {
		before[i] = e.input(l, s.commit-1)
		after[i] = before[i].json
	}
	if e.waits() || e.failure != nil {
		return
	}
	for _, save := range saves {
		i := slices.Index(lines, e.line(save.Key))
		var refusal string
		if after[i], refusal = saved(after[i], save); refusal != "" {
			e.failure = s.failed(save.Key + refusal)
			return
		}
	}
	for i, l := range lines {
		if i < len(s.keys) {
			e.put(l, after[i])
		} else if !bytes.Equal(after[i], before[i].json) {
			e.stray(l, value{json: after[i], source: before[i].source, by: s, stray: true, swayed: true})
		}
	}
}

func saved(old []byte, save *recantpb.ReplaySave) (_ []byte, refusal string) {
	switch {
	case save.Creates && len(old) > 0:
		return nil, " exists, and it put that without reading it"
	case len(save.Value) > 0:
		return save.Value, ""
	case len(old) == 0:
		return nil, " does not exist"
	case len(save.Patch) == 0:
		return nil, ""
	}
	patched, err := delta.Apply(nil, old, jsondoc.Patch(nil, old, save.Patch))
	if err != nil || len(patched) > recantpb.MaxValueBytes {
		return nil, " would be too large"
	}
	return patched, ""
}

// stray notes a write of a key that the step did not write the first time.
func (e *evaluation) stray(l *line, v value) {
	s := e.step
	if slices.ContainsFunc(s.keys, s.wasUndone) { // that undo would have taken this back too
		e.failure = otherRollback
		return
	}
	e.outputs = append(e.outputs, output{l, v})
	n := sort.Search(len(l.strays), func(i int) bool { return l.strays[i].commit >= s.commit })
	for i := n; i < len(l.strays) && l.strays[i].commit == s.commit; i++ {
		if l.strays[i] == s {
			return
		}
	}
	l.strays, e.outdated = slices.Insert(l.strays, n, s), true
}

// wasUndone reports whether a revert has taken back the step's change of a key.
func (s *step) wasUndone(l *line) bool {
	n := l.upTo(s.commit)
	for _, e := range l.changes[n:] {
		if e.Op == recantpb.Op_OP_REVERT && e.Restores < l.changes[n-1].Version {
			return true
		}
	}
	return false
}
