// Package book has the list of guards, as its record stores it and ready for use. It decides, and knows nothing of a cluster,
// so a leader, a trial and an import's rehearsal all judge alike.
package book

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/rule"
	"github.com/harbor-mutual/recant/recantpb"
)

// The modes.
const (
	Warn    = recantpb.GuardMode_GUARD_MODE_WARN
	Refuse  = recantpb.GuardMode_GUARD_MODE_REFUSE
	Suspend = recantpb.GuardMode_GUARD_MODE_SUSPEND
)

// Guard is one that has been compiled.
type Guard struct {
	*recantpb.Guard
	rule *rule.Rule
	// broken is why its rule does not compile. Every change then breaches it.
	broken error
}

// Compile returns a guard and, if its rule is not sound, why.
func Compile(stated *recantpb.Guard) (*Guard, error) {
	g := &Guard{Guard: stated}
	if stated.Rule != "" {
		g.rule, g.broken = rule.Compile(stated.Rule)
	}
	return g, g.broken
}

// Binds reports whether a guard judges an author's change to a key.
func (g *Guard) Binds(key, actor, via string) bool {
	return strings.HasPrefix(key, *g.Prefix) && (g.Actors == nil || slices.Contains(g.Actors.Names, actor) || slices.Contains(g.Actors.Names, via))
}

// Answerable returns whose limits a change that the guard binds counts toward, and whose breach it is. That is its actor, unless the guard names only its delegate.
func (g *Guard) Answerable(actor, via string) string {
	if g.Actors == nil || slices.Contains(g.Actors.Names, actor) {
		return actor
	}
	return via
}

// Check returns why a change breaks the rule, or nil. It takes the cost off left.
func (g *Guard) Check(e *rule.Evaluator, c *rule.Change, left *rule.Cost) error {
	if g.rule == nil {
		return g.broken
	}
	return e.Check(g.rule, c, left)
}

// Breach describes one. It shares no memory with the change.
func (g *Guard) Breach(key, actor, run string, why error) *recantpb.GuardBreach {
	return &recantpb.GuardBreach{Key: strings.Clone(key), Actor: strings.Clone(actor), Run: strings.Clone(run), Why: why.Error(), Mode: g.Mode}
}

// Refusal is the error for a breach.
func (g *Guard) Refusal(b *recantpb.GuardBreach) *recantpb.Error {
	refusal := recantpb.Errorf(recantpb.Code_CODE_GUARD_VIOLATED, "the guard %q refuses the change to %.100q, as %s", g.Name, b.Key, b.Why)
	if refusal.Guard, refusal.Breach = g.Name, b; b.Mode == Suspend {
		refusal.Message += fmt.Sprintf("; it has suspended %q", b.Actor)
	}
	return refusal
}

// Book is some guards, in the order of their names.
type Book []*Guard

// Of compiles a list.
func Of(list []*recantpb.Guard) Book {
	b := make(Book, len(list))
	for i, stated := range list {
		b[i], _ = Compile(stated) // it keeps the error
	}
	return b
}

// Cache has the last list that was compiled, as all of a node's groups want the same one.
type Cache struct {
	mu    sync.Mutex
	value []byte
	book  Book
}

// Open returns the book for a record's value.
func (c *Cache) Open(value []byte) (Book, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !bytes.Equal(value, c.value) {
		list, err := Parse(value)
		if err != nil {
			return nil, err
		}
		c.value, c.book = bytes.Clone(value), Of(list)
	}
	return c.book, nil
}

// Record is the system record.
type Record struct {
	Guards []stored `json:"guards"`
}

type stored struct {
	Name    string        `json:"name"`
	Prefix  string        `json:"prefix"`
	Rule    string        `json:"rule,omitzero"`
	Actors  []string      `json:"actors,omitzero"`
	PerRun  *uint64       `json:"max_changes_per_run,omitzero"`
	PerHour *uint64       `json:"max_changes_per_hour,omitzero"`
	Mode    string        `json:"mode"`
	Since   hlc.Timestamp `json:"since"`
}

var modeNames = [...]string{Warn: "warn", Refuse: "refuse", Suspend: "suspend"}

// ModeName returns a mode as every interface spells it.
func ModeName(mode recantpb.GuardMode) string { return modeNames[cmp.Or(mode, Refuse)] }

// RecordOf returns the record of a list.
func RecordOf(list []*recantpb.Guard) (r Record) {
	for _, g := range list {
		r.Guards = append(r.Guards, stored{
			g.Name, g.GetPrefix(), g.Rule, g.Actors.GetNames(), g.MaxChangesPerRun, g.MaxChangesPerHour, ModeName(g.Mode), hlc.Timestamp(g.Since),
		})
	}
	return r
}

// Parse returns the list in a record's value, which may be absent.
func Parse(value []byte) (list []*recantpb.Guard, _ error) {
	var r Record
	if len(value) > 0 {
		if err := json.Unmarshal(value, &r, json.RejectUnknownMembers(true)); err != nil {
			return nil, err
		}
	}
	for _, s := range r.Guards {
		mode := slices.Index(modeNames[:], s.Mode)
		if mode < 1 {
			return nil, fmt.Errorf("the guard %q has the unknown mode %q", s.Name, s.Mode)
		}
		g := &recantpb.Guard{
			Name: s.Name, Prefix: &s.Prefix, Rule: s.Rule, MaxChangesPerRun: s.PerRun, MaxChangesPerHour: s.PerHour, Mode: recantpb.GuardMode(mode), Since: uint64(s.Since),
		}
		if s.Actors != nil {
			g.Actors = &recantpb.ActorList{Names: s.Actors}
		}
		list = append(list, g)
	}
	return list, nil
}
