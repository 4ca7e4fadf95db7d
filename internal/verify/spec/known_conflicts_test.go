package spec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func testKnownConflictBugs(c caller) {
	c.runAll(map[string]func(caller){
		"overwritten": testMergeAfterAnOverwrite,
		"overtaken":   testReviewOfAnOvertakenKey,
	})
}

func (c caller) detailOf(id, key string) page {
	c.Helper()
	return c.list(rollbackPath(id)+"/conflicts/"+key, 10)
}

// A job removes a field, and a clerk then replaces the whole record with one that lacks it too.
func testMergeAfterAnOverwrite(c caller) {
	key := c.name("k")
	c.set(key, raw(`{"premium":1,"iban":"DE01"}`))
	c.actingFor("job").set(key, raw(`{"premium":1}`))
	c.actingFor("ann").set(key, raw(`{"premium":2}`))
	var broken error
	if merged := c.detailOf(c.undo(c.everythingBy("job")).ID, key).Merged; strings.Contains(string(merged), "iban") {
		broken = fmt.Errorf("the merge %s puts back a field that the overwrite left out", merged)
	}
	knownbug.Shows(c.T, "merge-refills-overwritten-record", broken)
}

// Undoing the first rollback brings ann's change back, and overtakes the second. A restore for the undo of that one discards it again.
func testReviewOfAnOvertakenKey(c caller) {
	key := c.name("k")
	c.set(key, raw(`{"p":1,"q":1}`))
	c.actingFor("ann").set(key, raw(`{"p":2,"q":1}`))
	first := c.undo(c.everythingBy("ann")).ID
	c.actingFor("bob").set(key, raw(`{"p":1,"q":2}`))
	second := c.undo(c.everythingBy("bob")).ID
	c.undo(filter{Rollback: first})
	c.wantValue(key, `{"p":2,"q":1}`)
	detail := c.detailOf(c.undo(filter{Rollback: second}).ID, key)
	same(c.T, "what a restore would write", string(detail.Before), `{"p":1,"q":2}`)
	var broken error
	if !slices.Contains(detail.Actors, c.name("ann")) {
		broken = fmt.Errorf("a restore would discard ann's change, and the later actors are %q", detail.Actors)
	}
	knownbug.Shows(c.T, "overtaken-review-omits-older-change", broken)
}
