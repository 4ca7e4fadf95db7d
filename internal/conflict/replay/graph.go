package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// A batch holds mostBytes of history, in which each change counts changeBytes beside its own.
const (
	mostBytes, changeBytes = 256 << 20, 512
	mostChanges            = mostBytes / changeBytes
)

// obstacle is why a value is not known, or a set is left open. It names no key outside the caller's prefixes.
type obstacle struct{ code, why string }

func obstaclef(code, format string, args ...any) *obstacle {
	return &obstacle{code, fmt.Sprintf(format, args...)}
}

var (
	outside       = &obstacle{"forbidden", "it depends on, or bears on, a record outside the token's prefixes"}
	tooMuch       = &obstacle{"too_large", "it depends on more history than a replay can hold, which is 256 MiB, or 24 MiB of one record or one scan"}
	otherRollback = &obstacle{"other_rollback", "it depends on work that an undo or a resolve has taken back or decided on"}
)

// graph is one batch: some conflicts, all that they depend on, and all that they sway. Moments and versions are plain numbers here.
type graph struct {
	*session
	scope *rollbackpb.Scope
	seeds []string
	keys  map[string]*line
	// all has the lines, and order the steps, as they were met.
	all   []*line
	steps map[stepID]*step
	order []*step
	bytes int
	wants

	// A step is done, or else is in ready, stalled (for a load), calls, called, or another step's waiters.
	ready, stalled, calls, called []*step
	// outdated says that a step that is done may have missed a stray.
	outdated, finished bool
	// abandoned are the sets that are to be flagged.
	abandoned []*set
}

// line is what is known of one key.
type line struct {
	key      string
	obstacle *obstacle
	asked    bool
	ask      *pb.Ask // for the next load
	// base is nil unless the key's changes are known. at has its versions at earlier moments.
	base    *pb.Entry
	changes []*pb.Entry
	at      map[uint64]*pb.Entry
	onset   uint64
	// replayedAt is when a replay last settled the key, unless that has been undone.
	replayedAt uint64
	// strays have written the key in some run, and did not the first time. They ascend.
	strays []*step
	// links are the keys that its resolves name, which must be loaded with it.
	links []string

	// woken has the commit times of the changes that may be swayed. watchedAfter is the moment since which readers have been looked up.
	woken        []uint64
	watchedAfter uint64
	readers      []*line
	membership
}

// value is what a key holds at some moment without the targets.
type value struct {
	json    []byte
	unknown *obstacle
	// swayed says that it follows from a stray.
	swayed bool
	// source is the last good version that it comes from, and by the last of any steps that lie between. With stray, it is that step's stray.
	source uint64
	by     *step
	stray  bool
	// detached says that no chain of reads leads from the version that was really there to the source.
	detached bool
}

func stored(e *pb.Entry) value { return value{json: e.Value, source: e.Version} }

func newGraph(x *session, scope *rollbackpb.Scope, seeds []string) *graph {
	g := &graph{session: x, scope: scope, seeds: seeds, keys: make(map[string]*line, len(seeds)), steps: map[stepID]*step{}, wants: newWants()}
	for _, key := range seeds {
		g.line(key)
	}
	return g
}

// line returns a key's, and has it loaded if it is new.
func (g *graph) line(key string) *line {
	l := g.keys[key]
	if l == nil {
		l = &line{key: key}
		if g.keys[key], g.all = l, append(g.all, l); recantpb.Within(g.by.Prefixes, key) {
			g.askOf(l).Changes = true
		} else {
			l.obstacle = outside
		}
	}
	return l
}

// covers reports whether the changes say what the key held at a moment.
func (l *line) covers(moment uint64) bool { return l.base != nil && l.base.Commit <= moment }

// upTo returns how many of the changes had committed by a moment.
func (l *line) upTo(moment uint64) int {
	return sort.Search(len(l.changes), func(i int) bool { return l.changes[i].Commit > moment })
}

// after returns the place of the first change above a version.
func (l *line) after(version uint64) int {
	return sort.Search(len(l.changes), func(i int) bool { return l.changes[i].Version > version })
}

// actual returns the version that the key really had at a moment, if that has been loaded.
func (l *line) actual(moment uint64) *pb.Entry {
	if !l.covers(moment) {
		return l.at[moment]
	} else if n := l.upTo(moment); n > 0 {
		return l.changes[n-1]
	}
	return l.base
}

// delay is what a step must wait for: a load, or the latest of some earlier steps.
type delay struct {
	load bool
	step *step
}

