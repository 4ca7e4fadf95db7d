// Package rule judges a change by an expression in CEL.
//
// cel-go parses it, and this package evaluates it, for three reasons that journal/guards.md measures. Numbers are exact
// fractions, where CEL's would round. A record is never decoded: a rule reads its JSON only up to the fields that it names.
// And all work is counted against a budget, in the same way on every node, so a rule cannot stall a leader.
package rule

import (
	"bytes"
	"errors"
	"unsafe"
)

// Change is what a rule sees.
type Change struct {
	// Before and After are compact JSON, or nil if the record is absent.
	Before, After   []byte
	Key, Actor, Run string
	Conditional     bool
	// Resolve says that the change settles a conflict.
	Resolve bool
}

// run stands in for a resolve's, if that has none. One by set cannot be given a run, and its rollback names it as well as one would.
func (c *Change) run() string {
	if c.Resolve && c.Run == "" {
		return "resolve"
	}
	return c.Run
}

// Rule is compiled. Any number of goroutines may use one.
type Rule struct {
	// NewForms says that release 0.5.0 cannot compile it.
	NewForms bool

	eval evalFunc
	// slots is how many loops are ever open at once.
	slots int
	// invariants is how many parts of their bodies are the same for every item.
	invariants int
}

// Cost is work, in units of about a nanosecond.
type Cost = int

// Budget is what one rule may spend on one write or transaction, beside each change's allowance.
const Budget Cost = 20_000_000

// allowance is enough for one pass over the larger of a change's values, with a few operations on each item.
func (c *Change) allowance() Cost {
	const least, perByte, perItem = 100_000, 64, 400
	pass := func(value []byte) Cost { return len(value)*perByte + bytes.Count(value, []byte(","))*perItem }
	return least + max(pass(c.Before), pass(c.After))
}

const (
	stepCost     Cost = 40
	byteCost     Cost = 1
	slowByteCost Cost = 8
	wordCost     Cost = 400
)

// ErrFalse is why a rule that could be evaluated does not hold.
var ErrFalse = errors.New("its rule is false")

// Evaluator is one goroutine's scratch space.
type Evaluator struct {
	change *Change
	left   Cost
	// allowed is zero until left has run out, and is then what was added to it.
	allowed Cost
	// slots have the variables of the open loops.
	slots      []value
	invariants []invariant
	recent     recentMembers
	threads    threads
}

type invariant struct {
	value
	known bool
}

type evalFunc func(*Evaluator) value

// Check returns nil if a rule holds of a change, and takes its cost off left, which must not be negative before. No error tells anything of a value.
func (e *Evaluator) Check(r *Rule, c *Change, left *Cost) error {
	if len(e.slots) < r.slots {
		e.slots = make([]value, r.slots)
	}
	if len(e.invariants) < r.invariants {
		e.invariants = make([]invariant, r.invariants)
	}
	e.change, e.left, e.allowed = c, *left, 0
	result := r.eval(e)
	if e.change, *left = nil, e.left-e.allowed; e.left < 0 {
		result = errTooCostly
	}
	clear(e.slots)
	clear(e.invariants)
	e.recent.forget()
	switch {
	case result.truth:
		return nil
	case result.kind == boolean:
		return ErrFalse
	case result.kind != failed:
		result = failure("it gives " + result.kind.String() + ", and not true or false")
	}
	return errors.New("its rule fails: " + string(result.bytes))
}

// spend reports whether the budget lasts. Once it does not, any result will do, and should come soon.
func (e *Evaluator) spend(cost Cost) bool {
	if e.left -= cost; e.left < 0 && e.allowed == 0 && e.change != nil {
		e.allowed = e.change.allowance()
		e.left += e.allowed
	}
	return e.left >= 0
}

// spendOn pays for arithmetic, which is slow if a number is not small, or may cease to be.
func (e *Evaluator) spendOn(a, b number) {
	if words := a.words() + b.words(); words > 0 {
		e.spend(words * (wordCost + 4*words))
	} else if (max(a.num, -a.num)|a.den|max(b.num, -b.num)|b.den)>>31 != 0 {
		e.spend(2 * wordCost)
	}
}

// The two views are only read, and only during one Check.
func bytesOf(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
