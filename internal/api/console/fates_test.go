package console_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// books is one case's part of a shared cluster: the keys under a prefix, and the run of that name.
type books struct {
	*tab
	site   *site
	prefix string
	id     string
}

// inBooks runs some cases in one browser, on one cluster.
func inBooks(t *testing.T, cases map[string]func(*books)) {
	b, s := open(t)
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			k := &books{tab: new(*b), site: &site{s.Cluster, t, s.url}, prefix: name + "/"}
			k.t = t
			k.site.signIn(k.tab, "ann", "auditor", "operator", "reader", "resolver")
			run(k)
		})
	}
}

func (k *books) put(key string, value any) object {
	return object{"op": "put", "key": k.prefix + key, "value": value}
}

func (k *books) patch(key string, fields object) object {
	return object{"op": "patch", "key": k.prefix + key, "patch": fields, "unconditional": true}
}

func (k *books) bad(writes ...object) {
	call[object](k.site, "POST", "/v1/transact", object{"run": k.prefix, "writes": writes})
}

// clerk makes a good transaction.
func (k *books) clerk(writes ...object) {
	call[object](k.site, "POST", "/v1/transact", object{"writes": writes})
}

// charge opens an account, and has the bad run take a fee from it and add a line for that.
func (k *books) charge() {
	k.clerk(k.put("account", object{"balance": 100}))
	k.bad(k.patch("account", object{"balance": 70}), k.put("line", object{"fee": 30}))
}

func (k *books) rollBack(dry bool, end string) {
	k.id = call[struct{ ID string }](k.site, "POST", "/v1/rollbacks", object{"select": object{"run": k.prefix}, "dry_run": dry}).ID
	k.await("the rollback's end", func() bool { return call[object](k.site, "GET", "/v1/rollbacks/"+k.id, nil)["state"] == end })
}

func (k *books) undoAndOpen(key string) {
	k.rollBack(false, "complete")
	k.open("conflict?id=" + k.id + "&key=" + k.prefix + key)
}

func (k *books) wantConflicts(filter, want string) {
	k.t.Helper()
	var keys []string
	for _, c := range call[struct{ Conflicts []struct{ Key string } }](k.site, "GET", "/v1/rollbacks/"+k.id+"/conflicts?"+filter, nil).Conflicts {
		keys = append(keys, strings.TrimPrefix(c.Key, k.prefix))
	}
	if got := strings.Join(keys, " "); got != want {
		k.t.Errorf("the conflicts with %s are %q, want %q", filter, got, want)
	}
}

func (k *books) signInWithin(role string, keys ...string) {
	for i := range keys {
		keys[i] = k.prefix + keys[i]
	}
	grant := object{"subject": "limited", "roles": []string{role}, "prefixes": keys}
	k.visit(console.SignInURL(k.site.url, call[struct{ Token string }](k.site, "POST", "/v1/tokens", grant).Token))
	k.see("limited")
}

func TestEachRecordsFateIsShownBeforeConfirming(t *testing.T) {
	slow.Test(t)
	inBooks(t, map[string]func(*books){
		"merge": aMergeDeletesOneAndLeavesAnother, "large": aKeepInALargeUnitSettlesOne, "set": aSetWarnsAndDividesNothing,
		"moved": aLinkedEditIsShownAfterARefusal, "alone": aJobSaysThatItDivides, "stuck": aMergeIsOfferedOnlyToAWholeSet,
		"review": theListFollowsAResolve, "plan": theKeysSayWhichAreDeleted, "outside": aForecastKeepsToTheTokensPrefixes,
		"own": aMergeSaysThatItDeletesItsOwnRecord, "bulk": aBulkMergeErasesNoLaterWork,
	})
}

func aMergeSaysThatItDeletesItsOwnRecord(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"phone": "555"}))
	k.undoAndOpen("line")
	k.press("Merge…")
	k.see("This deletes the record", "Afterwards No record", "own/account Is changed")
	k.inspect("fates-merge-deletes")
	k.press("Cancel")
	k.open("conflict?id=" + k.id + "&key=own/account")
	k.press("Merge…")
	k.see("This deletes 1 linked record")
	k.lacks("This deletes the record")
}

