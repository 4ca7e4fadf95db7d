package check

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// Violation names one way to be wrong.
type Violation string

// The violations.
const (
	LostWrite         Violation = "lost write"          // an acknowledged write is missing or was overwritten unseen
	PhantomWrite      Violation = "phantom write"       // a version exists that nobody was acknowledged
	WrongValue        Violation = "wrong value"         // a read or an audit row has other bytes than its version's
	WrongRecord       Violation = "wrong record"        // an audit row has the wrong actor, op, prev or reads
	StaleRead         Violation = "stale read"          // a read missed a version known before it began
	EffectBeforeCause Violation = "effect before cause" // a change is ordered or shown before something it followed
	WrongPage         Violation = "wrong page"          // a list repeats an entry, or has one that was not asked for
	DoubleRevert      Violation = "double revert"       // one rollback reverted one key twice
	WrongRevert       Violation = "wrong revert"        // a revert was not due, or restores the wrong version
	MissedRevert      Violation = "missed revert"       // a key that holds only targets was left alone
	WrongOutcome      Violation = "wrong outcome"       // a key's reported outcome is not what history gives
	WrongCount        Violation = "wrong count"         // a rollback's counts are not what history gives
	MissedConflict    Violation = "missed conflict"     // a flagged key is not on the conflict list
	FalseConflict     Violation = "false conflict"      // a listed key has nothing flagged
	WrongConflict     Violation = "wrong conflict"      // a listed key has the wrong kind, state or cause
	DoubleResolve     Violation = "double resolve"      // a bulk merge resolved one key twice
	WrongResolve      Violation = "wrong resolve"       // a key was merged or skipped where history calls for something else
)

// maxExamples bounds the examples kept of each violation. All are counted.
const maxExamples = 5

// Example is one wrong answer.
type Example struct {
	Violation Violation
	// About is the change or key at fault. It is zero if the fault is in a whole answer.
	About  Ref
	Detail string
}

// Verdict is what Judge found, and how much it looked at.
type Verdict struct {
	Counts   map[Violation]int
	Examples []Example

	Changes, Reads, Rows, Conflicts int
	// Those leave out the changes that were folded, and the rows that showed them.
	FoldedChanges, FoldedRows int
}

// Finding is the verdict on one log's keys, with the counts left open.
type Finding struct {
	Verdict Verdict
	Tallies []Tally // by rollback
}

// Tally is a rollback's counts: those that the cluster reported for all keys, and those that history
// gives for one log's.
type Tally struct {
	Reported, Found struct {
		AtCompletion, AtRest Counts
		Merge                MergeCounts
	}
}

// Sum returns the verdict on logs that saw the same rollbacks and, between them, each key once.
func Sum(findings ...Finding) Verdict {
	var v Verdict
	o := objections{counts: map[Violation]int{}}
	for _, f := range findings {
		part := f.Verdict
		v.Changes, v.Reads, v.Rows, v.Conflicts = v.Changes+part.Changes, v.Reads+part.Reads, v.Rows+part.Rows, v.Conflicts+part.Conflicts
		v.FoldedChanges, v.FoldedRows = v.FoldedChanges+part.FoldedChanges, v.FoldedRows+part.FoldedRows
		o.examples = append(o.examples, part.Examples...)
		for violation, n := range part.Counts {
			o.counts[violation] += n
		}
	}
	for i, sum := range findings[0].Tallies {
		for _, f := range findings[1:] {
			sum.Found.AtCompletion.add(f.Tallies[i].Found.AtCompletion)
			sum.Found.AtRest.add(f.Tallies[i].Found.AtRest)
			sum.Found.Merge.add(f.Tallies[i].Found.Merge)
		}
		if sum.Reported != sum.Found {
			o.add(WrongCount, Ref{}, "rollback %d reported %+v; history gives %+v", i+1, sum.Reported, sum.Found)
		}
	}
	v.Counts, v.Examples = o.counts, o.examples
	return v
}

// Violations returns the number of wrong answers.
func (v *Verdict) Violations() (total int) {
	for _, n := range v.Counts {
		total += n
	}
	return total
}

// Judge checks everything in the log but the counts, which are for Sum, and uses the log up.
//
// It can find a lost write only where some answer should have shown it, so the log should end with
// a read of every key and listings that cover all of history.
func (l *Log) Judge() Finding {
	h := newHistory(l)
	h.checkChains()
	h.checkUses()
	h.checkReads(l.reads)
	foldedRows := h.checkListings(l.listings)
	tallies := make([]Tally, len(l.rollbacks))
	inParallel(len(l.rollbacks), func(i int) { tallies[i] = h.checkRollback(RollbackID(i+1), l.rollbacks[i]) })

	v := Verdict{Counts: l.objections.counts, Examples: l.objections.examples, Changes: len(h.changes.items)}
	v.FoldedChanges, v.FoldedRows, v.Rows = l.folded, foldedRows, -foldedRows
	for _, block := range l.reads {
		v.Reads += len(block)
	}
	for _, listing := range l.listings {
		v.Rows += len(listing.Rows)
	}
	for _, r := range l.rollbacks {
		for _, list := range r.Lists {
			v.Conflicts += len(list.Conflicts)
		}
	}
	return Finding{v, tallies}
}

type objections struct {
	mu       sync.Mutex
	counts   map[Violation]int
	examples []Example
}

func (o *objections) add(v Violation, about Ref, format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.counts == nil {
		o.counts = map[Violation]int{}
	}
	if o.counts[v]++; o.counts[v] <= maxExamples {
		o.examples = append(o.examples, Example{v, about, fmt.Sprintf(format, args...)})
	}
}

func (o *objections) wantsExample(v Violation) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.counts[v] < maxExamples
}

// inParallel calls work for each number from 0 up to n.
func inParallel(n int, work func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				work(i)
			}
		})
	}
	workers.Wait()
}

// inRanges splits the numbers from 0 up to n among parallel calls.
func inRanges(n int, work func(from, to int)) {
	const step = 1024
	inParallel((n+step-1)/step, func(i int) { work(i*step, min(n, (i+1)*step)) })
}
