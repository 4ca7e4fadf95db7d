package replay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// A function may come to read so many keys and lists beside those that it declared.
const mostNeededKeys, mostNeededLists = recantpb.MaxReads, 100

var hiddenArgs = &obstacle{"forbidden", "it depends on work with arguments, which may tell of other records, and are shown to no token that has prefixes"}

var tooManyNew = &obstacle{"too_large", "its function read over 1,000 keys or 100 scans that it had not read the first time, or saved over 1,000 keys"}

// memo is what is known of one step's function.
type memo struct {
	// keys and lists are what it has been found to need.
	keys  []string
	lists []*recantpb.ReplayRange
	// result is what it made of the call with that hash, and is nil if it asked for too much.
	hash     uint64
	result   *recantpb.ReplayResult
	tooLarge bool
}

// memos spare later batches from calling the same functions.
type memos struct {
	of    map[stepID]*memo
	bytes int
}

// forgetPast drops them all if they take more than some bytes.
func (m *memos) forgetPast(bytes int) {
	if m.of == nil || m.bytes > bytes {
		*m = memos{of: map[stepID]*memo{}}
	}
}

// rerun applies what the step's function makes of its good inputs. It reports false if that must be asked first.
func (e *evaluation) rerun() bool {
	s, m := e.step, e.memos.of[e.stepID]
	if args := string(s.first.Intent.Args); len(e.by.Prefixes) > 0 && args != "" && args != "null" {
		e.failure = hiddenArgs
		return true
	}
	if m == nil {
		m = &memo{}
		e.memos.of[s.stepID], e.memos.bytes = m, e.memos.bytes+changeBytes
	}
	call := e.callOf(m)
	if e.waits() || e.failure != nil {
		return true
	}
	text, _ := call.MarshalVT() // no field can fail
	switch hash := xxhash.Sum64(text); {
	case len(text) > mostAnswerBytes:
		e.failure = tooMuch
	case m.hash == hash && m.tooLarge:
		e.failure = tooManyNew
	case m.hash != hash || m.result == nil:
		if e.isFull() {
			e.failure = tooMuch
			break
		}
		m.hash, m.result, m.tooLarge = hash, nil, false
		s.call, e.calls, e.callBytes = call, append(e.calls, s), e.callBytes+len(text)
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
	s.refusal = obstaclef("failed", "%s, run again for %s, failed: %.500s", s.first.Intent.Name, s, why)
	return s.refusal
}

// callOf gives the function the keys that it wrote, then those that it read, and then what else it has needed.
// All are as of one moment, just before the commit: nothing checks a rerun's reads, so it must see what its saves replace.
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
			v := e.good(read.line, s.commit-1, &e.delay)
			if max(read.actual(s.commit-1).GetVersion(), recantpb.NeverExisted) != read.version || v.unknown != nil {
				v = e.undeclared(read.line)
			}
			give(read.line, v)
		}
	}
	for _, key := range m.keys {
		l := e.line(key)
		give(l, e.undeclared(l))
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

// undeclared is input for what the step did not read the first time. The resolve declares it, so that other rollbacks find it.
func (e *evaluation) undeclared(l *line) value {
	v := e.input(l, e.commit-1)
	e.sources = append(e.sources, change.Ref{Key: l.key, Version: hlc.Timestamp(max(v.source, recantpb.NeverExisted))})
	e.noteOrigin(v, true)
	return v
}

// hasPageOfCalls says when to stop making them, as each holds all that its function is shown.
func (g *graph) hasPageOfCalls() bool {
	return len(g.calls) >= g.pace.calls || g.callBytes > recantpb.MaxPageBytes
}

// nextCalls takes a page of the calls.
func (g *graph) nextCalls() (calls []*recantpb.ReplayCall) {
	for size := 0; len(g.calls) > 0 && len(calls) < g.pace.calls; g.calls = g.calls[1:] {
		s := g.calls[0]
		bytes := s.call.SizeVT()
		if size += bytes; size > recantpb.MaxPageBytes && len(calls) > 0 {
			break
		}
		calls, g.called, g.callBytes, s.call = append(calls, s.call), append(g.called, s), g.callBytes-bytes, nil
	}
	return calls
}

// take takes the results of the last calls. A caller with too much to say may give only the first ones, and is asked again for the rest.
func (g *graph) take(results []*recantpb.ReplayResult) error {
	if len(results) > len(g.called) || len(results) == 0 && len(g.called) > 0 {
		return recantpb.Invalidf("the last reply had %d calls, and this has %d results", len(g.called), len(results))
	}
	g.pace.note(len(g.called), len(results), time.Since(g.rested))
	for i, result := range results {
		m, lists := g.memos.of[g.called[i].stepID], 0
		if result.NeedsList != nil {
			lists++
		}
		switch {
		case len(m.keys)+len(result.NeedsKeys) > mostNeededKeys || len(m.lists)+lists > mostNeededLists || len(result.Saves) > recantpb.MaxUnitKeys:
			m.tooLarge = true
			continue
		case result.NoFunction || len(result.NeedsKeys)+lists == 0:
			m.result = result
		case lists > 0:
			m.lists = append(m.lists, result.NeedsList)
			fallthrough
		default:
			m.keys = append(m.keys, result.NeedsKeys...)
		}
		g.memos.bytes += result.SizeVT() + rowBytes*(len(result.NeedsKeys)+len(result.Saves))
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
			lines = append(lines, l)
		}
	}
	before, after := make([][]byte, len(lines)), make([][]byte, len(lines))
	for i, l := range lines {
		if i < len(s.keys) {
			before[i] = e.good(l, s.commit-1, &e.delay).json
		} else if before[i] = e.undeclared(l).json; l.obstacle != nil {
			e.upset(l, "also written")
		}
	}
	if copy(after, before); e.waits() || e.failure != nil {
		return
	}
	for _, save := range saves {
		i := slices.Index(lines, e.line(save.Key))
		var refusal string
		if after[i], refusal = saved(after[i], save); refusal != "" {
			e.failure = s.failed(save.Key + refusal)
			return
		} else if len(save.Patch) > 0 {
			s.bytes += cap(after[i])
		}
		if s.bytes > recantpb.MaxUnitBytes {
			e.failure = tooMany
			return
		}
	}
	for i, l := range lines {
		if i < len(s.keys) {
			e.put(l, after[i])
		} else if !bytes.Equal(after[i], before[i]) {
			e.upset(l, "also changed")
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
