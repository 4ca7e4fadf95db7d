// Package foresight judges a tool's writes by the cluster's guards before they are sent, as the leaders would.
package foresight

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

// Guards counts toward limits only the writes that it has passed. It is safe for concurrent use.
type Guards struct {
	book book.Book
	// subject holds the token, and acts for actor.
	subject, actor string
	began          hlc.Timestamp

	mu     sync.Mutex
	counts book.Counts
}

// AskGuards asks a node.
func AskGuards(ctx context.Context, c *client.Client) (*Guards, error) {
	caller, err := c.Service().Routes(ctx, &recantpb.RoutesRequest{})
	var list []*recantpb.Guard
	if caller.GetCallerSubject() != "" { // until an upgrade is finalized, some nodes have no such call
		list, err = c.Guards(ctx)
	}
	return &Guards{
		book: book.Of(list), subject: caller.GetCallerSubject(), actor: caller.GetCallerActor(), began: hlc.FromTime(time.Now()), counts: book.Counts{},
	}, err
}

func (g *Guards) actorOf(w *client.Write) string { return cmp.Or(w.Actor, g.actor, g.subject) }

// binding returns those that could refuse a write.
func (g *Guards) binding(w *client.Write) (binding []*book.Guard) {
	for _, guard := range g.book {
		if guard.Mode != book.Warn && guard.Binds(w.Key, g.actorOf(w), g.subject) {
			binding = append(binding, guard)
		}
	}
	return binding
}

// Bind reports whether any could refuse a write.
func (g *Guards) Bind(w *client.Write) bool { return g.binding(w) != nil }

// Judge returns a refusal of a write that suits its record's present value, or nil. The write's value must be compact.
// One with Resolves is only counted, since its rules need the last good value.
func (g *Guards) Judge(w *client.Write, present []byte) (err error) {
	if after := w.Value; w.Resolves == "" && g.Bind(w) {
		if w.Op == client.OpPatch {
			after, err = delta.Apply(nil, present, jsondoc.Patch(nil, present, w.Value))
		}
		if err = cmp.Or(err, g.checkRules(w, rule.Change{Before: present, After: after})); err != nil {
			return err
		}
	}
	return g.Count(w)
}

// CheckResolve returns a rule's refusal of a write that settles a conflict, or nil.
func (g *Guards) CheckResolve(w *client.Write, lastGood, after []byte) error {
	return g.checkRules(w, rule.Change{Before: lastGood, After: after, Resolve: true})
}

func (g *Guards) checkRules(w *client.Write, seen rule.Change) error {
	seen.Key, seen.Actor, seen.Run, seen.Conditional = w.Key, g.actorOf(w), w.Run, !w.Overwrite && !w.Unconditional
	for _, guard := range g.binding(w) {
		if why := guard.Check(new(rule.Evaluator), &seen, new(rule.Budget)); why != nil {
			return g.refusal(guard, w, why)
		}
	}
	return nil
}

// Count returns a limit's refusal of a write, or nil.
func (g *Guards) Count(w *client.Write) error {
	binding := g.binding(w)
	if binding == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, guard := range binding {
		if _, why := g.counts.Take(guard.Limits(nil, guard.Answerable(g.actorOf(w), g.subject), w.Run, g.began), 1); why != nil {
			return g.refusal(guard, w, why)
		}
	}
	return nil
}

func (g *Guards) refusal(guard *book.Guard, w *client.Write, why error) error {
	breach := guard.Breach(w.Key, g.actorOf(w), w.Run, why)
	breach.Mode = book.Refuse // what is not sent suspends nobody
	return guard.Refusal(breach)
}
