package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxRollbacksInBatch bounds the traces that one call waits for.
const maxRollbacksInBatch = 16

// ruleFor opens a writer's call to a resolver, if it does nothing but settle conflicts.
func (c Caller) ruleFor(r rule, onlyResolves func() bool) rule {
	if c.claims != nil && !c.claims.Has(auth.Writer) && onlyResolves() {
		r.anyOf = resolvers
	}
	return r
}

func hasResolves(w *recantpb.Write) bool { return w.GetResolves() != "" }

// allResolve passes over an item with no op, which stands for one that could not be decoded, and is refused by itself.
func allResolve(writes []*recantpb.Write) bool {
	return slices.ContainsFunc(writes, hasResolves) && !slices.ContainsFunc(writes, func(w *recantpb.Write) bool { return w.GetOp() != 0 && w.Resolves == "" })
}

func allTransactionsResolve(all []*recantpb.TransactRequest) bool {
	return len(all) > 0 && !slices.ContainsFunc(all, func(t *recantpb.TransactRequest) bool {
		return len(t.Writes) == 0 || t.Resolves == "" && !slices.ContainsFunc(t.Writes, hasResolves)
	})
}

func (c Caller) checkResolves(w *recantpb.Write) error {
	switch {
	case w.Finding != nil:
		return recantpb.Invalidf("only nodes set a write's finding")
	case w.Resolves == "":
		return nil
	case !c.claims.Has(auth.Resolver):
		return recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "a write with resolves needs the resolver role")
	}
	conditional := w.IfVersion != 0 || w.IfPrevious || w.Op == recantpb.Op_OP_PUT
	return cmp.Or(
		about("resolves", checkRollbackID(w.Resolves)),
		require(conditional && !w.Overwrite && !w.Unconditional, "with resolves, give if_version, the version that you looked at, and no overwrite or unconditional"))
}

// mostWrites lets a repair be as large as a linked set.
func (s *Service) mostWrites(t *recantpb.TransactRequest) int {
	if len(t.Writes) > recantpb.MaxTransactionWrites && (t.Resolves != "" || slices.ContainsFunc(t.Writes, hasResolves)) && s.deps.Router.Layout().Has(format.LargeRepairs) {
		return recantpb.MaxUnitKeys
	}
	return recantpb.MaxTransactionWrites
}

// shareResolves gives all of a transaction's writes the rollback that it, or one of them, names.
func shareResolves(t *recantpb.TransactRequest) error {
	for _, w := range t.Writes {
		if t.Resolves = cmp.Or(t.Resolves, w.Resolves); w.Resolves != "" && w.Resolves != t.Resolves {
			return recantpb.Invalidf("a transaction can settle the conflicts of only one rollback")
		}
	}
	for _, w := range t.Writes {
		w.Resolves = t.Resolves
	}
	return nil
}

// resolving is a call's items that name a rollback in `resolves`.
type resolving []*resolvingOne

type resolvingOne struct {
	id     string
	places []int
	units  []*recantpb.TransactRequest
}

func (r resolving) with(place int, unit *recantpb.TransactRequest) resolving {
	id := unit.Writes[0].Resolves
	i := slices.IndexFunc(r[:min(len(r), maxRollbacksInBatch)], func(one *resolvingOne) bool { return one.id == id })
	if i < 0 {
		i, r = len(r), append(r, &resolvingOne{id: id})
	}
	r[i].places, r[i].units = append(r[i].places, place), append(r[i].units, unit)
	return r
}

// examine gives the items their findings, or refuses them.
func (s *Service) examine(ctx context.Context, c Caller, items resolving, b *batch) {
	for n, one := range items {
		err := checkCount("rollbacks in resolves", n+1, maxRollbacksInBatch)
		if err == nil {
			err = s.deps.Rollbacks.ExamineWrites(ctx, c.author(), one.id, one.units, c.claims.Has(auth.Writer))
		}
		for _, i := range one.places {
			b.refuseIf(i, err)
		}
	}
}

func (s *Service) examineWrites(ctx context.Context, c Caller, b *batch) {
	var items resolving
	for i, w := range b.writes {
		if hasResolves(w) {
			items = items.with(i, &recantpb.TransactRequest{Writes: []*recantpb.Write{w}})
		}
	}
	s.examine(ctx, c, items, b)
}

// examineTransactions takes out of all those that it refuses.
func (s *Service) examineTransactions(ctx context.Context, c Caller, all []*recantpb.TransactRequest, refusals *batch) {
	var items resolving
	for i, t := range all {
		if t.GetResolves() != "" && len(t.Writes) > 0 {
			items = items.with(i, t)
		}
	}
	s.examine(ctx, c, items, refusals)
	for i := range refusals.refused {
		all[i] = nil
	}
}
