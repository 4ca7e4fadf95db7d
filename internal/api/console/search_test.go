package console_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"golang.org/x/text/encoding/unicode"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
)

// seeKeys waits until the audit's rows are for just these keys.
func (b *tab) seeKeys(want ...string) {
	b.t.Helper()
	want = slices.Sorted(slices.Values(want))
	b.await(fmt.Sprintf("rows for %q", want), func() bool {
		got := eval[[]string](b, `[...document.querySelectorAll('tbody td:nth-child(2) a')].map((a) => new URLSearchParams(a.hash.split('?')[1]).get('key'))`)
		return slices.Equal(slices.Sorted(slices.Values(got)), want)
	})
}

// exportCSV exports what the dialog that is open offers, and returns the file and its rows, less the header.
func (b *tab) exportCSV() (file []byte, rows [][]string) {
	b.t.Helper()
	b.see("as on the screen")
	b.press("Export")
	file = b.download(".csv")
	rows, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(file, []byte("\ufeff")))).ReadAll()
	check(b.t, err)
	return file, rows[1:]
}

func (s *site) create(keys ...string) {
	s.write(len(keys), func(i int) object { return object{"op": "put", "key": keys[i], "value": i} })
}

func TestAuditOfAListOfKeys(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.create("policy/1", "policy/2", "policy/3", "policy/007", "policy/a,b", "policy/é")
	s.signIn(b, "internal-audit", "auditor", "operator")

	b.paste("key", "policy/1\r\npolicy/3\r\n\r\npolicy/33\r\n")
	b.keys(kb.Enter)
	b.seeKeys("policy/1", "policy/3")
	b.see("The list has 3 keys", "1 key of 3 has never been written policy/33")
	b.inspect("audit-list")

	b.typeInto("key", `2, 007;"a,b"`+kb.Enter)
	b.see("3 keys of 3 have never been written", "key template")
	b.typeInto("template", "policy/{id}"+kb.Enter)
	b.seeKeys("policy/2", "policy/007", "policy/a,b")

	// The address holds the whole search.
	b.visit(eval[string](b, "location.href"))
	b.seeKeys("policy/2", "policy/007", "policy/a,b")
	b.typeInto("actor", "admin"+kb.Enter)
	b.seeKeys("policy/2", "policy/007", "policy/a,b")

	sheet, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte("Holder\tnumber\r\nAnn\té\r\nBob\t1\r\n"))
	check(t, err)
	b.choose(sheet)
	b.typeInto("template", kb.Enter)
	b.see("The request was refused", "the list of keys: line 1", "Key template")
	b.inspect("audit-list-refused")
	b.typeInto("template", "policy/{number}"+kb.Enter)
	b.seeKeys("policy/é", "policy/1")

	b.press("Plan a rollback…")
	b.typeInto("reason", "two policies")
	b.tabTo("all_time")
	b.keys(" ")
	b.inspect("new-plan-list")
	b.keys(kb.Enter)
	b.see("planned", "keys policy/é, policy/1", "Targets 2")

	b.keys("ga")
	b.typeInto("template", "policy/{id}"+kb.Enter)
	b.see("A key template needs a list of keys")
}

func TestAPasteThatMayBeATableOrOneNumberIsNotSplitIntoKeys(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.create("1", "500", "1001")
	s.signIn(b, "internal-audit", "auditor")
	for pasted, answer := range map[string]string{
		"1001\t500\n1002\t600\n": "may be several cells",
		"p/1, p/2\np/3, p/4":     "may be several cells",
		"1,001\n1,002\n":         "may be several cells",
		"1,001\n":                "may be several cells",
		"7; 12,345,678":          "may be several cells",
		"1,23457E+11":            "1,23457E+11",
	} {
		b.paste("key", `1001,500, 1;"1,001"`)
		b.press("Search")
		b.see("The list has 4 keys")
		b.await("the last refusal to go", func() bool { return !eval[bool](b, `document.body.innerText.includes('was refused')`) })
		b.paste("key", pasted)
		b.press("Search")
		b.see("The request was refused", answer)
	}
}

func TestTheLongestListOfKeys(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.create(policyKey(0), policyKey(9_999), policyKey(10_000))
	s.signIn(b, "internal-audit", "auditor")
	var list bytes.Buffer
	for i := range 10_000 {
		fmt.Fprintln(&list, policyKey(i))
	}
	b.choose(list.Bytes())
	b.press("Search")
	b.seeKeys(policyKey(0), policyKey(9_999))
	b.see("The list has 10,000 keys", "9,998 keys of 10,000 have never been written")
	b.press("Summary")
	b.see("2 changes by hour")
	address := eval[string](b, "location.href")

	b.choose(append(list.Bytes(), policyKey(10_000)...))
	b.press("Search")
	b.see("over 10000 keys")

	// Without its list, the address must not become a search of all keys.
	b.press("Sign out")
	s.signIn(b, "internal-audit", "auditor")
	b.visit(address)
	b.see("Give the list again")
	b.press("Search")
	b.see("Give the list again")
}

