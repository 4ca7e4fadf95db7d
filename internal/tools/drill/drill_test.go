package drill_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/cli"
	"github.com/harbor-mutual/recant/internal/tools/drill"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

// With this variable set, the test program is `recant`, and so are the nodes that it starts.
const asRecant = "DRILL_TEST_AS_RECANT"

func TestMain(m *testing.M) {
	if os.Getenv(asRecant) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// small is a drill that suits two cores.
const small = "drill --json --seed 1 --records 12000 --bad-changes 4000 --rate 4000 --duration 2s"

// recant returns a command whose temporary folder must be empty when the test ends.
func recant(t *testing.T, args string) *exec.Cmd {
	t.Helper()
	temp := t.TempDir()
	t.Cleanup(func() {
		if left, err := os.ReadDir(temp); err != nil || len(left) > 0 {
			t.Errorf("the drill left %v behind (%v)", left, err)
		}
	})
	cmd := exec.CommandContext(t.Context(), os.Args[0], strings.Fields(args)...)
	cmd.Env = append(os.Environ(), asRecant+"=1", "TMPDIR="+temp, "RECANT_ADDR=")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	return cmd
}

// runRight requires a run in which no answer was wrong.
func runRight(t *testing.T, args string, listeners ...io.Writer) drill.Report {
	t.Helper()
	cmd := recant(t, args)
	cmd.Stderr = io.MultiWriter(append(listeners, t.Output())...)
	out, err := cmd.Output()
	var r drill.Report
	if jsonErr := json.Unmarshal(out, &r); err != nil || jsonErr != nil || r.Violations != 0 {
		t.Fatalf("%v, %v: %s", err, jsonErr, out)
	}
	return r
}

func wantHarborsDamage(t *testing.T, r drill.Report) {
	t.Helper()
	if r.Reverted+r.Conflict != r.BadChanges || r.Conflict < r.BadChanges/5 || r.Conflict > r.BadChanges/3 {
		t.Errorf("%d bad changes gave %d reverts and %d conflicts", r.BadChanges, r.Reverted, r.Conflict)
	}
	if r.Shares.Derived < 0.07 || r.Shares.Derived > 0.13 || r.Shares.Chained == 0 {
		t.Errorf("the damage spread by %+v", r.Shares)
	}
}

// runDrill requires a run in which every part of the bad day happened, and no answer was wrong.
func runDrill(t *testing.T, args string) drill.Report {
	t.Helper()
	r := runRight(t, args)
	wantHarborsDamage(t, r)
	kept := r.Records + r.Changes + r.Reverted
	if r.Lost != nil { // in a takeover
		kept -= r.Lost.Writes
	}
	if c := r.Checked; c.Changes < kept || c.AuditRows <= c.Changes || c.Reads < r.Changes || c.Conflicts == 0 {
		t.Errorf("after %d changes, it checked only %+v", r.Changes, c)
	}
	return r
}

func TestKillsInTheMiddleOfTheUndo(t *testing.T) {
	slow.Test(t)
	for fault, nodes := range map[drill.Fault]int{drill.KillOne: 1, drill.KillAll: 3} {
		t.Run(string(fault), func(t *testing.T) {
			faults := runDrill(t, fmt.Sprint(small, " --faults ", fault)).Faults
			if n := len(faults); n == 0 || !faults[n-1].MidUndo || len(faults[n-1].Nodes) != nodes {
				t.Errorf("the faults were %+v", faults)
			}
		})
	}
}

func TestTheRegionIsLostInTheMiddleOfTheUndo(t *testing.T) {
	slow.Test(t)
	r := runDrill(t, small+" --faults lose-region")
	if len(r.Faults) != 1 || len(r.Faults[0].Nodes) != 3 || r.Lost == nil || *r.LostS <= 0 || *r.TakeoverS <= 0 {
		t.Errorf("the faults were %+v, and the loss %+v", r.Faults, r.Lost)
	}
}

func TestBulkMergeAfterRepeatedUndoInThreeParts(t *testing.T) {
	slow.Test(t)
	// Each further edit makes a record less likely to merge. At a higher rate, few are left by the time that a slow machine gets to them.
	args := small + " --rate 1000 --profile standard --resolve --exports 2 --dir " + givenCluster(t).Dir + " --lead " + drill.FreeAddress(t) + " --part "
	for _, part := range []string{"2/3", "3/3"} {
		cmd := recant(t, args+part+" --seed 2") // part 1's seed is the one that counts
		var story strings.Builder
		cmd.Stderr = &story
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() {
			if out, err := cmd.Output(); err != nil || len(out) > 0 {
				t.Errorf("part %s: %v: %s%s", part, err, out, &story)
			}
		})
	}
	r := runDrill(t, args+"1/3")
	if m := r.Merge; m == nil || m.Resolved < r.BadChanges/100 || m.NotMergeable == 0 {
		t.Errorf("the merge was %+v", m)
	}
	if saves := r.InRollbacks.Saves + r.InMerge.Saves + r.Outside.Saves; r.InRollbacks.Saves == 0 || r.Outside.Saves == 0 || saves < r.Changes/40 {
		t.Errorf("%d changes had the staff's waits %+v, %+v and %+v", r.Changes, r.InRollbacks, r.InMerge, r.Outside)
	}
}

