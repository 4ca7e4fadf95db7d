package console_test

import (
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

var conflicts = flag.Int("conflicts", 1_000_000, "how many conflicts BenchmarkLargeIncident makes, a multiple of 5,000")

// BenchmarkLargeIncident takes a real cluster through a large rollback and a bulk merge, and reports how
// long each step keeps its user waiting. One node dies during the rollback, and another during the merge.
func BenchmarkLargeIncident(t *testing.B) {
	const batch, writers = 5000, 4
	b, s := open(t)
	b.patience = 10 * time.Minute
	var seeding sync.WaitGroup
	for w := range writers {
		seeding.Go(func() {
			for first := w * batch; first < *conflicts; first += writers * batch {
				key := func(i int) string { return fmt.Sprintf("policy/%07d", first+i) }
				s.write(batch, func(i int) object { return object{"op": "put", "key": key(i), "value": raw(`{"premium":100}`)} })
				s.write(batch, func(i int) object { return patch(key(i), "rate-fix-7", "bad", raw(`{"premium":1000}`)) })
				s.write(batch, func(i int) object { return patch(key(i), "billing", "", raw(`{"tax":80}`)) })
			}
		})
	}
	seeding.Wait()
	all := message.NewPrinter(language.English).Sprint(*conflicts)
	step := func(name string, act func(), texts ...string) {
		began := time.Now()
		act()
		b.see(texts...)
		t.ReportMetric(time.Since(began).Seconds(), "s/"+name)
		b.inspect("large-" + name)
	}
	press := func(name string) func() { return func() { b.press(name) } }
	keys := func(keys string) func() { return func() { b.keys(keys) } }

	s.signIn(b, "on-call", "auditor", "operator", "resolver")
	step("audit", keys("/rate-fix-7"+kb.Enter), "rate-fix-7 via admin")
	b.press("Plan a rollback…")
	b.typeInto("run", "bad")
	b.typeInto("reason", "Wrong rate table")
	step("plan", keys(kb.Enter), "No record has been written yet", "Samples of the targets")
	b.press("Start…")
	b.press("Start the rollback")
	b.await("the first decisions", func() bool {
		return strings.Contains(b.text(), "running") && !strings.Contains(b.text(), " 0 keys decided")
	})
	step("pause", press("Pause"), "paused", "Stopped")
	b.press("Resume…")
	b.press("Resume the rollback")
	step("rollback", func() { s.Kill(2) }, all+" conflicts still open")
	s.Restart(2)
	s.AwaitReady(2)

	step("groups", press("Review conflicts"), all+" open conflicts")
	step("review", press("Review "+all), "policy/0000000 edited open", "Resolve all "+all)
	step("next-row", keys("j"), "policy/0000001 edited open")
	step("next-page", keys("]"), "Rows 101–200", "policy/0000100 edited open")
	t.ReportMetric(float64(b.count("*")), "elements")

	b.press("Resolve all")
	b.typeInto("reason", "The tax is recomputed nightly")
	step("dry-run", keys(kb.Enter), "Resolve "+all+"…")
	b.press("Resolve " + all)
	b.press("Resolve them")
	b.see("Bulk resolution")
	step("merge", func() { s.Kill(1) }, "Back to the conflicts", "Resolved "+all)
	step("recount", press("Back to the conflicts"), "No open conflicts")
	s.wantIn("policy/0000000", `{"premium":100,"tax":80}`)
	t.ReportMetric(0, "ns/op")
}
