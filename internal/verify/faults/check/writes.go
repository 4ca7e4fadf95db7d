package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// durableWrites: every acknowledged write is in the ledger, at the version that it was given.
func (c *checker) durableWrites() {
	for _, a := range c.acks {
		req := a.write.Request
		if e := c.find(req.Key, a.Version); !c.holds(e != nil && e.write == a.write) {
			c.failf("%s of %s was acknowledged as %v (%v), and is lost", req.Reason, req.Key, version(a.Version), a.Call)
		}
	}
}

// refusedMeansNotApplied: a write is in the ledger only if some attempt was acknowledged or left in doubt.
func (c *checker) refusedMeansNotApplied() {
	for _, w := range c.Writes {
		if slices.ContainsFunc(w.Attempts, history.Attempt.MayHaveApplied) {
			continue
		}
		if made := c.byReason[w.Request.Reason]; !c.holds(len(made) == 0) {
			c.failf("%s of %s was refused (%v: %v), and applied as %v",
				w.Request.Reason, w.Request.Key, w.Attempts[0].Call, w.Attempts[0].Err, version(made[0].Version))
		}
	}
}

// atMostOnce: however often a write or a rollback is sent, it happens once, and a repeat gets the first result,
// even if that was a refusal.
func (c *checker) atMostOnce() {
	for _, w := range c.Writes {
		if made := c.byReason[w.Request.Reason]; !c.holds(len(made) <= 1) {
			c.failf("%s of %s, sent %d times (first %v), was applied as %v and as %v", w.Request.Reason, w.Request.Key,
				len(w.Attempts), w.Attempts[0].Call, version(made[0].Version), version(made[1].Version))
		}
		var first *history.Attempt
		for _, a := range w.Attempts {
			// A repeat is recognized before its condition or a suspension is looked at.
			answered := a.Err == nil || history.FailedCondition(a.Err.Code) || a.Err.Code == pb.Code_CODE_ACTOR_SUSPENDED || a.Err.Code == pb.Code_CODE_GUARD_VIOLATED ||
				a.Err.Code == pb.Code_CODE_INVALID && w.Request.Resolves != ""
			switch {
			case !answered:
			case first == nil:
				first = &a
			case !c.holds(a.Version == first.Version && a.Err.GetCode() == first.Err.GetCode()):
				c.failf("%s of %s got %v, %v, and its repeat (%v) got %v, %v",
					w.Request.Reason, w.Request.Key, version(first.Version), first.Err, a.Call, version(a.Version), a.Err)
			}
		}
		if made := c.byReason[w.Request.Reason]; first != nil && first.Err != nil && !c.holds(len(made) == 0) {
			c.failf("%s of %s was refused (%v: %v), and another attempt was applied as %v",
				w.Request.Reason, w.Request.Key, first.Call, first.Err, version(made[0].Version))
		}
	}
	for _, rb := range c.Rollbacks {
		ids := map[string]bool{}
		for _, s := range rb.Statuses {
			ids[s.Id] = true
		}
		for _, listed := range c.Listed {
			if listed.Reason == rb.Request.Reason {
				ids[listed.Id] = true
			}
		}
		if !c.holds(len(ids) <= 1) {
			c.failf("the request %s made the rollbacks %v", rb.Request.Reason, slices.Sorted(maps.Keys(ids)))
		}
	}
}

// faithfulRecords: each change in the ledger is one that was asked for, with its actor, reads and exact value.
func (c *checker) faithfulRecords() {
	for _, e := range c.entries {
		if e.Op == pb.Op_OP_REVERT || e.Op == pb.Op_OP_RESOLVE && e.write == nil {
			continue
		}
		if problem := c.compareWithRequest(e); !c.holds(problem == "") {
			c.failf("%s at %v (%s): %s", e.Key, version(e.Version), e.Reason, problem)
		}
	}
}

