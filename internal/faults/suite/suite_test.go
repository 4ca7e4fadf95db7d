package suite_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/cli"
	"github.com/harbor-mutual/recant/internal/faults/suite"
	"github.com/harbor-mutual/recant/internal/faults/workload"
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
	if testing.Short() {
		t.Skip("it takes about a minute")
	}
	mix := workload.Light()
	mix.Staff, mix.JobBatch, mix.JobKeys, mix.StoryKeys, mix.ProbeEvery = 8, 200, 2000, 400, 100*time.Millisecond
	o := suite.Options{Dir: t.TempDir(), Seed: 1, Mix: mix, Script: []string{
		"clean stop", "kill", "pause", "isolation", "one-way cut, inward", "clock steps", "power loss",
		"old disk that could outvote", "damaged log", "emptied disk", "power loss of all", "damaged history",
	}}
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
	if result.Rollbacks == 0 || len(result.Report.Failovers) == 0 {
		t.Error("the round finished no rollback, or timed no failover")
	}
}