func aBulkMergeErasesNoLaterWork(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"phone": "555"}))
	k.rollBack(false, "complete")
	k.open("review?id=" + k.id + "&kind=edited&mergeable=true")
	k.press("Resolve all 1…")
	k.typeInto("reason", "checked"+kb.Enter)
	k.see("This would delete records", "Would delete 1 record", "include any records that transactions link")
	k.lacks("later work")
	k.inspect("fates-bulk-merge")
	k.press("Resolve 2…")
	k.press("Resolve them")
	k.see("This deleted records")
	k.lacks("later work")
}

func aMergeDeletesOneAndLeavesAnother(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"orders": 1}), k.put("order", object{"item": "pen"}))
	k.undoAndOpen("account")
	k.press("Keep…")
	k.see("merge/line Is kept as it is", "merge/order Is kept as it is")
	k.tabTo("alone")
	k.keys(" ")
	k.see("merge/line Stays open", "merge/order Stays open")
	k.press("Cancel")
	k.press("Merge…")
	k.see("This deletes 1 linked record", "merge/line Is deleted", "merge/order Stays open")
	k.inspect("fates-merge")
	k.press("Merge")
	k.see("How it was settled")
	k.wantConflicts("state=open", "order")
}

func aKeepInALargeUnitSettlesOne(k *books) {
	k.clerk(k.put("total", object{}))
	for n := range 12 {
		writes := []object{k.patch("total", object{"n": n})}
		for i := range 90 {
			writes = append(writes, k.put(fmt.Sprint(n, "-", i), object{}))
		}
		k.bad(writes...)
	}
	k.undoAndOpen("0-0")
	k.press("Keep…")
	k.see("This settles only this record. The linked conflicts stay open.")
	k.press("Cancel")
	k.press("Restore…")
	k.see("This cannot be done with the linked records")
	k.lacks("also settles")
	k.inspect("fates-large")
}

func aSetWarnsAndDividesNothing(k *books) {
	k.clerk(k.put("cash", object{"balance": 100}), k.put("savings", object{"balance": 100}))
	k.bad(k.patch("cash", object{"balance": 70}), k.patch("savings", object{"balance": 130}))
	k.clerk(k.patch("savings", object{"phone": "555"}))
	k.undoAndOpen("cash")
	k.press("Set…")
	k.tabTo("others")
	k.keys("R")
	k.see("It drops what admin wrote to phone in set/savings")
	k.inspect("fates-set")
	k.press("Cancel")
	k.press("Set…")
	k.see("set/savings Is changed balance 130 → 100")
	k.press("Set")
	k.see("How it was settled")
	k.site.wantIn("set/cash", `"balance":100`)
	k.site.wantIn("set/savings", `"balance":100`, "555")
}

func aLinkedEditIsShownAfterARefusal(k *books) {
	k.charge()
	k.clerk(k.patch("line", object{"note": "first"}))
	k.undoAndOpen("account")
	k.press("Restore…")
	k.see("This erases later work in linked records")
	k.clerk(k.patch("line", object{"note": "second thoughts"}))
	k.press("Restore")
	k.see("has changed since you looked")
	k.press("Cancel")
	k.see("1 linked record changed since you first looked", "second thoughts")
	k.inspect("fates-moved")

	k.do(chromedp.EmulateViewport(390, 1400))
	defer k.do(chromedp.EmulateViewport(1360, 860))
	if lines := eval[int](k.tab, "document.querySelector('td a.mono').getClientRects().length"); lines != 1 {
		k.t.Errorf("on a phone, a short key takes %d lines", lines)
	}
	k.press("Restore…")
	k.see("moved/line Is deleted")
	k.inspect("fates-phone")
}

