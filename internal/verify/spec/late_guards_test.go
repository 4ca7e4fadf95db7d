package spec

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestARollbacksGuardsGoByCommitTimes(t *testing.T) {
	t.Parallel()
	start(t).runAll(map[string]func(caller){"before from": warnsOfAMemberStoredPastFrom, "reverts": refusesARevertStoredPastTo})
}

func (c caller) jobsTransaction() committed {
	return c.actingFor("job").commit(object{"op": "put", "key": c.name("a"), "value": 1}, object{"op": "put", "key": c.name("b"), "value": 1})
}

func warnsOfAMemberStoredPastFrom(c caller) {
	late := c.jobsTransaction().Results[1]
	id := c.plan(filter{Actor: []string{c.name("job")}, Keys: []string{late.Key}, From: late.Version})
	got := decode[warned](c.call("GET", rollbackPath(id), nil).ok())
	same(c.T, "before_from", got.BeforeFrom, []earlier{{c.name("job"), 1, late.Version, late.Version}})
}

func refusesARevertStoredPastTo(c caller) {
	c.jobsTransaction()
	undo := c.undo(c.everythingBy("job")).ID
	reverts := decode[struct {
		Changes []change `json:"changes"`
	}](c.call("POST", "/v1/audit", filter{Rollback: undo}).ok()).Changes
	revert := slices.MaxFunc(reverts, func(a, b change) int { return strings.Compare(a.Version, b.Version) })
	key, commit := revert.Key, revert.Txn[:len(hlc.Max.String())]
	c.call("POST", "/v1/rollbacks", object{"select": filter{Keys: []string{key}, From: commit, To: revert.Version, Reverts: "skip"}, "dry_run": true}).ok()
	c.call("POST", "/v1/rollbacks", object{"select": filter{Keys: []string{key}, From: commit, To: revert.Version}, "dry_run": true}).fails("invalid")
}
