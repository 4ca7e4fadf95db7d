package replay

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/recantpb"
)

// One load asks for so many at most.
const asksAtOnce, membersAtOnce, rangesAtOnce, listsAtOnce = 20_000, 20_000, 1000, 16

// wants is what the steps have found missing. It is loaded together.
type wants struct {
	asking []*line
	// unmet are steps that lack some of their keys.
	unmet []*step
	// ranges has the traced keys of each range.
	ranges    map[change.Scan]*keyRange
	newRanges []*keyRange
	newLists  []*rows
	// indexes has all that there have been since indexesFrom.
	indexes                    []indexed
	indexesFrom, indexesWanted uint64
}

type keyRange struct {
	change.Scan
	loaded   bool
	lines    []*line
	obstacle *obstacle
}

func newWants() wants {
	return wants{ranges: map[change.Scan]*keyRange{}, indexesFrom: uint64(hlc.Max), indexesWanted: uint64(hlc.Max)}
}

func (w *wants) lacking() bool {
	return len(w.asking)+len(w.unmet)+len(w.newRanges)+len(w.newLists) > 0 || w.indexesWanted < w.indexesFrom
}

func (g *graph) askOf(l *line) *pb.Ask {
	if l.ask == nil {
		l.ask, g.asking = &pb.Ask{Key: l.key}, append(g.asking, l)
	}
	return l.ask
}

func (g *graph) askAt(l *line, moment uint64) {
	if ask := g.askOf(l); len(ask.Moments) == 0 || ask.Moments[len(ask.Moments)-1] != moment {
		ask.Moments = append(ask.Moments, moment)
	}
}

// reach has a key's changes loaded from a moment on, and reports whether there is nothing to wait for.
func (g *graph) reach(l *line, moment uint64) bool {
	if l.covers(moment) || l.obstacle != nil {
		return true
	}
	ask := g.askOf(l)
	ask.Changes, ask.From = true, min(cmp.Or(ask.From, moment), moment)
	return false
}

// linesIn returns the keys in a scan's range whose good values may not be the stored ones. For a lookup, any with its prefix may belong in it.
func (g *graph) linesIn(scan change.Scan, d *delay) ([]*line, *obstacle) {
	if !recantpb.Within(g.by.Prefixes, scan.Prefix) {
		return nil, outside
	}
	whole := change.Scan{Prefix: scan.Prefix}
	if !scan.IsLookup() {
		whole.After, whole.Through = scan.After, scan.Through
	}
	r := g.ranges[whole]
	if r == nil {
		r = &keyRange{Scan: whole}
		g.ranges[whole], g.newRanges = r, append(g.newRanges, r)
	}
	d.load = d.load || !r.loaded
	return r.lines, r.obstacle
}

// load may be repeated after an error.
func (g *graph) load(ctx context.Context) error {
	for _, part := range []func(context.Context) error{g.loadMembers, g.loadRanges, g.loadLists, g.loadLines, g.loadIndexes} {
		if err := part(ctx); err != nil {
			return err
		}
	}
	return nil
}

// isFull stays true once it has been, so that the batch knows why it failed.
func (g *graph) isFull() bool {
	g.overflowed = g.overflowed || g.bytes+g.memos.bytes > mostBytes
	return g.overflowed
}

func (g *graph) loadMembers(ctx context.Context) error {
	var ids []change.TxnID
	var asked []*step
	n := 0
	for room := membersAtOnce; room > 0 && n < len(g.unmet); n++ {
		if s := g.unmet[n]; len(s.keys) < s.members {
			ids, asked, room = append(ids, change.TxnID{Commit: hlc.Timestamp(s.commit), Shard: s.shard}), append(asked, s), room-s.members
		}
	}
	if len(ids) > 0 {
		members, err := g.deps.Lookup.MembersOf(ctx, ids)
		if err != nil {
			return err
		}
		for _, s := range asked {
			s.keys = nil
		}
		for _, m := range members {
			id := lookup.TxnOf(m)
			s, l := g.steps[stepID{commit: uint64(id.Commit), shard: id.Shard}], g.line(m.Key)
			s.keys = append(s.keys, l)
			g.reach(l, s.commit-1)
		}
	}
	for _, s := range g.unmet[:n] {
		s.met, s.torn = true, len(s.keys) != s.members
	}
	g.unmet = g.unmet[n:]
	return nil
}

func (g *graph) loadRanges(ctx context.Context) error {
	some := g.newRanges[:min(len(g.newRanges), rangesAtOnce)]
	if len(some) == 0 {
		return nil
	}
	req := &pb.TracedRequest{Scope: g.scope}
	for _, r := range some {
		req.Ranges = append(req.Ranges, r.Proto())
	}
	resps, err := g.traced.CallEvery(ctx, req)
	if err != nil {
		return err
	}
	for _, resp := range resps {
		some = some[:min(len(some), len(resp.Ranges))]
	}
	for i, r := range some {
		for _, resp := range resps {
			if resp.Ranges[i].TooLarge || g.isFull() {
				r.obstacle = tooMuch
			}
		}
		for _, resp := range resps {
			for _, key := range resp.Ranges[i].Keys {
				if r.obstacle == nil {
					r.lines, g.bytes = append(r.lines, g.line(key)), g.bytes+8
				}
			}
		}
		r.loaded = true
	}
	g.newRanges = g.newRanges[len(some):]
	return nil
}