func aJobSaysThatItDivides(k *books) {
	const warning = "Each record is settled alone, even if that divides a transaction"
	k.charge()
	k.clerk(k.patch("account", object{"phone": "555"}))
	k.rollBack(false, "complete")
	job := call[struct{ ID string }](k.site, "POST", "/v1/rollbacks/"+k.id+"/resolutions", object{"action": "merge", "alone": true, "dry_run": true}).ID
	k.open("resolution?id=" + k.id + "&job=" + job)
	k.see(warning)
	k.press("Resolve 2…")
	k.await("the dialog's warning", func() bool { return strings.Count(k.text(), warning) == 2 })
}

func aMergeIsOfferedOnlyToAWholeSet(k *books) {
	k.charge()
	k.clerk(k.patch("line", object{"fee": 35}))
	k.clerk(k.put("x", object{"n": 1}))
	k.bad(k.patch("x", object{"n": 2}), k.put("y", object{}))
	k.clerk(k.patch("x", object{"phone": "555"}))
	k.undoAndOpen("account")
	k.wantConflicts("mergeable=true", "x y")
	k.wantConflicts("mergeable=false", "account line")
	k.see("No merge (a transaction links it to a conflict that cannot be merged)")
	job := call[struct{ ID string }](k.site, "POST", "/v1/rollbacks/"+k.id+"/resolutions", object{"action": "merge", "filter": object{"mergeable": true}}).ID
	k.open("resolution?id=" + k.id + "&job=" + job)
	k.see(job+" complete", "Matched 2", "Resolved 2")
	k.wantConflicts("state=open", "account line")
}

func theListFollowsAResolve(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"orders": 1}), k.put("order", object{}))
	k.rollBack(false, "complete")
	k.open("review?state=open&id=" + k.id)
	k.press("Merge…")
	k.inspect("fates-review")
	k.press("Merge")
	k.see("review/account resolved review/line resolved review/order open")
}

func theKeysSayWhichAreDeleted(k *books) {
	k.charge()
	k.site.write(36, func(i int) object {
		return object{"op": "put", "key": fmt.Sprint(k.prefix, "new", i), "value": i, "run": k.prefix}
	})
	wantList := func(deleted, reverted string) {
		k.open("keys?id=" + k.id)
		k.see("plan/account "+reverted, "plan/line "+deleted)
		if n := strings.Count(k.text(), deleted); n != 37 {
			k.t.Errorf("%d keys say %q, want 37", n, deleted)
		}
		k.open("keys?outcome=deleted&id=" + k.id)
		k.see("plan/line " + deleted)
		k.lacks("plan/account")
		if n := k.count("tbody tr"); n != 37 {
			k.t.Errorf("%d deletions are listed, want 37", n)
		}
	}
	k.rollBack(true, "planned")
	wantList("would delete", "would revert")
	k.rollBack(false, "complete")
	wantList("deleted", "reverted")
}

func aForecastKeepsToTheTokensPrefixes(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"phone": "555"}))
	k.signInWithin("resolver", "account")
	k.undoAndOpen("account")
	k.press("Restore…")
	k.see("This cannot be done with the linked records", "outside the token's prefixes")
	k.lacks("outside/line")
}

func TestTheConsoleFindsWhatItShows(t *testing.T) {
	slow.Test(t)
	inBooks(t, map[string]func(*books){
		"auditor": aLimitedAuditorOpensATransaction, "resolver": aLimitedResolverSeesItsOwn, "time": aMembersTimeFindsIt,
		"space": aLookupTrimsItsValues, "file": aFileWithABadValueWritesNothing,
	})
}

func aLimitedAuditorOpensATransaction(k *books) {
	k.charge()
	k.signInWithin("auditor", "account", "acc", "line")
	k.open("record?key=auditor/line")
	k.press("20")
	k.press(call[struct{ Changes []struct{ Txn string } }](k.site, "POST", "/v1/audit", object{"run": k.prefix}).Changes[0].Txn)
	k.see("Changed together", "auditor/account admin")
	if n := k.count("dialog:last-of-type tbody tr"); n != 2 {
		k.t.Errorf("the transaction has %d rows, want 2", n)
	}
}