func TestABadJobSpreadThroughALongHistory(t *testing.T) {
	slow.Test(t)
	const history, records = 200_000, 20_000
	r := runRight(t, fmt.Sprint("drill --json --seed 1 --profile long --rate 4000 --duration 2s --records ", records, " --history ", history, " --bad-changes 4000"))
	wantHarborsDamage(t, r)
	c := r.Checked
	if c.Sampled == nil || c.Sampled.OtherChanges < history/5 || c.Changes+c.Sampled.OtherChanges < records+history+r.Reverted {
		t.Errorf("it checked %+v, and sampled %+v", c, c.Sampled)
	}
	if r.StaffReadP50MS <= 0 || r.AuditP50MS <= 0 || r.AuditP50MS > r.AuditP99MS {
		t.Errorf("the median read took %v ms, and first pages %v ms with a p99 of %v", r.StaffReadP50MS, r.AuditP50MS, r.AuditP99MS)
	}
	if r.PlanS <= 0 || r.PlanS >= r.UndoS {
		t.Errorf("the plan took %v s of the undo's %v", r.PlanS, r.UndoS)
	}
}

func TestSmallRecordsGoInLargerCallsAmongManyGroups(t *testing.T) {
	slow.Test(t)
	// That is just enough for two chunks in each call of the history.
	const history, records = 410_000, 260_000
	r := runRight(t, fmt.Sprint("drill --json --seed 1 --profile long --groups 16 --rate 4000 --duration 2s --records ", records, " --history ", history, " --bad-changes 4000"))
	if c := r.Checked; r.Reverted+r.Conflict != r.BadChanges || c.Changes+c.Sampled.OtherChanges < records+history+r.Reverted {
		t.Errorf("it checked %+v and sampled %+v, with %d reverts and %d conflicts", c, c.Sampled, r.Reverted, r.Conflict)
	}
}

func TestJobsReadTwoFieldsOfAgedRecords(t *testing.T) {
	slow.Test(t)
	r := runRight(t, small+" --profile large --two-fields --bad-changes 500 --age 2")
	if r.Profile != "large+two-fields" || r.Checked.Reads < r.Changes {
		t.Errorf("the work is reported as %s, and after %d changes it checked %+v", r.Profile, r.Changes, r.Checked)
	}
}

func TestAWideSpreadOnAgedRecords(t *testing.T) {
	slow.Test(t)
	const age, records, spread = 2, 12_000, 10
	r := runRight(t, fmt.Sprint(small, " --profile large --bad-changes 500 --age ", age, " --spread ", spread))
	if r.Shares.Derived < 0.95*spread || r.Shares.Derived > 1.15*spread || r.Shares.Chained == 0 {
		t.Errorf("the damage spread by %+v", r.Shares)
	}
	if r.Groups != 24 || r.Checked.Sampled != nil || r.Checked.Changes < (1+age)*records+r.Changes {
		t.Errorf("on %d groups, after %d changes, it checked %+v", r.Groups, r.Changes, r.Checked)
	}
}

// onCue acts once the output has the cue.
type onCue struct {
	cue string
	act func() error
}

func (c onCue) Write(text []byte) (int, error) {
	if strings.Contains(string(text), c.cue) {
		return len(text), c.act()
	}
	return len(text), nil
}

