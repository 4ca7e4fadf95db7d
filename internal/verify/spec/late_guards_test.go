package spec

import (
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestARollbacksGuardsGoByCommitTimes(t *testing.T) {
	t.Parallel()
	start(t).runAll(map[string]func(caller){"before from": warnsOfAMemberStoredPastFrom, "reverts": refusesARevertStoredPastTo, "trial": triesWholeTransactions, "preview": previewsCommitTimes})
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

func triesWholeTransactions(c caller) {
	made := c.jobsTransaction().Results
	commit, late := min(made[0].Version, made[1].Version), max(made[0].Version, made[1].Version)
	tried := func(body object) int {
		body["prefix"], body["rule"] = c.space, "false"
		return decode[struct {
			Total int `json:"total"`
		}](c.call("POST", "/v1/guards/try", body).ok()).Total
	}
	same(c.T, "the changes up to a member's version", tried(object{"from": commit, "to": late}), 2)
	same(c.T, "those from it", tried(object{"from": late}), 0)
}

func previewsCommitTimes(c caller) {
	type timed struct {
		Time string `json:"time"`
	}
	c.jobsTransaction()
	commit := decode[timed](c.get(c.name("b")).ok())
	samples := decode[struct {
		Samples []timed `json:"samples"`
	}](c.call("GET", rollbackPath(c.plan(c.everythingBy("job")))+"/preview", nil).ok()).Samples
	same(c.T, "the samples' times", samples, []timed{commit, commit})
}
