package console_test

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
)

func TestSignIn(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	b.visit(s.url)
	b.see("Sign in to Recant")
	b.inspect("signin")
	b.keys("not a token" + kb.Enter)
	b.see("That is not a token")
	b.typeInto("token", s.Token[:len(s.Token)-4]+"AAAA"+kb.Enter)
	b.await("the cluster's refusal", func() bool {
		return strings.Contains(b.text(), "Not signed in") && !strings.Contains(b.text(), "That is not")
	})
	b.typeInto("token", s.Token+kb.Enter)
	b.see("admin", "Audit")
	b.press("Sign out")
	b.see("Sign in to Recant")
	if stored := eval[int](b, "sessionStorage.length + localStorage.length"); stored != 0 {
		t.Errorf("%d items are stored after signing out", stored)
	}

	s.signIn(b, "front-desk", "reader")
	if address := eval[string](b, "location.href"); strings.Contains(address, "token") {
		t.Errorf("the token is still in the address: %s", address)
	}
	b.see("There are no records yet")
	b.keys("ga")
	b.see("Your token does not allow this", "auditor")
	b.inspect("forbidden")
	if b.count(".heading button:enabled") > 0 {
		t.Error("a reader is offered an export or a rollback")
	}
	b.keys("?")
	b.see("Next and previous row")
	b.inspect("keyboard")
}

func TestALinkSignsInAndOpensARollback(t *testing.T) {
	b, s := open(t)
	id := call[struct{ ID string }](s, "POST", "/v1/rollbacks", object{"select": object{"run": "none"}}).ID
	b.visit(console.RollbackURL(s.url, s.Token, id))
	b.see(id + " complete")
	if fragment := eval[string](b, "location.hash"); fragment != "#/rollback?id="+id {
		t.Errorf("the address ends in %s", fragment)
	}
}

func TestAudit(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.badDay()
	s.signIn(b, "internal-audit", "auditor")
	b.keys("/rate-fix-7" + kb.Enter)
	b.see(`pricing.table "2026-B" → "2027-X"`, "Rows 1–50")
	b.inspect("audit")
	b.keys("]")
	b.see("Rows 51–100")
	b.keys("[")
	b.see("Rows 1–50")
	b.keys("j" + kb.Enter)
	b.see("Before After", "Show 6 unchanged fields")
	b.inspect("change")
	b.keys(kb.Escape)

	b.typeInto("actor", kb.Enter)
	b.press("Summary")
	b.see("637 changes", "rate-fix-7 240", "nightly 130", "billing.tax 130")
	b.inspect("summary")
	b.typeInto("from", "soon"+kb.Enter)
	b.see("The request was refused")
	b.typeInto("from", "")
	b.typeInto("to", "2001-03"+kb.Enter)
	b.see("No change matches")
}

func TestTimelineKeepsValuesExact(t *testing.T) {
	b, s := open(t)
	s.oddDay()
	s.signIn(b, "internal-audit", "auditor")
	b.keys("gr")
	b.see("Key or key prefix")
	b.keys("/policy/<img" + kb.Enter)
	b.see(oddKey)
	b.open("records?prefix=policy/&fields=premium,%201")
	b.see(`{"1":1.10,"premium":1000}`)
	b.inspect("records")
	b.press(oddKey)
	b.see("premium 100 → 1000", oddActor,
		`{ "z": "</td><b>bold</b>", "2": 12345678901234567890123, "1": 1.10, "__proto__": 1e400, "premium": 1000, "</td><b>bold</b>": "a\u202eb" }`)
	b.inspect("timeline-odd")
}

func TestExport(t *testing.T) {
	b, s := open(t)
	const bulk = 2500 // more than a page
	s.write(bulk, func(i int) object { return object{"op": "put", "key": policyKey(i), "value": i} })
	s.oddDay()
	s.signIn(b, "internal-audit", "auditor")

	b.press("Export…")
	b.inspect("export")
	b.press("Export")
	text, hasMark := bytes.CutPrefix(b.download(".csv"), []byte("\ufeff"))
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	check(t, err)
	if !hasMark || len(rows) != 1+bulk+3 {
		t.Fatalf("byte order mark: %v; %d rows, want a header and %d", hasMark, len(rows), bulk+3)
	}
	if created, last := rows[len(rows)-3], rows[len(rows)-1]; created[2] != oddKey || created[12] != oddValue || last[3] != "'"+oddActor {
		t.Errorf("the odd rows are %q and %q", created, last)
	}

	b.press("Export…")
	b.keys(kb.ArrowDown)
	b.press("Export")
	key := call[struct{ Key string }](s, "GET", "/v1/signing-key", nil).Key
	manifest, err := evidence.CheckExport(bytes.NewReader(b.download(".jsonl")), b.download(".manifest.json"), key)
	check(t, err)
	if manifest.Rows != bulk+3 {
		t.Errorf("%d rows are signed, want %d", manifest.Rows, bulk+3)
	}
}

func TestClusterShowsFailures(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.signIn(b, "on-call", "operator")
	b.keys("gc")
	b.see("Nodes up 3 of 3", "Shards available 512", "Largest clock offset", "99th percentile")
	b.inspect("cluster")
	s.Kill(2)
	b.see("Nodes up 2 of 3", "Shards that need attention", "n3 down", "Down or out of reach: n3")
	b.inspect("cluster-degraded")
	s.Kill(0)
	b.see("This node cannot be reached", "Nodes up 2 of 3")
	s.Restart(0)
	b.await("the page to recover", func() bool { return b.count("[role=alert]") == 0 })
}
