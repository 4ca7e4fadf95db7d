package replay

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

var (
	tooMany = &obstacle{"too_large", "it comes from more reads that were not made the first time than 1,000 versions and scans can cover, " +
		"or more of the records that are linked to it would change than one resolve can settle, which is " + footprint.UnitLimits()}
	tooBusy = &obstacle{"changed", "it or a linked record kept changing; have its writers save with if_clean, and replay again"}
)

// part is one transaction's worth of a set. Its rest are settled one by one, once it has been.
type part struct {
	*set
	together, rest []*line
}

// settle writes the sets of a batch that has finished, and reports them.
func (x *session) settle(ctx context.Context, job *budget.Job) error {
	g := x.batch
	x.batch = nil
	x.reportEarlier(g)
	var parts []part
	for _, s := range g.sets() {
		if err := job.Step(ctx); err != nil {
			return err
		}
		if s.obstacle == nil && !g.complete(&s.basis) {
			s.obstacle = tooMany
		}
		p := part{set: s, together: s.lines}
		if s.obstacle == nil && (x.tries > 0 || !p.fits()) { // a key that stays the same needs no place in the transaction, and may be the busy one
			needed := func(l *line) bool { return l.changed() || len(l.newLinks) > 0 }
			p.rest = slices.DeleteFunc(slices.Clone(s.lines), needed)
			if p.together = slices.DeleteFunc(slices.Clone(s.lines), func(l *line) bool { return !needed(l) }); !p.fits() {
				if g.widen(&s.basis); !p.fits() {
					s.obstacle = tooMany
				}
			}
		}
		if s.obstacle == nil {
			parts = append(parts, p)
		} else if s.obstacle != tooMuch || !g.mayShrink() {
			g.abandon(s, s.lines, s.obstacle)
		}
	}
	for len(parts) > 0 {
		job.Pause()
		var err error
		if parts, err = x.write(ctx, g, parts); err != nil {
			return err
		}
	}
	x.retryOverflow(g)
	job.Pause()
	return g.flag(ctx)
}

func (x *session) header(flags bool) []byte {
	text, _ := (&pb.Header{Rollback: x.rollback.ID, Run: x.at.Run, Author: system.AuthorOf(x.by), Reason: x.reason, Flags: flags}).MarshalVT() // no field can fail
	return text
}

// mayShrink reports whether a smaller batch might have had room.
func (g *graph) mayShrink() bool { return g.isFull() && len(g.seeds) > 1 }

// retryOverflow sees to the seeds for which the batch had no room.
func (x *session) retryOverflow(g *graph) {
	var lacking []*line
	for _, key := range g.seeds {
		if l := g.keys[key]; l.root().set != nil && l.root().set.obstacle == tooMuch && !x.wasReported(key) {
			lacking = append(lacking, l)
		}
	}
	if !g.mayShrink() {
		x.leave(lacking, tooMuch)
		x.batchKeys = min(2*x.batchKeys, x.deps.PageKeys)
		return
	}
	x.batchKeys, x.memos = max(len(g.seeds)/16, 1), map[stepID]*memo{}
	for _, l := range lacking {
		x.seeds = append(x.seeds, l.key)
	}
}

func (p part) fits() bool {
	size, reads := footprint.Size{Notes: len(p.together) * footprint.OfReads(p.sources, 1).Notes}, len(p.sources)+len(p.ranges)
	for _, scan := range p.ranges {
		size.Notes += len(p.together) * scan.Proto().SizeVT()
	}
	for _, l := range p.together {
		if size.Old, size.New = size.Old+len(l.head()), size.New+len(l.final.json); reads+len(l.newLinks) > recantpb.MaxReads {
			return false
		}
	}
	return len(p.together) <= recantpb.MaxUnitKeys && size.FitsUnit() && size.Notes <= recantpb.MaxTransactionBytes
}

// write commits some parts, and returns those of their rests that may follow.
func (x *session) write(ctx context.Context, g *graph, parts []part) (next []part, _ error) {
	header := x.header(false)
	var results []txn.Result
	if !x.dry {
		if x.swaysAfter == 0 && slices.ContainsFunc(parts, func(p part) bool { return p.swayed }) {
			after, err := x.deps.Lookup.ExpectSways(ctx, x.rollback.ID)
			if err != nil {
				return nil, err
			}
			x.swaysAfter = uint64(after)
		}
		results = x.settlements.CommitEach(ctx, true, func(yield func(*txn.Transaction) bool) {
			for _, p := range parts {
				if len(p.together) > 0 && !yield(p.transaction(header, max(g.scope.AsOf, x.swaysAfter))) {
					return
				}
			}
		})
	}
	for _, p := range parts {
		var refusal *recantpb.Error
		if len(p.together) > 0 && !x.dry {
			refusal, results = results[0].Err, results[1:]
		}
		all := slices.Concat(p.together, p.rest)
		switch code := refusal.GetCode(); {
		case refusal == nil:
			x.settled(p)
			for _, l := range p.rest {
				next = append(next, part{set: &set{basis: p.basis, witnesses: p.witnesses}, together: []*line{l}})
			}
		case code == recantpb.Code_CODE_GUARD_VIOLATED:
			g.abandon(p.set, all, &obstacle{"guard_violated", refusal.Message})
		case code == recantpb.Code_CODE_TOO_LARGE:
			g.abandon(p.set, all, tooMany)
		case code != recantpb.Code_CODE_VERSION_MISMATCH:
			return nil, refusal
		case x.tries+1 >= mostTries:
			g.abandon(p.set, all, tooBusy)
		default:
			x.tryAgain(all, p.set)
		}
	}
	return next, nil
}

// tryAgain is for some keys of a set. If its strays have been written, only its witnesses may lead to them.
func (x *session) tryAgain(lines []*line, of *set) {
	for _, l := range lines {
		x.again = append(x.again, l.key)
	}
	for _, witness := range of.witnesses {
		if of.replayed {
			x.again = append(x.again, witness.Key)
		}
	}
}

func (x *session) settled(p part) {
	for _, l := range p.together {
		if !x.dry || p.swayed || !x.wasReported(l.key) {
			x.report(outcomeOf(l.key, l.actual(uint64(hlc.Max)).Version, l.head(), l.final.json))
		}
		if x.dry && len(l.newLinks) > 0 {
			x.links[l.key] = append(x.links[l.key], l.newLinks...)
		}
	}
	if p.swayed && !x.dry && x.tries+1 < mostTries { // no condition has kept others from reading a swayed key meanwhile
		x.tryAgain(p.together, p.set)
	}
}

func (p part) transaction(header []byte, asOf uint64) *txn.Transaction {
	t := &txn.Transaction{Header: header, After: hlc.Timestamp(asOf), Reads: change.RefProtos(p.sources)}
	slices.SortFunc(p.together, func(a, b *line) int { return cmp.Compare(a.key, b.key) })
	for _, l := range p.together {
		r := &pb.Resolve{Replaces: l.actual(uint64(hlc.Max)).Version, Same: !l.changed(), Onset: l.onset, Sway: l.sway(p.witnesses)}
		if !r.Same {
			r.Value = l.final.json
		}
		for _, key := range l.newLinks {
			r.Reads = append(r.Reads, &recantpb.Ref{Key: key, Version: recantpb.NeverExisted})
		}
		for _, scan := range p.ranges {
			r.Scans = append(r.Scans, scan.Proto())
		}
		body, _ := r.MarshalVT() // no field can fail
		t.Members, t.Work = append(t.Members, &txn.Member{Key: l.key, Body: body}), t.Work+len(l.head())+len(r.Value)
	}
	return t
}
