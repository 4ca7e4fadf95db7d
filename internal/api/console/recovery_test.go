package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func (s *site) wantIn(key string, parts ...string) {
	s.t.Helper()
	for _, part := range parts {
		if value := s.value(key); !strings.Contains(value, part) {
			s.t.Errorf("%s is %s, without %s", key, value, part)
		}
	}
}

// bulk resolves what the open review shows, by way of a dry run, and returns to the groups.
func (b *tab) bulk(action string, matched int) {
	b.t.Helper()
	b.press(fmt.Sprint("Resolve all ", matched))
	b.keys(action)
	b.typeInto("reason", "reviewed")
	b.inspect("bulk")
	b.keys(kb.Enter)
	b.see("Dry run", "planned", fmt.Sprint("Would resolve ", matched))
	b.inspect("dry-run")
	b.press(fmt.Sprint("Resolve ", matched))
	b.press("Resolve them")
	b.see("complete", fmt.Sprint("Resolved ", matched))
	b.press("Back to the conflicts")
}

func TestIncidentFromAuditToNoOpenConflicts(t *testing.T) {
	slow.Test(t)
	const edited = taxed + moved + repriced
	b, s := open(t)
	s.badDay()
	s.signIn(b, "on-call", "auditor", "operator", "resolver", "reader")

	b.keys("/rate-fix-7" + kb.Enter)
	b.see("rate-fix-7 via admin")
	b.press("Plan a rollback…")
	b.typeInto("reason", "Wrong rate table"+kb.Enter)
	b.see("The request was refused", "tick “Go back through all time”")
	b.typeInto("run", "2027-q1")
	b.tabTo("suspend")
	b.keys(" ")
	b.inspect("new-plan")
	b.press("Create the plan")
	b.see("planned", fmt.Sprint("Would revert ", policies-edited), "Samples of the targets", "would revert", fmt.Sprint("billing-sync ", taxed))
	b.inspect("plan")
	s.wantIn(policyKey(policies-1), "2027-X")

	b.press("Start…")
	b.press("Start the rollback")
	b.see("complete", fmt.Sprint("Reverted ", policies-edited), fmt.Sprint(edited+invoices, " conflicts still open"))
	b.inspect("rollback")
	s.wantIn(policyKey(policies-1), "2026-B")
	b.press("Keys")
	b.see("Rows 1–100")
	b.inspect("keys")
	b.press("Conflicts")
	b.see(fmt.Sprint(edited+invoices, " open conflicts"))
	b.inspect("groups")
	b.press("Later fields")
	b.see(fmt.Sprint(taxed+moved, " open conflicts"), "billing.tax", "address.street")
	b.inspect("groups-split")

	b.press(fmt.Sprint("Review ", taxed))
	b.see("pricing.premium 1200.50 12005.00 12005.00", "billing.tax 96 96 960")
	b.inspect("review")
	b.press("Light or dark")
	b.inspect("review-other-theme")
	b.press("Light or dark")
	b.bulk("M", taxed) // "Merge…"
	s.wantIn(policyKey(0), `"premium":1200.50`, `"tax":960`)

	b.press(fmt.Sprint("Review ", moved))
	b.bulk("R", moved)
	s.wantIn(policyKey(taxed), "2026-B", "Quay Road")

	b.press(fmt.Sprint("Review ", invoices))
	b.see("The path back to the bad change", "rate-fix-7 the bad change")
	b.inspect("derived")
	b.bulk("K", invoices)
	s.wantIn("invoice/7001", "12005.00")

	b.press(fmt.Sprint("Review ", repriced))
	for i := range repriced {
		b.see(policyKey(taxed+moved+i)+" edited open", "No merge")
		b.keys("2")
		b.see("Afterwards")
		b.keys(kb.Enter)
		b.see("Resolved " + policyKey(taxed+moved+i))
	}
	b.press("← Groups")
	b.see("No open conflicts", "Bulk resolutions")
	b.inspect("done")

	b.keys("gb")
	b.see("Suspended actors")
	b.inspect("rollbacks")
	b.press("Lift…")
	b.press("Lift the suspension")
	b.await("the suspension to go", func() bool { return !strings.Contains(b.text(), "Suspended actors") })

	b.keys("gr")
	b.typeInto("prefix", "policy/"+kb.Enter)
	b.press(policyKey(0))
	b.see("resolve on-call", "pricing.premium 12005.00 → 1200.50")
	b.inspect("timeline")
}

func TestResolveOneOddConflict(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.oddDay()
	s.signIn(b, "<b>on-call</b>", "auditor", "resolver", "reader")
	s.rollBack(b, "odd")
	b.inspect("rollback-odd")
	b.press("Conflicts")
	b.press("Later fields")
	b.see("1 open conflict", oddMarkup)
	b.inspect("groups-odd")
	b.keys("gr")
	b.press(oddKey)
	b.see("This value may be wrong")
	b.press("open conflict")
	b.see("premium 100 1000 1000", oddActor)
	b.inspect("conflict-odd")

	// A decision is about the version that was on the screen.
	s.write(1, func(int) object { return patch(oddKey, "racer", "", raw(`{"late":true}`)) })
	b.keys("3")
	b.see("Afterwards")
	b.inspect("merge-odd")
	b.keys(kb.Enter)
	b.see("The record has changed since you looked")
	b.keys(kb.Escape)
	b.see("racer")

	b.keys("4")
	b.typeInto("value", `{"premium": `)
	b.press("Set")
	b.see("That did not work")
	b.typeInto("value", strings.ReplaceAll(oddValue, ",", " , "))
	b.press("Set")
	b.see("edited resolved")
	if got := s.value(oddKey); got != oddValue {
		t.Errorf("the value that was set is %s, want %s", got, oddValue)
	}
}

func TestBulkTakesOnlyTheGroupThatWasReviewed(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.write(6, func(i int) object { return object{"op": "put", "key": policyKey(i), "value": raw(`{"premium":1}`)} })
	s.write(6, func(i int) object { return patch(policyKey(i), "job", "bad", raw(`{"premium":2}`)) })
	s.write(6, func(i int) object {
		if i < 3 { // a later change to the whole value, which has no field's name
			return object{"op": "put", "key": policyKey(i), "overwrite": true, "value": "closed"}
		}
		return patch(policyKey(i), "desk", "", raw(`{"premium":%d}`, 7-i)) // the last one changes no field
	})
	s.signIn(b, "on-call", "auditor", "resolver")
	s.rollBack(b, "bad")
	b.press("Conflicts")
	b.tabTo("by")
	b.keys(kb.ArrowDown)
	b.press("Apply")
	b.see("6 open conflicts", "(whole value)")
	b.inspect("groups-whole")
	groups := eval[string](b, "location.hash.slice(2)")
	b.press("Review 1")
	b.see("(none)", "Resolve all 1…", policyKey(5)+" edited open")
	b.open(groups)
	b.press("Review 3")
	b.press("Resolve all 3")
	s.write(1, func(int) object { return object{"op": "delete", "key": policyKey(0), "overwrite": true} })
	b.typeInto("reason", "reviewed"+kb.Enter)
	b.see("Would resolve 2", "Changed since 1", policyKey(0)+" changed")
	b.inspect("skipped")
	b.press(policyKey(0))
	b.see("Current No record")
	b.inspect("conflict-deleted")
}
