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
	asOf           uint64
}

// conclude is for a batch that has finished. It may have to be called again, or have the batch go on.
func (x *session) conclude(ctx context.Context, job *budget.Job) error {
	g := x.batch
	if g.noteDoubts(); g.hasRecent && !g.overflowed {
		x.surveyedTo = g.scope.AsOf
	}
	// The only batch of a survey need not be loaded twice.
	x.surveyed = x.surveyed || x.batches == 1 && x.listed && len(x.seeds) == 0 && !g.mayShrink()
	switch {
	case x.surveyed && !g.askedRecent && slices.ContainsFunc(g.order, g.outrunsSurvey):
		job.Pause()
		return g.addRecent(ctx)
	case g.doubtsLag():
		job.Pause()
		return g.spreadDoubts(ctx)
	case g.edition != x.doubts.edition:
		g.heedDoubts()
	case !x.surveyed:
		g.sets()
		x.retryOverflow(g)
	default:
		x.plan(ctx, job, g)
	}
	return nil
}

// plan makes parts of a batch's sets, and reports those that stay open.
func (x *session) plan(ctx context.Context, job *budget.Job, g *graph) {
	x.reportEarlier(g)
	for _, s := range g.sets() {
		_ = job.Step(ctx) // it cannot stop halfway
		if s.obstacle == nil && !g.complete(&s.basis) {
			s.obstacle = tooMany
		}
		p := part{set: s, together: s.lines, asOf: g.scope.AsOf}
		if s.obstacle == nil && (x.tries > 0 || !p.fits()) { // a key that stays the same needs no place in the transaction, and may be the busy one
			p.rest = slices.DeleteFunc(slices.Clone(s.lines), (*line).changed)
			if p.together = slices.DeleteFunc(slices.Clone(s.lines), func(l *line) bool { return !l.changed() }); !p.fits() {
				if g.widen(&s.basis); !p.fits() {
					s.obstacle = tooMany
				}
			}
		}
		if s.obstacle == nil {
			x.parts = append(x.parts, p)
		} else if s.obstacle != tooMuch || !g.mayShrink() {
			x.leave(s.lines, naming(s.obstacle, s.upsets))
		}
	}
	x.retryOverflow(g)
}

// mayShrink reports whether a smaller batch might have had room.
func (g *graph) mayShrink() bool { return g.overflowed && len(g.seeds) > 1 }

// retryOverflow ends a batch, and sees to the seeds for which it had no room.
func (x *session) retryOverflow(g *graph) {
	var lacking []*line
	for _, key := range g.seeds {
		if l := g.keys[key]; l.root().set != nil && l.root().set.obstacle == tooMuch && !x.wasReported(key) {
			lacking = append(lacking, l)
		}
	}
	if x.batch = nil; !g.mayShrink() {
		if x.surveyed {
			x.leave(lacking, tooMuch)
		}
		x.batchKeys = min(2*x.batchKeys, x.deps.PageKeys)
		return
	}
	x.batchKeys = max(len(g.seeds)/16, 1)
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
		size.Old, size.New = size.Old+len(l.head()), size.New+len(l.final.json)
	}
	return reads <= recantpb.MaxReads && len(p.together) <= recantpb.MaxUnitKeys && size.FitsUnit() && size.Notes <= recantpb.MaxTransactionBytes
}

// write commits the parts, and replaces them by their rests. One that fails for no reason of its own stays, so that a lasting error is repeated.
func (x *session) write(ctx context.Context) (err error) {
	var results []txn.Result
	if !x.dry {
		if _, since, err := x.deps.Indexes.DeclaredAt(ctx, 0); err != nil {
			return err
		} else if uint64(since) > x.parts[0].asOf { // a new index may give their values new places
			for _, p := range x.parts {
				x.tryAgain(p)
			}
			x.parts = nil
			return nil
		}
		header, _ := (&pb.Header{Rollback: x.rollback.ID, Run: x.at.Run, Author: system.AuthorOf(x.by), Reason: x.reason}).MarshalVT() // no field can fail
		results = x.settlements.CommitEach(ctx, true, func(yield func(*txn.Transaction) bool) {
			for _, p := range x.parts {
				if len(p.together) > 0 && !yield(p.transaction(header)) {
					return
				}
			}
		})
	}
	var next []part
	for _, p := range x.parts {
		var refusal *recantpb.Error
		if len(p.together) > 0 && !x.dry {
			refusal, results = results[0].Err, results[1:]
		}
		all := slices.Concat(p.together, p.rest)
		switch code := refusal.GetCode(); {
		case refusal == nil:
			x.reportSettled(p.together)
			for _, l := range p.rest {
				next = append(next, part{set: p.set, together: []*line{l}, asOf: p.asOf})
			}
		case code == recantpb.Code_CODE_GUARD_VIOLATED:
			x.leave(all, &obstacle{"guard_violated", refusal.Message})
		case code == recantpb.Code_CODE_TOO_LARGE:
			x.leave(all, tooMany)
		case code != recantpb.Code_CODE_VERSION_MISMATCH:
			next, err = append(next, p), refusal
		default:
			x.tryAgain(p)
		}
	}
	x.parts = next
	return err
}

func (x *session) tryAgain(p part) {
	all := slices.Concat(p.together, p.rest)
	if x.tries+1 >= mostTries {
		x.leave(all, tooBusy)
		return
	}
	for _, l := range all {
		x.again = append(x.again, l.key)
	}
}

func (p part) transaction(header []byte) *txn.Transaction {
	t := &txn.Transaction{Header: header, After: hlc.Timestamp(p.asOf), Reads: change.RefProtos(p.sources)}
	slices.SortFunc(p.together, func(a, b *line) int { return cmp.Compare(a.key, b.key) })
	for _, l := range p.together {
		r := &pb.Resolve{Replaces: l.actual(uint64(hlc.Max)).Version, Same: !l.changed(), Onset: l.onset}
		if !r.Same {
			r.Value = l.final.json
		}
		for _, scan := range p.ranges {
			r.Scans = append(r.Scans, scan.Proto())
		}
		body, _ := r.MarshalVT() // no field can fail
		t.Members, t.Work = append(t.Members, &txn.Member{Key: l.key, Body: body}), t.Work+len(l.head())+len(r.Value)
	}
	return t
}
