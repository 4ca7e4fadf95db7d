package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// plan makes a plan in the console, from the filter in a query, and returns its ID.
func (b *tab) plan(query string, suspend bool) string {
	b.t.Helper()
	b.open("plan?" + query)
	b.typeInto("reason", "why")
	if suspend {
		b.tabTo("suspend")
		b.keys(" ")
	}
	b.press("Create the plan")
	b.see("planned")
	return eval[string](b, "document.querySelector('h1').textContent")
}

func TestResolveAllCountsOnlyWhatIsOpen(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(3)
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	review := "review?id=" + s.rollBack(b, "bad")
	b.open(review + "&state=open")
	b.see("Resolve all 3…", policyKey(0)+" edited open")
	b.keys("1" + kb.Enter)
	b.see("Resolve all 2…")

	b.open(review) // open and resolved together
	b.see(policyKey(0)+" edited resolved", "Resolve all 2…")
	b.press("Resolve all 2")
	b.typeInto("reason", "why"+kb.Enter)
	b.see("Would resolve 2", "Changed since 0")
	dryRun := eval[string](b, "location.hash.slice(2)")

	b.open(review + "&state=open")
	for i := 1; i < 3; i++ {
		b.see(policyKey(i) + " edited open")
		b.keys("1" + kb.Enter)
	}
	b.see("None of these is open")
	b.open(review)
	b.see(policyKey(0)+" edited resolved", "None of these is open")
	b.lacks("Resolve all")
	b.open(dryRun)
	b.see("None of these is still open")
}

func TestKeysOfDotsAreSettledSingly(t *testing.T) {
	b, s := open(t)
	keys := []string{".", "..", "policy/1"}
	s.write(3, func(i int) object { return object{"op": "put", "key": keys[i], "value": raw(`{"premium":1}`)} })
	s.write(3, func(i int) object { return patch(keys[i], "job", "bad", raw(`{"premium":2}`)) })
	s.write(3, func(i int) object { return patch(keys[i], "desk", "", raw(`{"phone":1}`)) })
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	b.open("conflicts?by=prefix&id=" + id)
	b.see("Review 2 and others") // no filter leaves out the keys with a slash
	for _, key := range keys[:2] {
		b.open("conflict?id=" + id + "&key=" + key)
		b.see(key+" edited open", "The path back to the bad change", "job")
		b.keys("1" + kb.Enter)
		b.see(key + " edited resolved")
	}
}

func TestAPlanOffersNothingThatWouldBeRefused(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(2)
	call[object](s, "PUT", "/v1/settings/second_operator", object{"required": true})
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := b.plan("run=bad", false)
	for _, page := range []string{"review?state=open&id=" + id, "conflict?key=" + policyKey(0) + "&id=" + id} {
		b.open(page)
		b.see(policyKey(0) + " edited open")
		b.inspect("plan-" + page[:6])
		if offered := b.count(".choices button:enabled, .toolbar button:enabled"); offered > 0 {
			t.Errorf("%s offers %d actions", page, offered)
		}
		b.see("This is only a plan")
	}
	b.press("Overview")
	b.see("a second operator must start it")
	s.signIn(b, "bob", "operator")
	b.open("rollback?id=" + id)
	b.press("Start…")
	b.press("Start the rollback")
	b.see("complete")
}

func TestAPlanShowsThatItSuspendedAnActor(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(2)
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := b.plan("actor=job&run=bad", true)
	b.see("job is suspended")
	b.inspect("plan-suspended")

	s.signIn(b, "bob", "resolver") // who may not list suspensions
	b.open("rollback?id=" + id)
	b.see("Suspended job", "Needs a token with the operator role")

	s.signIn(b, "ann", "operator")
	b.open("rollback?id=" + id)
	b.press("Cancel…")
	b.see("does not lift the suspension of job")
	b.press("Cancel the rollback")
	b.see("cancelled before it started", "job is suspended")
	b.inspect("plan-cancelled")
	b.lacks("Started by", "Undo this rollback", "Open conflicts")
	b.press("Lift…")
	b.press("Lift the suspension")
	lifted := func() bool { return !strings.Contains(b.text(), "job is suspended") }
	b.await("the suspension to go", lifted)

	// The page follows what others do, too.
	call[object](s, "PUT", "/v1/suspensions/job", object{})
	b.see("job is suspended")
	call[object](s, "DELETE", "/v1/suspensions/job", nil)
	b.await("the second suspension to go", lifted)
}

func TestErrorsSpeakTheConsolesLanguage(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	b.open("conflict?key=policy/all_time&id=" + id)
	b.see(`"policy/all_time" is not in the conflict list`)
	if style := eval[string](b, "getComputedStyle(document.querySelector('[role=alert] p'), '::first-letter').textTransform"); style != "none" {
		t.Errorf("the key's first letter is drawn in %s", style)
	}

	for query, want := range map[string]string{
		"":                                "fill in at least one field",
		"actor=job":                       "Go back through all time",
		"to=2030-01":                      "Go back through all time",
		"via=admin":                       "Go back through all time",
		"run=bad&from=soon":               "From: expected a version, or a time",
		"run=bad&from=1799236523874686":   "From: 1799236523874686 is ambiguous",
		"run=bad&from=2027-02&to=2027-01": "From is later than Before",
		"run=bad&rollback=" + id:          "fill in only its ID",
	} {
		b.open("plan?" + query)
		b.typeInto("reason", "why"+kb.Enter)
		b.see("The request was refused", want)
		b.lacks("_", "--", "/select", "selector")
	}
	s.signIn(b, "front-desk", "reader")
	b.keys("gb")
	b.see("this needs the role", "Needs a token with the operator role")
	b.lacks("_")
}

