package console_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestAnIndexIsAddedUsedAndDeleted(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "PUT", "/v1/records/policy%2F1", object{"value": object{"state": "WA"}})
	call[object](s, "PUT", "/v1/records/policy%2F2", object{"value": object{"state": []string{"WA"}}})
	s.signIn(b, "ann", "auditor", "operator", "reader")
	b.open("records")
	b.press("Find by field")
	b.press("Add…")
	b.typeInto("name", "states")
	b.typeInto("prefix", "policy/")
	b.typeInto("field", "state")
	b.press("Build it")
	b.see("Answers since")
	b.await("the index", func() bool { return call[object](s, "GET", "/v1/indexes/states", nil)["state"] == "ready" })
	b.open("lookup?index=states&equals=WA")
	b.see("policy/1")
	b.see("missing in 0, an array in 1")
	b.inspect("lookup")

	found := call[object](s, "POST", "/v1/query", object{"index": "states", "equals": "WA"})
	call[object](s, "PUT", "/v1/records/total", object{"value": 1, "read_sets": []any{found["read_set"]}})
	b.press("Delete…")
	b.press("Delete it")
	b.see("None.")
	b.open("record?key=total")
	b.await("the change", func() bool { return b.count("button[data-row]") == 1 })
	eval[bool](b, `(document.querySelector('button[data-row]').click(), true)`)
	b.see(`A lookup in policy/ of state equal to "WA"`)
}
