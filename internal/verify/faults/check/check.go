// Package check judges a recorded history, with one named check for each of the system's promises.
//
// It shares no logic with the server. The ledger, the last audit of a run, is first held against
// what the clients wrote; every other answer is then held against the ledger. A check that cannot
// finish has failed.
package check

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
)

// maxExamples bounds the violations that are kept for one promise.
const maxExamples = 5

type promise struct {
	name  string
	check func(*checker)
	// needsLedger is false for a check that only looks at the calls.
	needsLedger bool
}

func promises() []promise {
	return []promise{
		{"durable-writes", (*checker).durableWrites, true},
		{"refused-means-not-applied", (*checker).refusedMeansNotApplied, true},
		{"at-most-once", (*checker).atMostOnce, true},
		{"faithful-records", (*checker).faithfulRecords, true},
		{"linearizable-keys", (*checker).linearizableKeys, true},
		{"causal-order", (*checker).causalOrder, true},
		{"reads-agree", (*checker).readsAgree, true},
		{"exact-snapshots", (*checker).exactSnapshots, true},
		{"fresh-cuts", (*checker).freshCuts, true},
		{"past-never-changes", (*checker).pastNeverChanges, true},
		{"complete-audits", (*checker).completeAudits, true},
		{"history-never-deleted", (*checker).historyNeverDeleted, true},
		{"rollback-outcomes", (*checker).rollbackOutcomes, true},
		{"no-double-revert", (*checker).noDoubleRevert, true},
		{"exact-conflicts", (*checker).exactConflicts, true},
		{"suspension-holds", (*checker).suspensionHolds, true},
		{"guards-hold", (*checker).guardsHold, false},
		{"replays-agree", (*checker).replaysAgree, false},
		{"plans-mark", (*checker).plansMark, false},
		{"pause-holds", (*checker).pauseHolds, true},
		{"operators-calls-once", (*checker).operatorsCallsOnce, false},
		{"rollbacks-recorded", (*checker).rollbacksRecorded, true},
		{"rollbacks-finish", (*checker).rollbacksFinish, true},
		{"no-double-resolve", (*checker).noDoubleResolve, true},
		{"faithful-resolves", (*checker).faithfulResolves, true},
		{"resolution-fates", (*checker).resolutionFates, true},
		{"atomic-transactions", (*checker).atomicTransactions, true},
		{"checks-hold", (*checker).checksHold, true},
		{"isolated-transactions", (*checker).isolatedTransactions, true},
		{"whole-units", (*checker).wholeUnits, true},
		{"settled-together", (*checker).settledTogether, true},
		{"exact-lookups", (*checker).exactLookups, true},
		{"honest-repairs", (*checker).honestRepairs, true},
		{"lost-only-in-gaps", (*checker).lostOnlyInGaps, true},
		{"torn-listed", (*checker).tornListed, true},
		{"gaps-reviewed", (*checker).gapsReviewed, true},
		{"recovers", (*checker).recovers, false},
		{"minority-refuses", (*checker).minorityRefuses, false},
		{"true-time", (*checker).trueTime, false},
		{"tokenless-order", (*checker).tokenlessOrder, false},
		{"bad-clock-serves", (*checker).badClockServes, false},
		{"future-refused", (*checker).futureRefused, false},
		{"valid-requests-accepted", (*checker).validRequestsAccepted, false},
		{"overload-spares-edits", (*checker).overloadSparesEdits, false},
		{"fast-failover", (*checker).fastFailover, false},
		{"calm-without-faults", (*checker).calmWithoutFaults, false},
		{"invisible-clean-stop", (*checker).invisibleCleanStop, false},
	}
}

// Report is the verdict on a history.
type Report struct {
	Results   []Result
	Failovers []Failover
}

// Result is the verdict on one promise.
type Result struct {
	Promise string
	// Checked counts the cases that were looked at. With none, the history says nothing either way.
	Checked    int
	Violations int
	// Examples describes the first few violations.
	Examples []string
}

// Failover is how long a fault kept the slowest group from taking a new write.
type Failover struct {
	Label string
	Took  time.Duration
}

// Err describes the violations, or is nil if there are none.
func (r *Report) Err() error {
	var errs []error
	for _, result := range r.Results {
		if result.Violations > 0 {
			errs = append(errs, fmt.Errorf("%s: %d violations in %d cases:\n\t%s",
				result.Promise, result.Violations, result.Checked, strings.Join(result.Examples, "\n\t")))
		}
	}
	return errors.Join(errs...)
}

// checker holds a history, indexed, and the result of the check that is running.
type checker struct {
	*history.History
	*ledger
	// told is the history as it was recorded, with the replies that a recovery may contradict.
	told *history.History
	// acks has the acknowledged writes in the order of their first acknowledgement.
	acks   []ack
	undos  []*undo
	report *Report
	result *Result
}

// All runs every check.
func All(told *history.History) *Report {
	h := withoutRisked(told)
	c := &checker{History: h, told: told, ledger: newLedger(h), acks: acksOf(h), report: new(Report)}
	c.undos = c.newUndos()
	for _, p := range promises() {
		c.result = &Result{Promise: p.name}
		// With no ledger, "recovers" fails.
		if !p.needsLedger || h.Ledger != nil || h.Unsettled == "" {
			p.check(c)
		}
		c.report.Results = append(c.report.Results, *c.result)
	}
	return c.report
}

// holds counts one case, and returns ok. The caller describes a violation with failf, so that a
// case that holds costs no formatting.
func (c *checker) holds(ok bool) bool {
	c.result.Checked++
	return ok
}

// passes is holds for a case that is vague if the checker lacks the facts to judge all of it. Such a case can fail, but a pass does not count.
func (c *checker) passes(ok, vague bool) bool { return ok && vague || c.holds(ok) }

func (c *checker) failf(format string, args ...any) {
	if c.result.Violations++; c.result.Violations <= maxExamples {
		c.result.Examples = append(c.result.Examples, fmt.Sprintf(format, args...))
	}
}

// version prints as the API's text, and the time of day.
type version uint64

func (v version) String() string {
	if v == 0 {
		return "none"
	}
	return fmt.Sprintf("%016x(%s)", uint64(v), history.Clock(time.Unix(0, int64(v))))
}
