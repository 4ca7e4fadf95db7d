package spec

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestGoingBackToATime(t *testing.T) {
	t.Parallel()
	start(t).runAll(map[string]func(caller){
		"reverts in the range":   testRevertsInTheRange,
		"reverts outside it":     testRevertsOutsideTheRange,
		"a job and its rollback": testJobAndRollbackInTheRange,
		"deleted records":        testDeletedRecords,
		"random histories":       testRandomHistoriesThatIncludeReverts,
	})
}

func testRevertsInTheRange(c caller) {
	key, bad := c.spoilt("policy")
	first := c.undo(c.everythingBy("job")).ID
	since := filter{Prefix: c.space, From: c.tick(bad.Version, 1)}
	for _, selector := range []filter{since, {Keys: []string{key}, From: since.From}, {Prefix: c.space, AllTime: true}} {
		for _, dryRun := range []bool{true, false} {
			refusal := c.call("POST", "/v1/rollbacks", object{"select": selector, "dry_run": dryRun}).fails("invalid").Error.Message
			if !strings.Contains(refusal, first) {
				c.Errorf("the refusal %q does not name %s", refusal, first)
			}
		}
	}
	for _, selector := range []filter{
		{Rollback: first, Reverts: "skip"}, {Changes: []ref{bad.ref()}, Reverts: "include"}, {Reverts: "include"}, {From: since.From, Reverts: "all"},
	} {
		c.call("POST", "/v1/rollbacks", object{"select": selector}).fails("invalid")
	}

	since.Reverts = "skip"
	same(c.T, "the targets without the reverts", c.undo(since).Counts["targets"], 0)
	since.Reverts = "include"
	second := c.undo(since)
	same(c.T, "the choice in the status", second.Select["reverts"], any("include"))
	same(c.T, "the value", c.get(key).Value, c.getAsOf(key, bad.Version).Value)
	c.wantWarned(first, warned{UndoneBy: []nameCount{{second.ID, 1}}}, second.ID)
}

func testRevertsOutsideTheRange(c caller) {
	key, bad := c.spoilt("policy")
	other := c.name("letter")
	c.set(other, 1)
	c.undo(c.everythingBy("job"))
	revert := c.get(key).Version
	c.plan(filter{Prefix: c.space, From: bad.Version, To: revert})
	c.plan(filter{Prefix: c.space, From: c.tick(revert, 1)})
	c.plan(filter{Prefix: other, From: bad.Version})
	c.plan(filter{Keys: []string{other}, From: bad.Version})
	c.call("POST", "/v1/rollbacks", object{"select": filter{Prefix: c.space, From: revert, To: c.tick(revert, 1)}}).fails("invalid")
}

func testJobAndRollbackInTheRange(c caller) {
	key, bad := c.spoilt("policy")
	first := c.undo(c.everythingBy("job")).ID
	c.edit("bob", key, object{"tax": 1})
	cut := c.undo(filter{Prefix: c.space, From: bad.Version, Reverts: "include"}).Cut
	again := c.undo(filter{Prefix: c.space, From: bad.Version, To: c.tick(cut, 1), Reverts: "include"})
	same(c.T, "the keys that a repeat finds undone", again.Counts["already_undone"], 1)
	same(c.T, "the value", c.get(key).Value, raw(`{"premium":100}`))
	c.wantWarned(first, warned{}) // its target has not come back
}

func testDeletedRecords(c caller) {
	job := c.actingFor("job")
	c.spoilt("edited")
	created, revived, fleeting := c.numbered("new", 7), c.name("a revived one"), c.name("fleeting")
	job.setAll(created, 1)
	c.set(revived, 1)
	c.delete(revived, object{"overwrite": true}).ok()
	job.set(revived, 2)
	job.set(fleeting, 1)
	job.delete(fleeting, object{"overwrite": true}).ok()

	id := c.plan(c.everythingBy("job"))
	n := c.status(id).Counts
	same(c.T, "the plan's reverted and deleted", []int{n["reverted"], n["deleted"]}, []int{10, 8})
	type sample struct {
		Deleted bool `json:"deleted"`
	}
	preview := decode[struct {
		DeletedKeys []string `json:"deleted_keys"`
		Samples     []sample `json:"samples"`
	}](c.call("GET", rollbackPath(id)+"/preview", nil).ok())
	same(c.T, "the deleted keys", preview.DeletedKeys, append([]string{revived}, created[:4]...))
	same(c.T, "the samples", preview.Samples, []sample{{true}, {false}, {false}, {true}, {true}})

	c.set(created[0], 2)
	c.control(id, "start").ok()
	same(c.T, "the records deleted", c.await(id, "complete").Counts["deleted"], 7)
}

func testRandomHistoriesThatIncludeReverts(c caller) {
	slow.Test(c.T)
	c.forSeeds(max(1, *seeds/4), func(c caller, rng *rand.Rand) {
		s := newStory(c, rng)
		s.including = true
		s.play(70)
		s.checkAll()

		then := pick(rng, s.log.all()).Version
		s.create(filter{Prefix: c.space, From: c.tick(then, 1), Reverts: "include"}, false)
		for _, key := range s.log.keys() {
			same(c.T, "the value of "+key, c.get(key).Value, c.getAsOf(key, then).Value)
		}
	})
}
