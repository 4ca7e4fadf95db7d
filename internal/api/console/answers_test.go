package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestAPlanSaysWhatItDeletesAndAsksAboutReverts(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.write(2, func(i int) object {
		return object{"op": "put", "key": policyKey(i), "actor": "job", "run": "bad", "value": 1}
	})
	s.signIn(b, "ann", "auditor", "operator")
	id := b.plan("run=bad", false)
	b.see("This would delete 2 records", "2 of them by deleting the record", "Records that it would delete", "job would delete")
	b.inspect("plan-deletes")
	b.press("Start…")
	b.see("It deletes about 2 of them")
	b.press("Start the rollback")
	b.see(id+" complete", "This deleted 2 records")

	b.open("plan?from=2020-01")
	b.typeInto("reason", "why"+kb.Enter)
	b.see("reverts made by "+id, "Set Reverts to include")
	b.tabTo("reverts")
	b.keys("I")
	b.press("Create the plan")
	b.see("planned", "reverts include", "Targets 4")
}

func TestALimitedTokenSeesNoReasonAndNoCounts(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	id := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "bad"}, "reason": "a secret"}).ID
	grant := object{"subject": "ann", "roles": []string{"auditor", "operator"}, "prefixes": []string{"policy/"}}
	b.visit(console.SignInURL(s.url, call[struct{ Token string }](s, "POST", "/v1/tokens", grant).Token))
	b.open("rollbacks")
	b.see(id)
	b.lacks("a secret")
	b.press(id)
	b.see(id+" complete", "counts and other warnings are hidden")
	b.lacks("a secret", "Targets")
	b.inspect("rollback-limited")
}

func TestAConfirmedActionCannotSeemCancelled(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	r := s.signInByRelay(b)
	b.open("conflict?key=" + policyKey(0) + "&id=" + s.rollBack(b, "bad"))
	b.press("Keep…")
	func() {
		r.mu.Lock() // which holds up whatever changes something
		defer r.mu.Unlock()
		b.keys(kb.Enter + kb.Escape + kb.Escape)
		if b.count("dialog[open] button[data-id=Cancel]:disabled") != 1 {
			t.Error("the dialog can be cancelled while its request is under way")
		}
	}()
	b.see("Resolved "+policyKey(0), "edited resolved")
}

func TestTheConflictsOfAnUndoneRollbackCanBeClosed(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	s.write(1, func(int) object {
		return object{"op": "put", "key": "refund/1", "actor": "job", "run": "bad", "value": 1}
	})
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	undo := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"rollback": id}}).ID
	b.open("rollback?id=" + undo)
	b.see(undo + " complete")

	b.open("record?key=" + policyKey(0))
	b.see("That rollback was itself undone")
	b.lacks("This value may be wrong")
	b.press("open conflict")
	b.see("This rollback was itself undone")
	b.inspect("conflict-undone")
	b.press("Close its conflicts…")
	b.typeInto("reason", "the job was right"+kb.Enter)
	b.press("Resolve 1")
	b.press("Resolve them")
	b.see("Resolved 1 by keep")
}