func (g *graph) loadLists(ctx context.Context) error {
	some := g.newLists[:min(len(g.newLists), listsAtOnce)]
	var room atomic.Int64
	if !g.isFull() {
		room.Store(int64(mostBytes - g.bytes - g.memos.bytes))
	}
	work, ctx := errgroup.WithContext(ctx)
	for _, list := range some {
		work.Go(func() error { return list.load(ctx, g.session, &room) })
	}
	if err := work.Wait(); err != nil {
		return err
	}
	for _, list := range some {
		if list.loaded = true; !list.step.done {
			g.bytes += list.bytes
		}
	}
	g.newLists, g.overflowed = slices.Delete(g.newLists, 0, len(some)), g.overflowed || room.Load() < 0
	return nil
}

func (g *graph) loadLines(ctx context.Context) error {
	n := min(len(g.asking), asksAtOnce)
	some := g.asking[:n:n]
	if g.isFull() {
		for _, l := range some {
			l.ask, l.obstacle = nil, tooMuch
		}
		g.asking = g.asking[n:]
		return nil
	}
	slices.SortFunc(some, func(a, b *line) int { return strings.Compare(a.key, b.key) })
	var byGroup map[cluster.GroupID][]*line
	resps, err := route.Replan(func() (map[cluster.GroupID]*pb.LinesResponse, error) {
		layout, reqs := g.deps.Router.Placement(), map[cluster.GroupID]*pb.LinesRequest{}
		byGroup = map[cluster.GroupID][]*line{}
		for _, l := range some {
			id := layout.GroupOf(l.key)
			if reqs[id] == nil {
				reqs[id] = &pb.LinesRequest{Scope: g.scope}
			}
			slices.Sort(l.ask.Moments)
			l.ask.Moments = slices.Compact(l.ask.Moments)
			reqs[id].Asks, byGroup[id] = append(reqs[id].Asks, l.ask), append(byGroup[id], l)
		}
		return g.lines.CallAll(ctx, reqs)
	})
	if err != nil {
		return err
	}
	g.asking = g.asking[n:]
	for id, lines := range byGroup {
		answers := resps[id].GetLines()
		for i, answer := range answers {
			g.learn(lines[i], answer)
		}
		g.asking = append(g.asking, lines[len(answers):]...)
	}
	return nil
}

// learn takes in an answer, and makes steps of the changes that may be wrong.
func (g *graph) learn(l *line, answer *pb.Line) {
	if l.ask, l.asked = nil, true; answer.TooLarge {
		l.obstacle = tooMuch
	}
	g.bytes += changeBytes + len(l.key)
	for moment, e := range answer.At {
		g.bytes += l.noteVersion(moment, e)
	}
	if answer.Base == nil {
		return
	}
	l.base, l.changes, l.onset = answer.Base, answer.Changes, answer.Onset
	l.overruled, g.bytes = l.lastOverruled(), g.bytes+l.base.SizeVT()
	for _, e := range l.changes {
		g.bytes += e.SizeVT() + changeBytes + rowBytes*(len(e.Reads)+2*len(e.Scans))
	}
	g.addSteps(l, false)
}

// addSteps makes steps of a key's changes that may be wrong. Those that a replay has settled upset nothing, so they wait until one is needed.
func (g *graph) addSteps(l *line, replayedToo bool) {
	var replayed uint64 // the last of a replay's resolves that no other comes before
	for _, e := range l.changes {
		if e.Own && e.Op == recantpb.Op_OP_RESOLVE && e.Run == "" {
			break
		} else if e.Run != "" && !replayedToo {
			replayed = e.Version
		}
	}
	for _, e := range l.changes {
		if e.Tainted && !e.Target && e.Version > replayed || l.onset != 0 && e.Version >= l.onset {
			g.addStep(l, e)
		}
	}
}

// noteVersion holds each version once, and returns the bytes that it has added. One that a key had at a moment, it had ever since it was made.
func (l *line) noteVersion(moment uint64, e *pb.Entry) int {
	n, known := slices.BinarySearchFunc(l.at, e.Version, func(t tenancy, version uint64) int { return cmp.Compare(t.Version, version) })
	if known {
		l.at[n].from, l.at[n].through = min(l.at[n].from, moment), max(l.at[n].through, moment)
		return 0
	}
	l.at = slices.Insert(l.at, n, tenancy{e, min(e.Version, moment), moment})
	return e.SizeVT() + changeBytes
}