func aLimitedResolverSeesItsOwn(k *books) {
	k.charge()
	k.clerk(k.patch("account", object{"phone": "555"}))
	k.rollBack(false, "complete")
	k.signInWithin("resolver", "account", "line")
	k.open("rollbacks")
	k.press("See yours")
	k.see("resolver/account open resolver/line open")
	k.inspect("limited-review")
	k.lacks("does not allow")
	k.press("← Groups")
	k.see("Under resolver/account 1 open conflict", "Under resolver/line 1 open conflict")
}

func aMembersTimeFindsIt(k *books) {
	k.charge()
	k.open("audit?run=time/")
	k.see("time/account", "time/line")
	const times = "[...document.querySelectorAll('tbody time')].map((time) => time.textContent)"
	audited := eval[[]string](k.tab, times)
	k.open("records?prefix=time/")
	k.see("time/account", "time/line", "About")
	eval[[]any](k.tab, "[...document.querySelectorAll('tbody button')].map((button) => button.click())")
	k.await("the exact times", func() bool { return k.count("tbody time") == 2 })
	for _, shown := range append(audited, eval[[]string](k.tab, times)...) {
		k.open("audit?run=time/&from=" + url.QueryEscape(shown))
		k.see("time/account", "time/line")
	}
}

func aLookupTrimsItsValues(k *books) {
	k.clerk(k.put("early", object{"due": "2027-02-01"}), k.put("late", object{"due": "2027-04-01"}))
	call[object](k.site, "PUT", "/v1/indexes/due", object{"prefix": k.prefix, "field": "due"})
	k.await("the index", func() bool { return call[object](k.site, "GET", "/v1/indexes/due", nil)["state"] == "ready" })
	k.open("lookup?index=due&from=%202027-03-01")
	k.see("space/late")
	k.lacks("space/early")
	k.press("Add…")
	k.typeInto("field", "due"+kb.Enter)
	if k.count("input[name=name]:invalid") != 1 {
		k.t.Error("an index needs no name")
	}
}

func aFileWithABadValueWritesNothing(k *books) {
	k.bad(k.put("a", object{}))
	k.bad(k.put("b", object{}))
	versions := k.site.write(2, func(i int) object { return k.patch("ab"[i:i+1], object{"n": 1}) })
	k.rollBack(false, "complete")
	k.site.signIn(k.tab, "rita", "resolver")
	k.open("review?id=" + k.id)
	k.press("Resolve from a file…")
	k.typeInto("reason", "checked")
	for value, fault := range map[string]string{
		`[{"n":1,"\u006e":2}]`: `The name "n" is given twice`,
		`1,"value":2`:          `The name "value" is given twice`,
		`"\ud800"`:             "A string has half",
		strings.Repeat("[", 101) + strings.Repeat("]", 101): "The value is nested",
		`"` + strings.Repeat("é", 1<<19) + `"`:              "The value is 1048578 bytes",
	} {
		const row = `{"key":"file/%s","current_version":%q,"value":%s}` + "\n"
		k.chooseAt("file", fmt.Appendf(nil, row+row, "a", versions[0], `{"n":{"n":"n"},"m":[{"n":1},{"n":1}]}`, "b", versions[1], value))
		k.press("Resolve them")
		k.see("Nothing was written, because of line 2. " + fault)
	}
	k.wantConflicts("state=open", "a b")

	// The node too names the item's fault, and not a role that the caller lacks.
	batch := fmt.Sprintf(`{"writes":[{"op":"put","key":"file/a","if_version":%q,"resolves":%[2]q,"value":1},{"op":"put","key":"file/b","resolves":%[2]q,"value":{"n":1,"n":2}}]}`, versions[0], k.id)
	reply := eval[string](k.tab, `fetch('/v1/write', {method: 'POST', body: %q, headers: {'Idempotency-Key': 'k', Authorization: 'Bearer ' + sessionStorage['recant.token']}}).then((r) => r.text())`, batch)
	if !strings.Contains(reply, "duplicate") {
		k.t.Errorf("a batch with a repeated name got %s", reply)
	}
}