func TestARestoreSaysWhatItErases(t *testing.T) {
	b, s := open(t)
	s.contested(2)
	s.write(1, func(int) object {
		return object{"op": "put", "key": "refund/1", "actor": "job", "run": "bad", "value": raw(`{"due":5}`)}
	})
	s.write(1, func(int) object { return patch("refund/1", "cashier", "", raw(`{"paid":5}`)) })
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	b.open("conflict?key=refund/1&id=" + id)
	b.press("Restore…")
	b.see("This deletes the record", "what cashier wrote to paid")
	b.inspect("restore-deletes")

	b.open("review?state=open&id=" + id)
	b.press("Resolve all 3")
	b.keys("R")
	b.typeInto("reason", "why"+kb.Enter)
	b.see("Would resolve 3", "Would delete 1 record", "desk in 2 records", "cashier in 1 record", "phone in 2 records", "paid in 1 record")
	b.inspect("dry-run-losses")
	b.press("Resolve 3")
	b.await("the losses in the dialog too", func() bool { return strings.Count(b.text(), "cashier in 1 record") == 2 })
}

func TestAnUndoneRollbackSaysSo(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	s.write(1, func(int) object {
		return object{"op": "put", "key": "refund/1", "actor": "job", "run": "bad", "value": 1}
	})
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	id := s.rollBack(b, "bad")
	b.see("desk") // whose write had no condition
	b.open("conflict?key=" + policyKey(0) + "&id=" + id)
	b.press("Keep…")
	b.keys(kb.Enter)
	b.see("edited resolved")
	b.press("Overview")
	b.see("Every conflict is settled")

	undo := b.plan("rollback="+id, false)
	b.see("Take note", "resolve", "Brings back targets of "+id)
	b.inspect("plan-warnings")
	b.press("Start…")
	b.await("the warnings in the dialog too", func() bool { return strings.Count(b.text(), "Take note") == 2 })
	b.press("Start the rollback")
	b.see(undo + " complete")
	b.open("rollback?id=" + id)
	b.see("Undone by "+undo, "1 since undone")
	b.inspect("rollback-undone")
	b.lacks("Every conflict is settled", "keys put back")

	b.open("plan?actor=ann&prefix=refund/&from=2020-01")
	b.typeInto("reason", "why"+kb.Enter)
	b.see("matches only reverts", "fill in only Rollback")

	b.plan("run=misspelt", false)
	b.see("Nothing to undo")
	b.inspect("plan-empty")
}

func TestAChangeShowsAKeyThatItFoundAbsent(t *testing.T) {
	b, s := open(t)
	read := call[object](s, "POST", "/v1/read", object{"keys": []string{"payout/1"}})
	s.write(1, func(int) object {
		return object{"op": "put", "key": "note", "value": 1, "read_sets": []any{read["read_set"]}}
	})
	s.signIn(b, "ann", "auditor")
	b.open("record?key=note")
	b.see("Built on payout/1 before it existed")
}

func TestAChangeShowsTheScansThatItDeclared(t *testing.T) {
	b, s := open(t)
	s.create("claim/1", "claim/2", "claim/3")
	first := call[object](s, "GET", "/v1/records?prefix=claim/&limit=1", nil)
	page := call[object](s, "GET", fmt.Sprint("/v1/records?prefix=claim/&limit=1&cursor=", first["cursor"]), nil)
	s.write(1, func(int) object {
		return object{"op": "put", "key": "total", "value": 1, "read_sets": []any{page["read_set"]}}
	})
	s.signIn(b, "ann", "auditor")
	b.open("record?key=total")
	b.see("Built on A scan of claim/ after claim/1 through claim/2 at 20")
	b.inspect("timeline-scan")
	b.press("Open in Audit")
	b.press("Export…")
	if _, rows := b.exportCSV(); rows[0][len(rows[0])-2] != fmt.Sprint(`"claim/"("claim/1","claim/2"]@`, page["as_of"]) {
		t.Errorf("the export has the row %q", rows[0])
	}
}

func TestAGroupWithManyFieldsIsReviewed(t *testing.T) {
	b, s := open(t)
	s.contested(1)
	districts := make([]string, 1200)
	for i := range districts {
		districts[i] = fmt.Sprintf(`"district_%04d":1`, i)
	}
	s.write(1, func(int) object {
		return patch(policyKey(0), "desk", "", raw(`{"premium_by_postcode":{%s}}`, strings.Join(districts, ",")))
	})
	s.signIn(b, "ann", "auditor", "operator", "resolver")
	b.open("conflicts?by=kind,fields,mergeable&id=" + s.rollBack(b, "bad"))
	b.press("Review 1")
	b.see(policyKey(0)+" edited open", "Resolve all 1…")
	b.press("Resolve all 1")
	b.typeInto("reason", "why"+kb.Enter)
	b.see("Would resolve 1")
}
