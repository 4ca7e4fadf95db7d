package check

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// History's order is a serial one if each transaction stands whole at one place in it, where its conditions and its
// checks hold. Each of its writes is judged as any other is, and every list must be some moment of that order.

// made returns the changes that the ledger has of some writes.
func (l *ledger) made(writes []*history.Write) (made []*entry) {
	for _, w := range writes {
		made = append(made, l.byReason[w.Request.Reason]...)
	}
	return made
}

// atomicTransactions: the ledger has all of a transaction or none, under the ID that every reply gave, at the lowest of its versions.
// Only a gap may tear one.
func (c *checker) atomicTransactions() {
	for _, t := range c.Transactions {
		made, first := c.made(t.Writes), t.Writes[0]
		stranger := func(e *entry) bool { return !slices.Contains(made, e) }
		wrong := func(e *entry) bool {
			whole := len(e.members) == len(t.Writes) && e.members[0].Version == e.commit
			return e.Txn == "" || !whole && !c.meetsGap(t, e.commit) || slices.ContainsFunc(e.members, stranger) ||
				slices.ContainsFunc(first.Attempts, func(a history.Attempt) bool { return a.Err == nil && a.Txn != e.Txn && !atRisk(c.History, a.Call) })
		}
		if len(made) > 0 && !c.holds(!slices.ContainsFunc(made, wrong)) {
			c.failf("the transaction of %s has %d writes and got %v; the ledger has %v", first.Request.Reason, len(t.Writes), first.Attempts, made)
		}
	}
}

func passes(check *pb.Ref, r register) bool {
	return check.Version == r.version || check.Version == 0 && !r.present
}

// checksHold: at a transaction's commit time, each key that it checked was as it required.
func (c *checker) checksHold() {
	for _, t := range c.Transactions {
		made := c.made(t.Writes)
		if len(made) == 0 {
			continue
		}
		for _, check := range t.Checks {
			then := c.record(check.Key, made[0].commit).Version
			if !c.inGap(check.Key, made[0].commit) && !c.holds(passes(check, register{then, len(c.value(check.Key, then)) > 0})) {
				c.failf("%s checked that %s was at %v, and it was at %v", made[0].Txn, check.Key, version(check.Version), version(then))
			}
		}
	}
}

// declared returns what a write that commits at some time must be recorded as having read, with the rest of its transaction.
func (l *ledger) declared(w *history.Write, commit uint64) (reads []*pb.Ref, scans []*pb.ScanRange) {
	found := func(key string) {
		if head := l.at(key, commit-1); head != nil {
			reads = append(reads, head.ref())
		}
	}
	for _, w := range w.Together() {
		reads, scans = slices.Concat(reads, w.Request.Reads, w.Shown), append(scans, w.Scanned...)
		if !w.Request.Overwrite {
			found(w.Request.Key)
		}
	}
	if w.Txn != nil {
		for _, check := range w.Txn.Checks {
			if found(check.Key); l.at(check.Key, commit-1) == nil {
				reads = append(reads, &pb.Ref{Key: check.Key, Version: pb.NeverExisted})
			}
		}
	}
	return reads, scans
}

// isolatedTransactions: no page of an audit or a feed ends within a transaction. Once a reply has shown one of its
// changes, no later read lacks another.
func (c *checker) isolatedTransactions() {
	for _, a := range c.Audits {
		for _, n := range a.PageEnds {
			if n == 0 || n >= len(a.Rows) {
				continue
			}
			last, next := c.find(a.Rows[n-1].Key, a.Rows[n-1].Version), c.find(a.Rows[n].Key, a.Rows[n].Version)
			if last != nil && last.Txn != "" && !c.holds(!slices.Contains(last.members, next)) {
				c.failf("a page of the audit {%v} (%v) ends within %s", a.Query, a.Call, last.Txn)
			}
		}
	}
	firstShown := map[string]*history.Call{}
	c.eachReply(func(call *history.Call, rows []history.Row) {
		for _, row := range rows {
			if e := c.find(row.Key, row.Version); e != nil && e.Txn != "" && call.End.Seq <= cmp.Or(firstShown[e.Txn], call).End.Seq {
				firstShown[e.Txn] = call
			}
		}
	})
	for _, g := range c.Gets {
		for _, row := range g.Rows {
			later := above(c.byKey[row.Key], row.Version)
			if g.AsOf != 0 || len(later) == 0 {
				continue
			}
			if shown := firstShown[later[0].Txn]; shown != nil && !c.holds(shown.End.Seq > g.Begin.Seq) {
				c.failf("a read (%v) lacks the change that %s made to %s, and an earlier reply (%v) had shown that transaction", g.Call, later[0].Txn, row.Key, shown)
			}
		}
	}
}