func (d *delay) waits() bool { return d.load || d.step != nil }

func (d *delay) waitFor(s *step) {
	if d.step == nil || s.commit > d.step.commit {
		d.step = s
	}
}

// good returns a key's value at a moment. It means nothing if d has grown.
func (g *graph) good(l *line, moment uint64, d *delay) value {
	switch {
	case l.obstacle != nil:
		return value{unknown: l.obstacle}
	case l.covers(moment):
	case l.asked && l.at[moment] != nil:
		return stored(l.at[moment])
	default:
		g.askAt(l, moment)
		d.load = true
		return value{}
	}
	detached := false
	for n := l.upTo(moment); ; n-- {
		e := l.base
		if n > 0 {
			e = l.changes[n-1]
		}
		v, found := l.strayed(e.Commit, moment, d)
		switch {
		case found:
		case n == 0:
			v = stored(e)
		case e.Target && e.Op >= recantpb.Op_OP_REVERT:
			v = value{unknown: otherRollback}
		case e.Target || e.Own && e.Op == recantpb.Op_OP_REVERT:
			detached, moment = detached || e.Overwrite, e.Commit-1
			continue
		default:
			v = g.goodAfter(l, e, d)
		}
		v.detached = v.detached || detached
		return v
	}
}

// strayed returns the last value that a stray has written within a span of moments.
func (l *line) strayed(from, through uint64, d *delay) (value, bool) {
	for n := sort.Search(len(l.strays), func(i int) bool { return l.strays[i].commit > through }); n > 0 && l.strays[n-1].commit >= from; n-- {
		s := l.strays[n-1]
		if !s.done {
			d.waitFor(s)
			return value{}, true
		} else if v, wrote := s.valueOf(l); wrote {
			return v, true
		}
	}
	return value{}, false
}

// goodAfter returns the value after a change that is neither a target nor this rollback's revert.
func (g *graph) goodAfter(l *line, e *pb.Entry, d *delay) value {
	switch {
	case e.Op == recantpb.Op_OP_REVERT: // it goes back to just before the first change that it undid
		first := l.changes[l.after(e.Restores)]
		if _, found := l.strayed(first.Commit, e.Commit, d); found {
			return value{unknown: otherRollback, swayed: true}
		} else if e.Restores < l.base.Version {
			return stored(e)
		}
		return g.good(l, first.Commit-1, d)
	case settles(e):
		before := g.good(l, e.Commit-1, d)
		if !before.swayed || before.unknown == nil && bytes.Equal(before.json, e.Value) {
			return stored(e)
		} else if e.Run == "" { // a person settled it, who could not know
			return value{unknown: otherRollback, swayed: true}
		}
		return before
	}
	s := g.steps[idOf(l, e)]
	if s == nil {
		return stored(e)
	} else if !s.done {
		d.waitFor(s)
	}
	v, wrote := s.valueOf(l)
	if !wrote {
		v.unknown = cmp.Or(s.failure, otherRollback)
	}
	return v
}

func settles(e *pb.Entry) bool { return e.Own && e.Op == recantpb.Op_OP_RESOLVE && !e.Tainted }

// work goes on until the batch has finished, functions must be called, or time is up.
func (g *graph) work(ctx context.Context, job *budget.Job, until time.Time) ([]*recantpb.ReplayCall, error) {
	for {
		slices.SortFunc(g.ready, func(a, b *step) int { return cmp.Compare(a.commit, b.commit) })
		for ; len(g.ready) > 0; g.ready = g.ready[1:] {
			if err := job.Step(ctx); err != nil || time.Now().After(until) {
				return nil, err
			}
			g.evaluate(g.ready[0])
		}
		job.Pause()
		var err error
		switch {
		case g.lacking():
			err = g.load(ctx)
			g.ready, g.stalled = append(g.ready, g.stalled...), nil
		case len(g.calls) > 0:
			return g.nextCalls(), nil
		default:
			if err = g.findReaders(ctx); g.outdated {
				g.restart()
			} else {
				g.finished = true
			}
		}
		if err != nil || g.finished || time.Now().After(until) {
			return nil, err
		}
	}
}

// restart has every step evaluated again. Those whose inputs stay the same need no new call.
func (g *graph) restart() {
	g.ready, g.outdated = g.ready[:0], false
	for _, s := range g.order {
		s.done, s.outputs, g.ready = false, nil, append(g.ready, s)
	}
}