func TestOnlyPeopleThroughEveryInterfaceWhileANodeDies(t *testing.T) {
	slow.Test(t)
	cluster := givenCluster(t)
	kill := onCue{"rate-fix-7 starts", func() error { return cluster.Kill("n1") }}
	r := runRight(t, "drill --json --seed 1 --profile desk --records 4000 --bad-changes 300 --rate 150 --duration 2s --connections 30 --dir "+cluster.Dir, kill)
	if running, err := cluster.Running("n1"); running || err != nil {
		t.Errorf("the node was not killed (%v)", err)
	}
	if r.Reverted+r.Conflict != r.BadChanges || r.Conflict == 0 || r.Derived == 0 {
		t.Errorf("%d bad changes gave %d reverts, %d conflicts and %d derived records", r.BadChanges, r.Reverted, r.Conflict, r.Derived)
	}
	if r.Checked.Reads < r.Records+10*r.Changes || r.ChunkP99MS != 0 || r.OwnSaveP99MS == 0 {
		t.Errorf("%d changes took %d reads; the p99 was %v ms for chunks and %v ms for a save", r.Changes, r.Checked.Reads, r.ChunkP99MS, r.OwnSaveP99MS)
	}
}

func givenCluster(t *testing.T) *local.Cluster {
	t.Helper()
	t.Setenv(asRecant, "1")
	cluster, err := local.Up(t.Context(), local.Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Down(context.Background()); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

func TestRepeatedUndoOnAGivenCluster(t *testing.T) {
	slow.Test(t)
	cluster := givenCluster(t)
	if r := runDrill(t, small+" --dir "+cluster.Dir); len(r.Faults) != 0 {
		t.Errorf("it killed nodes unasked: %+v", r.Faults)
	}
	// The same seed again, among the first run's records and history.
	if r := runDrill(t, small+" --profile standard --dir "+cluster.Dir); r.UndoFilled < 0.24 || len(r.Rollbacks)%2 != 1 {
		t.Errorf("%d rollbacks filled %v of the run", len(r.Rollbacks), r.UndoFilled)
	}
}

func TestAnInterruptedDrillCleansUp(t *testing.T) {
	slow.Test(t)
	cmd := recant(t, fmt.Sprint(small, " --duration ", time.Hour))
	cmd.Stderr = onCue{"rate-fix-7 starts", func() error { return cmd.Process.Signal(os.Interrupt) }}
	if out, _ := cmd.Output(); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), "interrupted") {
		t.Errorf("%v: %s", cmd.ProcessState, out)
	}
}

func TestAKeptClusterIsOfferedAfterTheReport(t *testing.T) {
	slow.Test(t)
	cmd := recant(t, small+" --faults none --keep")
	out, err := cmd.CombinedOutput()
	advice := regexp.MustCompile(`(?s)"violations":.*/console/#token=\S+/rollback\?id=rb-.*RECANT_DIR=([^\n]+)`).FindSubmatch(out)
	if advice == nil {
		t.Fatalf("%v: %s", err, out)
	}
	dir := string(advice[1])
	for _, args := range []string{"conflicts groups last", "local down"} {
		if out, err := recant(t, args+" --dir "+dir).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", args, err, out)
		}
	}
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		t.Error(err)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for args, want := range map[string]string{
		"--profile huge":                  "no profile",
		"--records 10":                    "records must number",
		"--bad-changes 40000":             "half the records",
		"--duration -1s":                  "above zero",
		"--faults flood":                  "no fault",
		"--rate 1000000 --duration 1000h": "checker's limit",
		"--exports -1":                    "exports must number",
		"--part 2/3":                      "lead",
		"--part 2/3x --lead a:1":          "such as 2/8",
		"--part 4/3 --lead a:1":           "no part 4/3",
		"--part 1/0 --lead a:1":           "no part 1/0",
		"--part 1/2 --lead a:1":           "existing cluster",
		"--spread -1":                     "from 0 up",
		"--spread NaN":                    "from 0 up",
		"--spread 1e300":                  "records must number",
		"--spread 10 --records 50000":     "need 133334 records",
		"--age -1":                        "age must be",
		"--history 150":                   "twice the bad changes",
		"--interface http":                "only for the profile desk",
		"--profile desk --interface ftp":  "no interface",
		"--profile desk --peak":           "no jobs",
		"--peak --search":                 "peak",
	} {
		cmd := recant(t, "drill "+args)
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v: %s", args, cmd.ProcessState, out)
		}
	}
}
