package suite_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/cli"
	"github.com/harbor-mutual/recant/internal/verify/faults/suite"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

// TestMain lets this test's binary serve as the nodes' program.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Main())
	}
	m.Run()
}

// TestShortForm is one round of the main faults that need no privileges, under a load that suits two cores.
func TestShortForm(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Script: []string{
		"clean stop", "rolling restart", "kill", "pause", "isolation", "one-way cut, inward", "clock steps", "power loss",
		"old disk that could outvote", "damaged log", "emptied disk", "power loss of all", "damaged history",
	}})
}

func TestShortFormOfReboots(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Script: []string{"kill", "old machine", "power cut and a vouch"}})
}

func TestShortFormWithFiveReplicas(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Nodes: 5, Replicas: 5, Script: []string{"kill", "reboots beside a dead node", "old machine"}})
}

func TestShortFormWithMovingMembers(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Nodes: 5, Moving: true, Script: []string{"join", "drain", "removal", "zone lost for good"}})
}

func TestShortFormAcrossARestore(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Restore: true, SmallCaches: true, DirectReads: true, Script: []string{"isolation", "power loss"}})
}

func TestShortFormAcrossADirectRestore(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Restore: true, Direct: true, Archive: true, SmallCaches: true, Script: []string{"kill", "emptied disk"}})
}

func TestShortFormWithAnArchive(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Archive: true, SmallCaches: true, Script: []string{"power loss", "emptied disk"}})
}

func TestShortFormWithAFailingArchive(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{Archive: true, SmallCaches: true, Script: []string{"kill", "archive garbled", "archive unmounted", "crash while healing"}})
}

func TestShortFormOfHealing(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{SmallSegments: true, Script: []string{"kill", "disks replaced in turn"}})
}

func TestShortFormAmidSplits(t *testing.T) {
	slow.Test(t)
	play(t, suite.Options{SplitInto: 16, Archive: true, Script: []string{"old disk that could outvote", "isolation", "power loss of all", "kill", "kill"}})
}

func TestShortFormWithTransactions(t *testing.T) {
	slow.Test(t)
	result := playMix(t, shortMix().WithTransactions(), suite.Options{Script: []string{
		"kill", "pause", "isolation", "partial partition", "clean stop", "power loss of all", "emptied disk",
	}})
	requireCases(t, result, "atomic-transactions", "checks-hold", "isolated-transactions", "whole-units", "settled-together", "exact-lookups", "honest-repairs", "guards-hold", "replays-agree")
}

func TestShortFormWithAWeakNodeAndACrowd(t *testing.T) {
	slow.Test(t)
	result := playMix(t, shortMix(), suite.Options{SmallNodes: true, Script: []string{"kill", "weak node", "crowd"}})
	if result.Faults["weak node"] == 0 || result.Faults["crowd"] == 0 {
		t.Errorf("no promise was broken, but of the faults only %v took effect: they need about four free cores", result.Faults)
	}
}

func TestShortFormAcrossAGap(t *testing.T) {
	slow.Test(t)
	result := playMix(t, shortMix().WithTransactions(), suite.Options{Gap: true, Script: []string{"kill"}})
	requireCases(t, result, "lost-only-in-gaps", "gaps-reviewed")
}

func TestShortFormAcrossALostRegion(t *testing.T) {
	slow.Test(t)
	result := playMix(t, shortMix().WithTransactions(), suite.Options{Region: true, Script: []string{"kill"}})
	requireCases(t, result, "lost-only-in-gaps", "atomic-transactions")
}

func requireCases(t *testing.T, result *suite.Result, promises ...string) {
	for _, r := range result.Report.Results {
		if !slices.Contains(promises, r.Promise) {
			continue
		}
		if t.Logf("%s: %d cases", r.Promise, r.Checked); r.Checked == 0 {
			t.Errorf("the round had no case of %s", r.Promise)
		}
	}
}

func shortMix() workload.Mix {
	mix := workload.Light()
	mix.Staff, mix.JobBatch, mix.JobKeys, mix.StoryKeys = 8, 200, 2000, 400
	mix.ProbeEvery, mix.Resolves = 100*time.Millisecond, true
	return mix
}

func play(t *testing.T, o suite.Options) { playMix(t, shortMix(), o) }

func playMix(t *testing.T, mix workload.Mix, o suite.Options) *suite.Result {
	if testing.Short() {
		t.Skip("it takes up to a minute")
	}
	o.Dir, o.Seed, o.Mix = t.TempDir(), 1, mix
	result, err := suite.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%v, %d changes, %d rollbacks, %d vouches, %d refills, failovers %v, worst stall %v",
		result.Faults, result.Changes, result.Rollbacks, result.Vouches, result.Refills, result.Report.Failovers, result.WorstStall)
	if err := result.Err(); err != nil {
		faults, _ := os.ReadFile(filepath.Join(o.Dir, "faults.log")) // it only adds detail
		t.Fatalf("%v\n%s", err, faults)
	}
	if result.Groups < o.SplitInto {
		t.Errorf("the round ended with %d groups", result.Groups)
	}
	if result.Rollbacks == 0 || len(result.Report.Failovers) == 0 {
		t.Error("the round finished no rollback, or timed no failover")
	}
	return result
}
