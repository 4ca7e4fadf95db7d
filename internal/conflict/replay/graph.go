package replay

import (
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

// A batch holds mostBytes: its history, and what its functions are shown and save. Once decoded, each change takes
// about changeBytes beside its own, and each read or row rowBytes.
const (
	mostBytes, changeBytes, rowBytes = 256 << 20, 512, 128
	mostChanges                      = mostBytes / changeBytes
)

// obstacle is why a value is not known, or a set is left open. It names no key outside the caller's prefixes.
type obstacle struct{ code, why string }

func obstaclef(code, format string, args ...any) *obstacle {
	return &obstacle{code, fmt.Sprintf(format, args...)}
}

var (
	outside       = &obstacle{"forbidden", "it depends on, or bears on, a record outside the token's prefixes"}
	tooMuch       = &obstacle{"too_large", "it needs more than a replay can hold, which is 256 MiB of history and saves, or 24 MiB of one record or one scan"}
	otherRollback = &obstacle{"other_rollback", "it depends on work that an undo or a resolve has taken back or decided on"}
)

// graph is one batch: some conflicts, and all that they depend on. Moments and versions are plain numbers here.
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
	// edition is that of the doubts when the steps began.
	edition int
	// hasRecent says that it has all the work since the survey.
	askedRecent, hasRecent bool

	// A step is done, or else is in ready, stalled (for a load), calls, called, or another step's waiters.
	ready, stalled, calls, called []*step
	callBytes                     int
	finished, overflowed          bool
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
	at      []tenancy
	onset   uint64
	// overruled is the last version by which another rollback has decided on the key, or zero.
	overruled uint64
	membership
}

// tenancy is a version, and some moments through all of which its key had it.
type tenancy struct {
	*pb.Entry
	from, through uint64
}

// value is what a key holds at some moment without the targets.
type value struct {
	json    []byte
	unknown *obstacle
	// source is the last good version that it comes from, and by the last of any steps that lie between.
	source uint64
	by     *step
	// detached says that no chain of reads leads from the version that was really there to the source.
	detached bool
}

func stored(e *pb.Entry) value { return value{json: e.Value, source: e.Version} }

func newGraph(x *session, scope *rollbackpb.Scope, seeds []string) *graph {
	g := &graph{session: x, scope: scope, seeds: seeds, keys: make(map[string]*line, len(seeds)), steps: map[stepID]*step{}, wants: newWants()}
	g.edition = x.doubts.edition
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

// entry returns the key's version after so many of its changes.
func (l *line) entry(n int) *pb.Entry {
	if n == 0 {
		return l.base
	}
	return l.changes[n-1]
}

// actual returns the version that the key really had at a moment, if that has been loaded.
func (l *line) actual(moment uint64) *pb.Entry {
	if l.covers(moment) {
		return l.entry(l.upTo(moment))
	} else if n := sort.Search(len(l.at), func(i int) bool { return l.at[i].through >= moment }); n < len(l.at) && l.at[n].from <= moment {
		return l.at[n].Entry
	}
	return nil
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
	switch why := cmp.Or(l.obstacle, g.doubts.keys[l.key].at(moment)); {
	case why != nil:
		return value{unknown: why}
	case l.covers(moment):
	case l.asked && l.actual(moment) != nil:
		return stored(l.actual(moment))
	default:
		g.askAt(l, moment)
		d.load = true
		return value{}
	}
	detached := false
	for n := l.upTo(moment); ; {
		var v value
		switch e := l.entry(n); {
		case !e.Tainted && !e.Target: // no step may contradict it
			v = stored(e)
		case e.Version <= l.overruled || e.Op == recantpb.Op_OP_RESOLVE || e.Target && e.Op == recantpb.Op_OP_REVERT:
			v = value{unknown: otherRollback}
		case e.Target || e.Own:
			detached, n = detached || e.Overwrite, n-1
			continue
		case e.Op == recantpb.Op_OP_REVERT: // it has undone this rollback's resolves
			n = l.after(e.Restores)
			continue
		default:
			if g.steps[idOf(l, e)] == nil {
				g.addSteps(l, true)
			}
			s := g.steps[idOf(l, e)]
			if !s.done {
				d.waitFor(s)
			}
			v = s.valueOf(l)
		}
		v.detached = v.detached || detached
		return v
	}
}

// lastOverruled returns the last of the changes that is another rollback's revert or resolve. One that only undoes this one's resolves does not count.
func (l *line) lastOverruled() (version uint64) {
	built := l.base.Version // the last change that is neither such a resolve nor such an undo
	for _, e := range l.changes {
		switch {
		case e.Own && e.Op == recantpb.Op_OP_RESOLVE, !e.Own && e.Op == recantpb.Op_OP_REVERT && e.Restores >= built:
			continue
		case !e.Own && !e.Target && e.Op >= recantpb.Op_OP_REVERT:
			version = e.Version
		}
		built = e.Version
	}
	return version
}

// work goes on until the batch has finished, functions must be called, or time is up.
func (g *graph) work(ctx context.Context, job *budget.Job, until time.Time) ([]*recantpb.ReplayCall, error) {
	for {
		slices.SortFunc(g.ready, func(a, b *step) int { return cmp.Compare(a.commit, b.commit) })
		for ; len(g.ready) > 0 && !g.hasPageOfCalls(); g.ready = g.ready[1:] {
			if err := job.Step(ctx); err != nil || time.Now().After(until) {
				return nil, err
			}
			g.evaluate(g.ready[0])
		}
		job.Pause()
		var err error
		switch {
		case g.lacking() && !g.hasPageOfCalls():
			if err = g.load(ctx); err == nil {
				g.ready, g.stalled = append(g.ready, g.stalled...), nil
			}
		case len(g.calls) > 0:
			return g.nextCalls(), nil
		default:
			g.finished = true
		}
		if err != nil || g.finished || time.Now().After(until) {
			return nil, err
		}
	}
}

// heedDoubts has every step evaluated again. Those whose inputs stay the same need no new call.
func (g *graph) heedDoubts() {
	g.ready, g.finished, g.edition = slices.Clone(g.order), false, g.doubts.edition
	for _, s := range g.order {
		g.bytes -= s.bytes
		s.done, s.result = false, result{}
	}
}