func TestOurOwnCSVIsAListOfTheSameKeys(t *testing.T) {
	b, s := open(t)
	odd := []string{"a;-b", "a ", " a", "a\u200f", "-7", "'-7", "a\r\nb", `a\u003b-b`, "a\u200b", "1.23457E+11", `"a"`}
	s.create(odd...)
	s.signIn(b, "internal-audit", "auditor")
	b.seeKeys(odd...)
	b.press("Export…")
	file, _ := b.exportCSV()
	s.create("a", "b")
	b.choose(file)
	b.press("Search")
	b.see(fmt.Sprint("The list has ", len(odd), " keys"))
	b.seeKeys(odd...)
}

func TestCellsFollowTheImportersRule(t *testing.T) {
	examples, err := os.ReadFile("../../readable/testdata/cells.json")
	check(t, err)
	b := openScripted(t, "/none", nil)
	wrong := eval[[]string](b, `import('./js/lib/csv.js').then(({ cellText }) =>
		%s.filter((e) => cellText(e.text, e.json) !== e.cell).map((e) => JSON.stringify([e, cellText(e.text, e.json)])))`, examples)
	if len(wrong) > 0 {
		t.Errorf("these examples are written otherwise:\n%s", strings.Join(wrong, "\n"))
	}
}

func TestExportAndPlanTakeWhatIsTyped(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(4)
	s.signIn(b, "on-call", "auditor", "operator")
	b.see("Oldest first")

	b.typeInto("actor", "job")
	b.press("Export…")
	b.see("Search actor job")
	b.inspect("export-typed")
	if _, rows := b.exportCSV(); len(rows) != 4 {
		t.Errorf("%d rows were exported, want the job's 4", len(rows))
	}
	b.typeInto("key", policyKey(0))
	b.press("Summary")
	b.see("1 change by hour")
	b.typeInto("run", "bad")
	b.press("Plan a rollback…")
	b.typeInto("reason", "one policy"+kb.Enter)
	b.see("planned", "actor job", "run bad", "keys "+policyKey(0), "Targets 1")
}

func TestExportIsOfTheScreensMoment(t *testing.T) {
	b, s := open(t)
	s.create("a", "b")
	s.signIn(b, "internal-audit", "auditor")
	b.seeKeys("a", "b")
	moment := eval[string](b, "document.querySelector('.caption time').title")
	s.create("later")

	b.press("Export…")
	if _, rows := b.exportCSV(); len(rows) != 2 {
		t.Errorf("the screen has 2 rows, and the export %q", rows)
	}
	b.press("Export…")
	b.keys(kb.ArrowDown)
	b.press("Export")
	key := call[struct{ Key string }](s, "GET", "/v1/signing-key", nil).Key
	manifest, err := evidence.CheckExport(bytes.NewReader(b.download(".jsonl")), b.download(".manifest.json"), key)
	check(t, err)
	if cut := fmt.Sprintf("Version %016x", uint64(manifest.Cut)); manifest.Rows != 2 || cut != moment {
		t.Errorf("%d rows are signed at %s, want 2 at %s", manifest.Rows, cut, moment)
	}

	// A search that begins after its own moment is empty, and so is its export.
	b.typeInto("from", "2099-01"+kb.Enter)
	b.see("No change matches")
	b.press("Export…")
	if _, rows := b.exportCSV(); len(rows) != 0 {
		t.Errorf("the screen has no rows, and the export %q", rows)
	}
}

// Each odd name differs from a plain one by a character that a browser would drop.
func TestAFilterNeverAltersAName(t *testing.T) {
	b, s := open(t)
	writes := []object{{"key": "plain", "actor": "ann", "run": "night"}, {"key": "marked", "actor": "\ufeffann"}, {"key": "broken", "run": "night\r"}}
	s.write(len(writes), func(i int) object {
		writes[i]["op"], writes[i]["value"] = "put", i
		return writes[i]
	})
	s.signIn(b, "ops", "auditor", "operator")

	b.open("audit?actor=%EF%BB%BFann")
	b.seeKeys("marked")
	id := b.plan("from=2001-01&actor=%EF%BB%BFann", false)
	if got := call[struct{ Select struct{ Actor string } }](s, "GET", "/v1/rollbacks/"+id, nil).Select.Actor; got != "\ufeffann" {
		t.Errorf("the plan selects the actor %q", got)
	}

	b.open("audit?run=night%0D")
	b.seeKeys("broken")
	b.press("Plan a rollback…")
	b.see(`Run "night\u000d" has a line break`)
	b.typeInto("run", "night"+kb.Enter)
	b.seeKeys("plain")

	for _, page := range []string{"plan?run=night%0D", "conflicts?prefix=a%0A&id=" + id} {
		b.open(page)
		if !eval[bool](b, "[...document.querySelectorAll('form input')].some((input) => input.validity.customError)") {
			t.Errorf("%s can be sent with another name", page)
		}
	}
}
