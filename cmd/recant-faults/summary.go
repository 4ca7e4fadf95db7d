package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/suite"
)

// summary adds up rounds.
type summary struct {
	faults, aims       map[string]int
	promises           []check.Result
	failovers          map[string][]time.Duration
	changes, rollbacks int
	incidents          int
	failedSeeds        []uint64
}

// addRound also prints the round's own line.
func (s *summary) addRound(o suite.Options, r *suite.Result, err error) {
	fmt.Printf("seed %d, %d nodes, %d replicas: ", o.Seed, o.Nodes, o.Replicas)
	if r != nil {
		fmt.Printf("%d faults in %v, %d changes, %d rollbacks, %d vouches, worst stall of the suite %v: ",
			suite.Total(r.Faults), r.Took.Round(time.Second), r.Changes, r.Rollbacks, r.Vouches, r.WorstStall.Round(time.Millisecond))
		if o.Archive {
			fmt.Printf("%d segments evicted: ", r.Evicted)
		}
		s.faults, s.aims = sum(s.faults, r.Faults), sum(s.aims, r.Aims)
		s.changes, s.rollbacks = s.changes+r.Changes, s.rollbacks+r.Rollbacks
		s.incidents += len(r.Incidents)
		s.addReport(r.Report)
		err = errors.Join(err, r.Err())
	}
	if err == nil {
		fmt.Println("ok")
		return
	}
	s.failedSeeds = append(s.failedSeeds, o.Seed)
	fmt.Printf("FAILED; the logs are in %s\n%v\n", o.Dir, err)
}

func sum(total, more map[string]int) map[string]int {
	result := maps.Clone(more)
	for name, n := range total {
		result[name] += n
	}
	return result
}

func (s *summary) addReport(report *check.Report) {
	if s.promises == nil {
		s.promises, s.failovers = make([]check.Result, len(report.Results)), map[string][]time.Duration{}
	}
	for i, r := range report.Results {
		s.promises[i] = check.Result{Promise: r.Promise, Checked: s.promises[i].Checked + r.Checked, Violations: s.promises[i].Violations + r.Violations}
	}
	for _, f := range report.Failovers {
		s.failovers[f.Label] = append(s.failovers[f.Label], f.Took)
	}
}

// print returns an error if any round failed.
func (s *summary) print() error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	counts := func(title string, counts map[string]int) {
		if len(counts) > 0 {
			fmt.Fprintf(w, "\n%s\t%d\n", title, suite.Total(counts))
		}
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(w, "  %s\t%d\n", name, counts[name])
		}
	}
	counts("FAULTS", s.faults)
	counts("AIMED AT", s.aims)
	fmt.Fprintf(w, "\nPROMISE\tCASES\tVIOLATIONS\n")
	for _, p := range s.promises {
		fmt.Fprintf(w, "  %s\t%d\t%d\n", p.Promise, p.Checked, p.Violations)
	}
	if len(s.faults) > 0 {
		fmt.Fprintf(w, "  no-crash-or-hang\t%d\t%d\n", suite.Total(s.faults), s.incidents)
	}
	if len(s.failovers) > 0 {
		fmt.Fprintf(w, "\nWRITES RESUME AFTER\tCASES\tMEDIAN\tWORST\n")
	}
	for _, label := range slices.Sorted(maps.Keys(s.failovers)) {
		times := slices.Sorted(slices.Values(s.failovers[label]))
		fmt.Fprintf(w, "  %s\t%d\t%v\t%v\n", label, len(times), times[len(times)/2].Round(time.Millisecond), times[len(times)-1].Round(time.Millisecond))
	}
	fmt.Fprintf(w, "\n%d changes and %d rollbacks were checked.\n", s.changes, s.rollbacks)
	if err := w.Flush(); err != nil || len(s.failedSeeds) == 0 {
		return err
	}
	return fmt.Errorf("these seeds failed: %v", s.failedSeeds)
}
