package console_test

import (
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/client"
)

func TestChoosingAnHourOnlyNarrowsASearch(t *testing.T) {
	b, s := open(t)
	var versions []client.Version
	for _, key := range []string{"before", "bad", "after"} {
		version, err := client.ParseVersion(s.write(1, func(int) object { return object{"op": "put", "key": key, "value": 1} })[0])
		check(t, err)
		versions = append(versions, version)
	}
	s.signIn(b, "on-call", "auditor")
	b.typeInto("from", versions[1].Time().Format("2006-01-02 15:04:05.000000000"))
	b.typeInto("to", versions[2].String()+kb.Enter)
	b.seeKeys("bad")
	b.press("Summary")
	b.see("1 change by hour")
	b.visit(eval[string](b, "document.querySelector('.hours a').href.replace(/&?view=summary/, '')"))
	b.see("Oldest first")
	b.seeKeys("bad")
}
