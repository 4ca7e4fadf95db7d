package importer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/internal/guard/rule"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// guards judges a dry run's rows as the leaders would. Toward limits it counts only the file's own.
type guards struct {
	book book.Book
	// subject holds the token, and acts for actor.
	subject, actor string
	began          hlc.Timestamp

	mu     sync.Mutex
	counts book.Counts
}

func askGuards(ctx context.Context, c *client.Client) (*guards, error) {
	caller, err := c.Service().Routes(ctx, &recantpb.RoutesRequest{})
	var list []*recantpb.Guard
	if caller.GetCallerSubject() != "" { // until an upgrade is finalized, some nodes have no such call
		list, err = c.Guards(ctx)
	}
	return &guards{
		book: book.Of(list), subject: caller.GetCallerSubject(), actor: caller.GetCallerActor(), began: hlc.FromTime(time.Now()), counts: book.Counts{},
	}, err
}

// foresee returns a guard's refusal of a row that suits its record, or nil.
func (g *guards) foresee(row *Outcome) error {
	w := &row.Write
	actor := cmp.Or(w.Actor, g.actor, g.subject)
	seen := &rule.Change{Before: row.found.Value, After: w.Value, Key: w.Key, Actor: actor, Run: w.Run, Conditional: !w.Overwrite && !w.Unconditional}
	var binding []*book.Guard
	for _, guard := range g.book {
		if guard.Mode != book.Warn && guard.Binds(w.Key, actor, g.subject) {
			binding = append(binding, guard)
		}
	}
	if binding == nil {
		return nil
	}
	if w.Op == client.OpPatch {
		var err error
		if seen.After, err = delta.Apply(nil, seen.Before, jsondoc.Patch(nil, seen.Before, w.Value)); err != nil {
			return err
		}
	}
	for _, guard := range binding {
		// A resolve's old value is the last good one, which only its leader can find.
		if why := guard.Check(new(rule.Evaluator), seen, new(rule.Budget)); why != nil && w.Resolves == "" {
			return refusal(guard, seen, why)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, guard := range binding {
		if _, why := g.counts.Take(guard.Limits(nil, guard.Answerable(actor, g.subject), w.Run, g.began), 1); why != nil {
			return refusal(guard, seen, why)
		}
	}
	return nil
}

func refusal(guard *book.Guard, c *rule.Change, why error) *recantpb.Error {
	breach := guard.Breach(c.Key, c.Actor, c.Run, why)
	breach.Mode = book.Refuse // a dry run suspends nobody
	return guard.Refusal(breach)
}