func (c *checker) compareWithRequest(e *entry) string {
	if e.write == nil {
		return "nobody sent it"
	}
	req := e.write.Request
	rightOp := e.Op == req.Op && e.Rollback == "" || e.Op == pb.Op_OP_RESOLVE && req.Resolves != "" && e.Rollback == req.Resolves
	if e.Key != req.Key || !rightOp || e.Actor != req.Actor || e.Run != req.Run || e.Via == "" {
		return fmt.Sprintf("it is recorded as {%v}, and was sent as {%v}", e.Change, req)
	}
	// A change's txn sets its commit time and its unit, on which the other checks rely.
	if e.write.Txn == nil && (e.Txn != "" || slices.ContainsFunc(e.write.Attempts, func(a history.Attempt) bool { return a.Txn != "" })) {
		return fmt.Sprintf("it was sent in no transaction, has the txn %q, and got %v", e.Txn, e.write.Attempts)
	}
	reads, scans := c.declared(e.write, e.commit)
	// An absence is stored once for a transaction, with its first change, unless the key is one that it writes.
	due := slices.DeleteFunc(slices.Clone(reads), func(read *pb.Ref) bool {
		return read.Version == pb.NeverExisted &&
			(e != e.members[0] || slices.ContainsFunc(e.write.Together(), func(w *history.Write) bool { return w.Request.Key == read.Key }))
	})
	// A gap may have taken the versions on which the rest of a transaction was built.
	if (!subset(due, e.Reads) || !subset(e.Reads, reads)) && !c.meetsGap(e.write.Txn, e.commit) {
		return fmt.Sprintf("its reads are %v, not %v", e.Reads, reads)
	}
	if !slices.EqualFunc(e.Scans, scans, func(a, b *pb.ScanRange) bool { return proto.Equal(a, b) }) {
		return fmt.Sprintf("its scans are %v, not %v", e.Scans, scans)
	}
	want := req.Value
	if req.Op == pb.Op_OP_PATCH {
		var err error
		if want, err = patchFlat(c.value(e.Key, e.Prev), req.Value); err != nil {
			return fmt.Sprintf("it patches %q: %v", c.value(e.Key, e.Prev), err)
		}
	}
	if !bytes.Equal(e.Value, want) {
		return fmt.Sprintf("its value is %.200q, not %.200q", e.Value, want)
	}
	return ""
}

func subset(refs, of []*pb.Ref) bool {
	return !slices.ContainsFunc(refs, func(a *pb.Ref) bool { return !hasRef(of, a) })
}

func hasRef(refs []*pb.Ref, a *pb.Ref) bool {
	return slices.ContainsFunc(refs, func(b *pb.Ref) bool { return a.Key == b.Key && a.Version == b.Version })
}

// patchFlat applies a patch to an object. Both hold only strings that need no escapes. A field
// keeps its place, and a new one goes last.
func patchFlat(doc, patch []byte) ([]byte, error) {
	var fields map[string]string
	if err := json.Unmarshal(patch, &fields); err != nil {
		return nil, err
	}
	if len(doc) == 0 {
		return nil, fmt.Errorf("there is no record")
	}
	for name, value := range fields {
		member := fmt.Appendf(nil, `%q:"`, name)
		before, rest, found := bytes.Cut(doc, member)
		if _, after, _ := bytes.Cut(rest, []byte(`"`)); found {
			doc = slices.Concat(before, member, []byte(value+`"`), after)
		} else {
			doc = slices.Concat(doc[:len(doc)-1], []byte(","), member, []byte(value+`"}`))
		}
	}
	return doc, nil
}

// historyNeverDeleted: each key's changes form one unbroken chain, which has every version that anyone was ever shown.
func (c *checker) historyNeverDeleted() {
	for _, key := range c.keys {
		var prev uint64
		for _, e := range c.byKey[key] {
			if !c.holds(e.Prev == prev) {
				c.failf("%s at %v replaced %v, but in the ledger it follows %v", key, version(e.Version), version(e.Prev), version(prev))
			}
			prev = e.Version
		}
	}
	eachList(c.History, func(call *history.Call, rows []history.Row) {
		for _, row := range rows {
			if row.Version != 0 && !c.holds(c.find(row.Key, row.Version) != nil) {
				c.failf("%s at %v was shown (%v), and is not in the ledger", row.Key, version(row.Version), call)
			}
		}
	})
}

// eachList gives shown the rows of every read and list, with its first call.
func eachList(h *history.History, shown func(*history.Call, []history.Row)) {
	for _, g := range h.Gets {
		shown(g.Call, g.Rows)
	}
	for _, s := range h.Snapshots {
		shown(s.Call, s.Rows)
	}
	for _, a := range h.Audits {
		shown(a.Call, a.Rows)
	}
}
