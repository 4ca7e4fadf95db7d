package check_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func (s *scene) head(key string) (head *pb.Change) {
	for _, c := range s.Ledger {
		if c.Key == key {
			head = c
		}
	}
	return head
}

// join makes one transaction of some changes.
func join(changes ...*pb.Change) []*pb.Change {
	for i, c := range changes {
		c.Version, c.Txn = changes[0].Version+uint64(i), fmt.Sprintf("%016x-0", changes[0].Version)
	}
	return changes
}

// transact makes an acknowledged transaction that puts each key.
func (s *scene) transact(actor string, keys []string, checks ...*pb.Ref) (changes []*pb.Change) {
	t, reads := &history.Transaction{Checks: checks}, slices.Clone(checks)
	for _, key := range keys {
		c := s.put(key, actor, s.head(key))
		changes, reads, t.Writes = append(changes, c), append(reads, c.Reads...), append(t.Writes, s.writes[c])
	}
	call := t.Writes[0].Attempts[0].Call
	for _, c := range join(changes...) {
		c.Reads, call.Token = reads, c.Version
		s.writes[c].Txn, s.writes[c].Attempts[0] = t, history.Attempt{Call: call, Version: c.Version, Txn: c.Txn}
	}
	s.Transactions = append(s.Transactions, t)
	return changes
}

func (s *scene) transfer() (p, q *pb.Change) {
	made := s.transact("fees", []string{"p", "q"}, ref(s.w))
	return made[0], made[1]
}

// refuse turns acknowledged writes into refused ones, which the ledger lacks.
func (s *scene) refuse(code pb.Code, key string, changes ...*pb.Change) {
	for _, c := range changes {
		a := &s.writes[c].Attempts[0]
		s.Ledger, *a = without(s.Ledger, c), history.Attempt{Call: a.Call, Err: &pb.Error{Code: code, Key: key}}
	}
}

func (s *scene) get(rows ...history.Row) *history.Get {
	s.Gets = append(s.Gets, &history.Get{Call: s.call(), Rows: rows})
	return s.Gets[len(s.Gets)-1]
}

// auditFees adds an audit with these pages.
func (s *scene) auditFees(pages ...[]*pb.Change) {
	a := &history.Audit{Pages: s.pages(), Query: &pb.AuditRequest{Actors: []string{"fees"}}}
	for _, page := range pages {
		a.AddPage(&pb.AuditResponse{Changes: page})
	}
	s.Audits = append(s.Audits, a)
}

// lookUp adds a lookup of every record. By value, they are z, y, w and x.
func (s *scene) lookUp(found ...*pb.Change) {
	l := &history.Snapshot{Pages: s.pages(), Lookup: &pb.ScanRange{Field: "a", From: []byte(`""`)}}
	for _, c := range found {
		l.Rows = append(l.Rows, row(c))
	}
	s.Snapshots = append(s.Snapshots, l)
}

// missX declares a lookup that would have found x, but for the bad job.
func (s *scene) missX() *pb.Change {
	return s.total(&pb.ScanRange{Field: "a", Equals: []byte(`"3"`), AsOf: s.xBad.Version})
}

// undoFees adds the complete rollback r2 of a transfer. It lists p and q with these kinds, and reverts those with none.
func (s *scene) undoFees(kinds ...pb.ConflictKind) (reverts []*pb.Change) {
	asked := s.now()
	status := &pb.Rollback{
		Id: "r2", StartedBy: "admin", Cut: s.call().Token, State: pb.RollbackState_ROLLBACK_STATE_COMPLETE, Counts: &pb.RollbackCounts{Targets: 2, Keys: 2},
	}
	outcomes, conflicts := history.Outcomes{State: status.State}, history.Conflicts{}
	for i, key := range []string{"p", "q"} {
		outcome := pb.Outcome_OUTCOME_REVERTED
		if kinds[i] == 0 {
			status.Counts.Reverted++
			reverts = append(reverts, &pb.Change{Key: key, Version: s.call().Token, Actor: "admin", Op: pb.Op_OP_REVERT, Prev: s.head(key).Version, Rollback: "r2"})
		} else {
			status.Counts.Conflict++
			outcome = pb.Outcome_OUTCOME_CONFLICT
			conflicts.List = append(conflicts.List, &pb.Conflict{Key: key, Kind: kinds[i], State: pb.ConflictState_CONFLICT_STATE_OPEN})
		}
		outcomes.Keys = append(outcomes.Keys, &pb.KeyOutcome{Key: key, Outcome: outcome})
	}
	outcomes.Pages, conflicts.Pages = s.pages(), s.pages()
	s.rollback = &history.Rollback{
		Request: &pb.CreateRollbackRequest{Select: &pb.Selector{Actors: []string{"fees"}, Keys: []string{"p"}, AllTime: true}},
		Asked:   asked, Released: asked, Statuses: []history.Status{{Call: s.call(), Rollback: status}},
		Outcomes: []history.Outcomes{outcomes}, Conflicts: []history.Conflicts{conflicts}, Record: []*pb.Change{{Actor: "admin"}},
	}
	s.Ledger, s.Rollbacks, s.Listed = append(s.Ledger, reverts...), append(s.Rollbacks, s.rollback), append(s.Listed, status)
	return reverts
}

