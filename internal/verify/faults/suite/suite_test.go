package suite_test

import (
	"os"
	"path/filepath"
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

func play(t *testing.T, o suite.Options) {
	if testing.Short() {
		t.Skip("it takes up to a minute")
	}
	o.Dir, o.Seed, o.Mix = t.TempDir(), 1, workload.Light()
	o.Mix.Staff, o.Mix.JobBatch, o.Mix.JobKeys, o.Mix.StoryKeys = 8, 200, 2000, 400
	o.Mix.ProbeEvery, o.Mix.Resolves = 100*time.Millisecond, true
	result, err := suite.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%v, %d changes, %d rollbacks, failovers %v, worst stall %v",
		result.Faults, result.Changes, result.Rollbacks, result.Report.Failovers, result.WorstStall)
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
}
