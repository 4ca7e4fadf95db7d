package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestAPlanMarksItsDamage(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "POST", "/v1/write", object{"writes": []object{{"op": "put", "key": "policy/1", "value": 1, "actor": "job", "run": "bad"}}})
	s.signIn(b, "ann", "reader", "auditor", "operator")
	b.open("plan?run=bad")
	b.typeInto("reason", "why")
	b.tabTo("mark")
	b.keys(" ")
	b.press("Create the plan")
	b.see("planned", "On every damaged record")
	b.open("record?key=policy/1")
	b.see("This value may be wrong", "has marked it")
	b.inspect("marked-record")
	b.open("records?prefix=policy/")
	b.see("may be wrong")
	b.lacks("open conflict")
}

func TestAnOpenPageDropsALiftedSuspension(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "PUT", "/v1/suspensions/job", object{"reason": "why"})
	s.signIn(b, "ann", "auditor", "operator")
	b.open("rollbacks")
	b.see("Suspended actors")
	call[object](s, "DELETE", "/v1/suspensions/job", nil)
	b.await("the suspension goes", func() bool { return !strings.Contains(b.text(), "Suspended actors") })
}

func TestRestoringAbsenceOverAbsenceErasesNothing(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "POST", "/v1/write", object{"writes": []object{
		{"op": "put", "key": "policy/1", "value": 1, "run": "bad"}, {"op": "delete", "key": "policy/1", "overwrite": true, "actor": "bob"},
	}})
	id := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "bad"}}).ID
	s.signIn(b, "ann", "reader", "auditor", "resolver")
	b.await("the rollback ends", func() bool {
		return call[struct{ State string }](s, "GET", "/v1/rollbacks/"+id, nil).State == "complete"
	})
	b.open("conflict?id=" + id + "&key=policy/1")
	b.press("Restore")
	b.see("Afterwards")
	b.lacks("erases later work")
}

func TestEnterTriesAGuardAndNeverSetsIt(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "PUT", "/v1/records/policy/1", object{"value": 1})
	s.signIn(b, "ann", "auditor", "operator")
	b.open("guards")
	b.press("Add a guard…")
	b.typeInto("name", "never")
	b.typeInto("rule", "false")
	b.typeInto("prefix", "polcy/"+kb.Enter)
	b.press("from")
	b.see("No change was tried")
	b.typeInto("prefix", "policy/")
	b.lacks("No change was tried")
	b.press("from")
	b.see("1 of 1 change would have breached it")
	if guards := call[struct{ Guards []object }](s, "GET", "/v1/guards", nil).Guards; len(guards) > 0 {
		t.Errorf("the guards are %v", guards)
	}
	b.typeInto("name", "a/b")
	b.press("Set the guard")
	b.see("has no slash")
}

func TestAGuardThatAnotherOperatorHasChangedIsLeftAlone(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	set := func(rule string) { call[object](s, "PUT", "/v1/guards/g", object{"prefix": "policy/", "rule": rule}) }
	s.signIn(b, "ann", "auditor", "operator")
	b.open("guards")
	b.press("Add a guard…")
	b.typeInto("name", "g")
	b.typeInto("prefix", "mine/")
	b.typeInto("rule", "true")
	set("after != 0")
	b.press("Set the guard")
	b.see("there is a guard g")
	for i, dialog := range [][2]string{{"Change…", "Set the guard"}, {"Remove…", "Remove the guard"}} {
		b.press("Cancel")
		b.see(fmt.Sprint("after != ", i))
		b.press(dialog[0])
		set(fmt.Sprint("after != ", i+1))
		b.press(dialog[1])
		b.see("somebody has changed the guard g")
	}
	b.press("Cancel")
	b.press("Change…")
	call[object](s, "DELETE", "/v1/guards/g", nil)
	b.press("Set the guard")
	b.see("somebody has removed the guard g")
}

func TestAnIntentsArgumentsAreShownAsTheyAre(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "PUT", "/v1/records/claim/1", object{"value": 1, "intent": object{"name": "file", "args": object{"scans": []string{"front.png"}}}})
	s.signIn(b, "ann", "auditor")
	b.open("audit?prefix=claim/")
	b.see("claim/1")
	eval[bool](b, "document.querySelector('button[data-row]').click(), true")
	b.see("Intent", `file {"scans":["front.png"]}`)
}

func TestAGuardIsTriedAddedBreachedAndRemoved(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	raise := func(premium int) {
		call[object](s, "POST", "/v1/write", object{"writes": []object{
			{"op": "put", "key": "policy/1", "value": object{"premium": premium}, "overwrite": true, "actor": "job", "run": "bad"},
		}})
	}
	raise(100)
	raise(1000)
	s.signIn(b, "ann", "auditor", "operator")
	b.open("guards")
	b.see("No guards yet")
	b.press("Add a guard…")
	b.typeInto("name", "ratio")
	b.typeInto("rule", "before == null || after.premium <= before.premium * 1.5")
	b.press("Set the guard")
	b.see("a guard needs a prefix")
	b.typeInto("prefix", "policy/")
	b.press("Try it")
	b.see("1 of 2 changes would have breached it", "job, run bad")
	b.inspect("guard-tried")
	b.tabTo("mode")
	b.keys("Refuse it")
	b.press("Set the guard")
	b.see("Change…", "suspend")

	raise(10_000)
	b.see("job, run bad at policy/1", "its rule is false", "Suspended actors")
	b.inspect("guards")
	b.press("Change…")
	b.typeInto("run", "5000")
	b.press("Set the guard")
	b.see("At most 5,000 changes in a run", "before.premium * 1.5", "job, run bad")
	b.press("Remove…")
	b.press("Remove the guard")
	b.see("No guards yet", "Suspended actors")
}
