package check

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	keyTimeout = time.Minute
	never      = math.MaxInt64
)

// register is the state of one key.
type register struct {
	version uint64
	present bool
}

// step is one operation on a key. It reports whether it can happen in a state, and the state after.
type step struct {
	apply    func(register) (bool, register)
	describe func() string
}

// linearizableKeys: the reads, writes, failed conditions, reverts and resolves of each key have one order
// that agrees with real time. A write in doubt is taken to have happened if the ledger has it, at
// any time after it was sent; if it is left out wrongly, whoever saw it fails the check.
func (c *checker) linearizableKeys() {
	ops := map[string][]porcupine.Operation{}
	add := func(key string, begin, end int64, s step) {
		ops[key] = append(ops[key], porcupine.Operation{Call: begin, Return: end, Input: s})
	}
	for _, w := range c.Writes {
		c.addWrite(w, add)
	}
	for _, u := range c.undos {
		for _, e := range c.byRollback[u.id] {
			add(e.Key, u.Released.Seq, u.endSeq, step{
				func(r register) (bool, register) { return r.version == e.Prev, register{e.Version, len(e.Value) > 0} },
				func() string { return fmt.Sprintf("the revert %v of rollback %s", version(e.Version), u.id) },
			})
		}
	}
	for _, u := range c.undos {
		for _, r := range u.resolves() {
			add(r.Key, r.begin, r.end, step{
				func(reg register) (bool, register) {
					return reg.version == r.Prev, register{r.Version, len(r.Value) > 0}
				},
				func() string { return fmt.Sprintf("the resolve %s as %v", r.Reason, version(r.Version)) },
			})
		}
	}
	for _, g := range c.Gets {
		if g.AsOf != 0 {
			continue
		}
		for _, row := range g.Rows {
			right := row == c.record(row.Key, row.Version)
			add(row.Key, g.Begin.Seq, g.End.Seq, step{
				func(r register) (bool, register) { return right && r.version == row.Version, r },
				func() string {
					return fmt.Sprintf("a read of %v (%v; its contents are right: %t)", version(row.Version), g.Call, right)
				},
			})
		}
	}

	model := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) { return input.(step).apply(state.(register)) },
	}
	for _, key := range slices.Sorted(maps.Keys(ops)) {
		switch result := porcupine.CheckOperationsTimeout(model, ops[key], keyTimeout); {
		case c.holds(result == porcupine.Ok):
		case result == porcupine.Unknown:
			c.failf("%s: the search of %d operations timed out", key, len(ops[key]))
		case c.result.Violations >= maxExamples:
			c.failf("%s", key)
		default:
			c.failf("%s: no order fits %s", key, firstMisfit(model, ops[key]))
		}
	}
}

// firstMisfit describes the first operation to end of those that the longest legal order leaves out.
func firstMisfit(model porcupine.Model, ops []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(model, ops, keyTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	placed, state := map[int]bool{}, register{}
	for _, i := range longest {
		placed[i] = true
		_, state = ops[i].Input.(step).apply(state)
	}
	first := -1
	for i, op := range ops {
		if !placed[i] && (first < 0 || op.Return < ops[first].Return) {
			first = i
		}
	}
	return fmt.Sprintf("%s, with the key at %v", ops[first].Input.(step).describe(), version(state.version))
}

func (c *checker) addWrite(w *history.Write, add func(key string, begin, end int64, s step)) {
	req := w.Request
	meets := func(r register) bool { return len(refusals(req, r)) == 0 }
	refusedWith := func(r register, code pb.Code) bool {
		codes := refusals(req, r)
		// A transaction calls a missing record a mismatch.
		return slices.Contains(codes, code) || w.Txn != nil && code == pb.Code_CODE_VERSION_MISMATCH && slices.Contains(codes, pb.Code_CODE_NOT_FOUND)
	}
	if u := w.Update; u != nil {
		meets = func(r register) bool { return bytes.Equal(c.value(req.Key, r.version), u.Given) }
		// One that was outrun until it gave up says nothing of the key.
		refusedWith = func(r register, _ pb.Code) bool { return !u.Declined || meets(r) }
	}
	var made uint64
	end := int64(never)
	if a, ok := firstAck(w); ok {
		made, end = a.Version, a.End.Seq
	} else if entries := c.byReason[req.Reason]; len(entries) > 0 {
		made = entries[0].Version
	}
	if i := slices.IndexFunc(w.Attempts, history.Attempt.MayHaveApplied); i >= 0 && made != 0 {
		e, call := c.find(req.Key, made), w.Attempts[i].Call
		add(req.Key, call.Begin.Seq, end, step{
			func(r register) (bool, register) {
				// Holding the write to its recorded place keeps the search nearly linear.
				inPlace := e == nil || e.Prev == r.version
				return inPlace && made > r.version && meets(r), register{made, req.Op != pb.Op_OP_DELETE}
			},
			func() string { return fmt.Sprintf("the write %s as %v (%v)", req.Reason, version(made), call) },
		})
	}
	begin := int64(never)
	for _, a := range w.Attempts {
		refused := history.FailedCondition(a.Err.GetCode())
		if refused || a.MayHaveApplied() {
			begin = min(begin, a.Begin.Seq) // a repeat gets the refusal of the first attempt that was judged
		}
		if !refused {
			continue
		}
		if w.Txn != nil && a.Err.Key != req.Key {
			if w == w.Txn.Writes[0] {
				addFailedCheck(w.Txn, a, begin, add)
			}
			continue
		}
		add(req.Key, begin, a.End.Seq, step{
			func(r register) (bool, register) {
				// Once the write has been applied, a repeat must get that result instead.
				return refusedWith(r, a.Err.Code) && (made == 0 || r.version < made), r
			},
			func() string { return fmt.Sprintf("the refusal of %s (%v: %v)", req.Reason, a.Call, a.Err) },
		})
	}
}

// addFailedCheck is for a transaction's refusal, which must name a key that it writes, or one whose check failed.
func addFailedCheck(t *history.Transaction, a history.Attempt, begin int64, add func(key string, begin, end int64, s step)) {
	if slices.ContainsFunc(t.Writes, func(w *history.Write) bool { return w.Request.Key == a.Err.Key }) {
		return
	}
	add(a.Err.Key, begin, a.End.Seq, step{
		func(r register) (bool, register) {
			return slices.ContainsFunc(t.Checks, func(check *pb.Ref) bool { return check.Key == a.Err.Key && !passes(check, r) }), r
		},
		func() string { return fmt.Sprintf("the refusal of the checks %v (%v: %v)", t.Checks, a.Call, a.Err) },
	})
}

// refusals returns the codes with which a write may be refused in a state. With none, it must be applied.
func refusals(w *pb.Write, r register) (codes []pb.Code) {
	if w.IfVersion != 0 && w.IfVersion != r.version {
		codes = append(codes, pb.Code_CODE_VERSION_MISMATCH)
	}
	if w.Op == pb.Op_OP_PUT && w.IfVersion == 0 && !w.Overwrite && r.present {
		codes = append(codes, pb.Code_CODE_EXISTS)
	}
	if w.Op != pb.Op_OP_PUT && !r.present {
		codes = append(codes, pb.Code_CODE_NOT_FOUND)
	}
	return codes
}