const (
	edited = pb.ConflictKind_CONFLICT_KIND_EDITED
	linked = pb.ConflictKind_CONFLICT_KIND_LINKED
)

// undoEditedFees rolls back a transfer whose p has been edited since.
func (s *scene) undoEditedFees(kindOfQ pb.ConflictKind) {
	p, _ := s.transfer()
	s.put("p", "ann", p)
	s.undoFees(edited, kindOfQ)
}

// keepFees asks to keep p, and resolves q with it or not.
func (s *scene) keepFees(both bool) *history.Resolve {
	s.undoEditedFees(linked)
	asOf := s.call().Token
	p, r := s.keep(s.head("p"))
	if p.Rollback, r.Request.AsOf = "r2", asOf; both {
		join(p, s.appendResolve(s.head("q"), 0, p.Reason, ""))[1].Rollback = "r2"
	}
	return r
}

// repair turns writes into ones that settle conflicts of the last rollback.
func (s *scene) repair(changes ...*pb.Change) []*pb.Change {
	for _, c := range changes {
		c.Op, c.Rollback = pb.Op_OP_RESOLVE, s.rollback.Statuses[0].Id
		s.writes[c].Request.Resolves, s.writes[c].Reviewed = c.Rollback, changes[0].Version-1
	}
	return changes
}

