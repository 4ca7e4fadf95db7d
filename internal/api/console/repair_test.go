package console_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestConflictsAreSavedAndSettledFromAFile(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	edit := func(key string) {
		call[object](s, "PATCH", "/v1/records/"+key, object{"patch": object{"phone": "555"}, "unconditional": true})
	}
	for _, key := range []string{"p/1", "p/2", "p/3"} {
		call[object](s, "PUT", "/v1/records/"+key, object{"value": object{"premium": 500}, "run": "bad"})
		edit(key)
	}
	id := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "bad"}}).ID
	b.await("the rollback's end", func() bool {
		return call[struct{ State string }](s, "GET", "/v1/rollbacks/"+id, nil).State == "complete"
	})

	s.signIn(b, "ann", "auditor", "resolver")
	b.open("review?id=" + id)
	b.press("Save with values…")
	b.press("Save the file")
	saved := string(b.download(".jsonl"))
	if strings.Count(saved, `"bad":{"premium":500}`) != 3 {
		t.Fatalf("the file has %s", saved)
	}
	b.see("Saved " + id)

	edit("p/2")
	settle := func(file string, shown ...string) {
		b.chooseAt("file", []byte(file))
		b.typeInto("reason", "checked")
		b.press("Resolve them")
		b.see(shown...)
	}
	fixed := strings.Replace(saved, `"bad":`, `"value": {"premium": 100.10}, "bad":`, 2)
	b.press("Resolve from a file…")
	settle(saved, `No row has a "value"`)
	settle(fixed+`{"key":"p/3","vaule":1}`, "Nothing was written, because of line 4")
	settle(strings.Replace(saved, `"bad":`, `"value": 0, "bad":`, 1), "because of line 1. Its value would replace all of the record's fields")
	call[object](s, "DELETE", "/v1/records/p/3", object{"overwrite": true})
	settle("\n"+strings.Replace(strings.SplitAfter(saved, "\n")[2], `"bad":`, `"value": 0, "bad":`, 1), "because of line 2. Its value would replace all")
	misspelt := strings.Replace(strings.SplitAfter(fixed, "\n")[0], "p/1", "P/1", 1)
	settle(fixed+misspelt, "1 conflict resolved", "Failed: 2 rows", `2 "p/2" is at version`, `4 "P/1" is not among the conflicts`)
	b.inspect("settled-from-a-file")
	b.press("Close")
	b.await("the rollback's page", func() bool { return eval[bool](b, "location.hash.startsWith('#/rollback?')") })

	b.open("record?key=p/1")
	b.see("100.10", "checked")
}
