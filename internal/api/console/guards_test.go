package console_test

import (
	"testing"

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