func requireRight(t *testing.T, changes map[string]func(*scene)) {
	for name, change := range changes {
		s := newScene()
		change(s)
		if err := check.All(s.History).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRightTransactionsLookupsAndRepairsPass(t *testing.T) {
	requireRight(t, map[string]func(*scene){
		"a transaction, read and audited": func(s *scene) { p, q := s.transfer(); s.get(row(p), row(q)); s.auditFees([]*pb.Change{p, q}) },
		"a read between its versions":     func(s *scene) { p, q := s.transfer(); s.get(row(q)).AsOf = p.Version },
		"a failed check": func(s *scene) {
			s.refuse(pb.Code_CODE_VERSION_MISMATCH, "x", s.transact("ann", []string{"p"}, ref(s.xBad))...)
		},
		"a unit that is reverted":       func(s *scene) { s.transfer(); join(s.undoFees(0, 0)...) },
		"a unit that is kept":           func(s *scene) { s.keepFees(true) },
		"a key that is kept alone":      func(s *scene) { s.keepFees(false).Request.Alone = true },
		"a lookup":                      func(s *scene) { s.lookUp(s.zEdit, s.y, s.w, s.revert) },
		"a lookup that missed a record": func(s *scene) { s.list(s.missX(), s.xBad) },
		"a repair":                      func(s *scene) { s.repair(s.put("y", "ann", s.y)) },
		"a repair of linked keys":       func(s *scene) { s.undoEditedFees(linked); s.repair(s.transact("ann", []string{"p", "q"})...) },
		"a repair that is refused":      func(s *scene) { s.refuse(pb.Code_CODE_INVALID, "", s.repair(s.put("y", "ann", s.y, ref(s.zEdit)))...) },
	})
}

func transactionSpoilers() []spoiler {
	return []spoiler{
		{"atomic-transactions", "half of one in doubt", func(s *scene) {
			p, q := s.transfer()
			s.refuse(pb.Code_CODE_OUTCOME_UNKNOWN, "", p, q)
			s.Ledger = append(s.Ledger, p)
		}},
		{"atomic-transactions", "a change with no txn", func(s *scene) { _, q := s.transfer(); q.Txn = "" }},
		{"atomic-transactions", "a reply with another ID", func(s *scene) { p, _ := s.transfer(); s.writes[p].Attempts[0].Txn += "1" }},
		{"checks-hold", "a stale check", func(s *scene) { s.transact("ann", []string{"p"}, ref(s.xGood)) }},
		{"checks-hold", "a record that was to be absent", func(s *scene) { p, _ := s.transfer(); s.writes[p].Txn.Checks[0] = &pb.Ref{Key: "w"} }},
		{"linearizable-keys", "a check that failed for no cause", func(s *scene) { p, q := s.transfer(); s.refuse(pb.Code_CODE_VERSION_MISMATCH, "w", p, q) }},
		{"at-most-once", "a refusal, and then a commit", func(s *scene) {
			p, _ := s.transfer()
			w := s.writes[p]
			w.Attempts = slices.Insert(w.Attempts, 0, history.Attempt{Call: w.Attempts[0].Call, Err: &pb.Error{Code: pb.Code_CODE_EXISTS, Key: "q"}})
		}},
		{"faithful-records", "a check that is not declared", func(s *scene) { _, q := s.transfer(); q.Reads = nil }},
		{"faithful-records", "a plain write with a txn", func(s *scene) { join(s.put("p", "ann", nil)) }},
		{"faithful-records", "a plain write whose reply has a txn", func(s *scene) { s.writes[s.put("p", "ann", nil)].Attempts[0].Txn = "t" }},
		{"faithful-records", "a repair that forgets a read", func(s *scene) { s.repair(s.put("y", "ann", s.y, ref(s.w)))[0].Reads = []*pb.Ref{ref(s.y)} }},
		{"reads-agree", "half a transaction in a get", func(s *scene) { p, _ := s.transfer(); s.get(row(p), history.Row{Key: "q"}) }},
		{"past-never-changes", "half a transaction between its versions", func(s *scene) { p, _ := s.transfer(); s.get(history.Row{Key: "q"}).AsOf = p.Version }},
		{"exact-snapshots", "half a transaction in a scan", func(s *scene) {
			p, _ := s.transfer()
			s.Snapshots = append(s.Snapshots, &history.Snapshot{Pages: history.Pages{Call: s.writes[p].Attempts[0].Call, AsOf: []uint64{p.Version}}, Prefix: "q"})
		}},
		{"complete-audits", "half a transaction in an audit or a feed", func(s *scene) { p, _ := s.transfer(); s.auditFees([]*pb.Change{p}) }},
		{"isolated-transactions", "a page that divides one", func(s *scene) { p, q := s.transfer(); s.auditFees([]*pb.Change{p}, []*pb.Change{q}) }},
		{"isolated-transactions", "one change, and then not the other", func(s *scene) { p, _ := s.transfer(); s.get(row(p)); s.get(history.Row{Key: "q"}) }},
		{"whole-units", "reverts in two transactions", func(s *scene) { s.transfer(); s.undoFees(0, 0) }},
		{"whole-units", "a revert beside a conflict", func(s *scene) { s.undoEditedFees(0) }},
		{"rollback-outcomes", "a unit that is left for no cause", func(s *scene) { s.transfer(); s.undoFees(linked, linked) }},
		{"exact-conflicts", "a linked key that is called edited", func(s *scene) { s.undoEditedFees(edited) }},
		{"exact-conflicts", "half a unit listed", func(s *scene) {
			s.undoEditedFees(linked)
			s.rollback.Conflicts[0].List = s.rollback.Conflicts[0].List[:1]
		}},
		{"settled-together", "a linked key left open", func(s *scene) { s.keepFees(false) }},
		{"settled-together", "a key that was to be settled alone", func(s *scene) { s.keepFees(true).Request.Alone = true }},
		{"exact-lookups", "a missing record", func(s *scene) { s.lookUp(s.zEdit, s.y, s.w) }},
		{"exact-lookups", "a value that was reverted", func(s *scene) { s.lookUp(s.zEdit, s.y, s.w, s.xBad) }},
		{"exact-lookups", "the order of keys", func(s *scene) { s.lookUp(s.w, s.revert, s.y, s.zEdit) }},
		{"exact-conflicts", "a lookup that missed a record, and is not listed", func(s *scene) { s.missX() }},
		{"honest-repairs", "one that read a bad value", func(s *scene) { s.repair(s.put("y", "ann", s.y, ref(s.zEdit))) }},
		{"honest-repairs", "one that leaves out a linked key", func(s *scene) { s.undoEditedFees(linked); s.repair(s.put("p", "ann", s.head("p"))) }},
		{"honest-repairs", "a resolve where no conflict is", func(s *scene) { s.repair(s.put("w", "ann", s.w)) }},
		{"honest-repairs", "one that settles nothing", func(s *scene) { c := s.repair(s.put("y", "ann", s.y))[0]; c.Op, c.Rollback = pb.Op_OP_PUT, "" }},
		{"honest-repairs", "one whose other write stays an edit", func(s *scene) {
			c := s.repair(s.transact("ann", []string{"y", "p"})...)[1]
			c.Op, c.Rollback = pb.Op_OP_PUT, ""
		}},
		{"honest-repairs", "a sound one that is refused", func(s *scene) { s.refuse(pb.Code_CODE_INVALID, "", s.repair(s.put("y", "ann", s.y))...) }},
		{"exact-conflicts", "a repair that hides a bad value", func(s *scene) {
			s.repair(s.put("y", "ann", s.y, ref(s.zEdit)))
			list := &s.rollback.Conflicts[0]
			list.Pages, list.List[0].State = s.pages(), pb.ConflictState_CONFLICT_STATE_RESOLVED
		}},
	}
}
