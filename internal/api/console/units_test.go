package console_test

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestLinkedConflictsAreShownAndSettledTogether(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	call[object](s, "POST", "/v1/transact", object{"run": "fees", "writes": []object{
		{"op": "put", "key": "account/bob", "value": object{"balance": -30}},
		{"op": "put", "key": "ledger/1", "value": object{"fee": 30}},
	}})
	call[object](s, "PATCH", "/v1/records/account/bob", object{"patch": object{"phone": "555"}, "unconditional": true})
	id := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "fees"}}).ID
	b.await("the rollback's end", func() bool {
		return call[struct{ State string }](s, "GET", "/v1/rollbacks/"+id, nil).State == "complete"
	})

	s.signIn(b, "ann", "auditor", "resolver")
	b.open("rollback?id=" + id)
	b.see("1, in 1 unit", "with 1 linked")
	b.open("conflict?id=" + id + "&key=ledger/1")
	b.see("could not be undone whole", "Linked by transactions to", "account/bob", "phone")
	b.press("Restore…")
	b.see("This erases later work in linked records")
	b.press("Restore")
	b.see("How it was settled")
	b.open("rollback?id=" + id)
	b.see("Every conflict is settled")
}
