package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// markedWithin is what the manual allows a late write's mark.
const markedWithin = 10 * time.Second

// pastRollback is a complete rollback, and what a plain sweep of the later writes makes of it.
type pastRollback struct {
	id      string
	selects func(*recantpb.Write) bool
	target  string
	tainted map[uint64]bool // by version
	open    map[string]bool

	afterCut, unconditional uint64
}

// aftermath is some complete rollbacks, and the writes that follow them.
type aftermath struct {
	*scenario
	rng       *rand.Rand
	rollbacks []*pastRollback
	history   []*recantpb.Ref
}

func (a *aftermath) versionAt(key string, asOf uint64) (version uint64) {
	for _, ref := range a.history {
		if ref.Key == key && ref.Version <= asOf {
			version = ref.Version
		}
	}
	return version
}

// undo makes a bad change and undoes it, by each kind of selector in turn.
func (a *aftermath) undo(n int) {
	job, folder := fmt.Sprint("job", n), fmt.Sprint("book", n, "/")
	bad := a.save(&recantpb.Write{Op: recantpb.Op_OP_PUT, Key: folder + "0", Actor: job, Run: job})
	r, sel := &pastRollback{target: bad.Key, tainted: map[uint64]bool{bad.Version: true}, open: map[string]bool{}}, &recantpb.Selector{From: bad.Version}
	switch n % 5 {
	case 0:
		sel.Run, r.selects = job, func(w *recantpb.Write) bool { return w.Run == job }
	case 1:
		sel.Actors, r.selects = []string{job}, func(w *recantpb.Write) bool { return w.Actor == job }
	case 2:
		sel.Prefix, r.selects = folder, func(w *recantpb.Write) bool { return strings.HasPrefix(w.Key, folder) }
	case 3:
		sel.Keys = []string{bad.Key, folder + "1"}
		r.selects = func(w *recantpb.Write) bool { return slices.Contains(sel.Keys, w.Key) }
	case 4:
		sel, r.selects = &recantpb.Selector{Changes: []*recantpb.Ref{bad}}, func(*recantpb.Write) bool { return false }
	}
	r.id = answer(a.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: sel}).Id
	a.awaitRollback(r.id)
	revert, err := get(a.machines[0], bad.Key)
	succeed(a.t, err)
	a.rollbacks, a.history = append(a.rollbacks, r), append(a.history, &recantpb.Ref{Key: bad.Key, Version: revert.Version})
}

// save makes a write, and sweeps it.
func (a *aftermath) save(w *recantpb.Write) (saved *recantpb.Ref) {
	w.Value, w.IdempotencyKey = fmt.Appendf(nil, `{"n":%d}`, len(a.history)), fmt.Append(nil, "write ", len(a.history))
	a.await(func() error {
		reply, err := call(a.machines[0], api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}})
		if err != nil {
			return err
		}
		if saved = (&recantpb.Ref{Key: w.Key, Version: reply.Results[0].Version}); saved.Version == 0 {
			return reply.Results[0].Error
		}
		return nil
	})
	a.logf("saved %d: %v", saved.Version, w)
	read := []uint64{w.IfVersion}
	for _, ref := range w.Reads {
		read = append(read, ref.Version)
	}
	for _, ref := range a.history {
		if len(w.Scans) > 0 && strings.HasPrefix(ref.Key, w.Scans[0].Prefix) {
			read = append(read, a.versionAt(ref.Key, w.Scans[0].AsOf))
		}
	}
	for _, r := range a.rollbacks {
		if slices.ContainsFunc(read, func(version uint64) bool { return r.tainted[version] }) {
			r.tainted[saved.Version], r.open[w.Key] = true, true
		}
		if r.selects(w) {
			r.afterCut++
		}
		if w.Overwrite && w.Key == r.target {
			r.unconditional++
		}
	}
	a.history = append(a.history, saved)
	return saved
}

// saveAny makes a write that means something to a few of the rollbacks at most.
func (a *aftermath) saveAny() {
	n := a.rng.IntN(len(a.rollbacks))
	w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("book", n, "/", a.rng.IntN(3)), Actor: "clerk", Overwrite: a.rng.IntN(3) == 0}
	if !w.Overwrite {
		w.IfVersion = a.versionAt(w.Key, 1<<63)
	}
	switch other, past := a.rng.IntN(len(a.rollbacks)), pick(a.rng, a.history...); a.rng.IntN(6) {
	case 0, 1:
		w.Reads = []*recantpb.Ref{past}
	case 2:
		w.Scans = []*recantpb.ScanRange{{Prefix: past.Key[:len(past.Key)-1], AsOf: pick(a.rng, past, a.history[len(a.history)-1]).Version}}
	case 3:
		w.Actor, w.Run = fmt.Sprint("job", other), fmt.Sprint("job", other)
	}
	a.save(w)
}

// agrees compares the marks and the counts with the sweep's. It asks for nothing that moves a trace.
func (a *aftermath) agrees() error {
	list, err := call(a.machines[0], api.ListRollbacks, &recantpb.ListRollbacksRequest{})
	if err != nil {
		return err
	}
	page, err := call(a.machines[0], api.Scan, &recantpb.ScanRequest{Prefix: "book"})
	if err != nil {
		return err
	}
	for _, r := range a.rollbacks {
		marked := map[string]bool{}
		for _, record := range page.Records {
			if slices.Contains(record.OpenConflicts, r.id) {
				marked[record.Key] = true
			}
		}
		status := list.Rollbacks[slices.IndexFunc(list.Rollbacks, func(s *recantpb.Rollback) bool { return s.Id == r.id })]
		var unconditional uint64
		for _, actor := range status.UnconditionalActors {
			unconditional += actor.Count
		}
		if c := status.Counts; !maps.Equal(marked, r.open) || int(c.Open) != len(r.open) || c.AfterCut != r.afterCut ||
			unconditional != r.unconditional || status.TracedTo < a.history[len(a.history)-1].Version {
			return fmt.Errorf("the sweep gives %+v, the marks are on %v, and the status is %v", *r, marked, status)
		}
	}
	return nil
}

func (a *aftermath) requireAgreement() {
	a.t.Helper()
	began := time.Now()
	if a.await(a.agrees); time.Since(began) > markedWithin {
		a.t.Fatalf("the marks and counts took %v", time.Since(began))
	}
}

// Each fault strikes at a random moment after a write, and so in any phase of following it.
func TestFinishedRollbacksMissNoLateWrite(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+9)/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, sh := rand.New(rand.NewPCG(seed, 9)), withGroups(oneGroup(3), 3, 2)
			sh.seed, sh.latency = seed, pick(rng, time.Millisecond, 30*time.Millisecond)
			runScenario(t, sh, func(s *scenario) { (&aftermath{scenario: s, rng: rng}).runWithFaults() })
		})
	}
}

func (a *aftermath) runWithFaults() {
	for n := range 10 {
		a.undo(n)
	}
	groups := uint32(a.groups)
	for range 16 {
		a.saveAny()
		time.Sleep(upTo(a.rng, 2*time.Second))
		heal := func() {}
		switch m := pick(a.rng, a.machines[1:]...); a.rng.IntN(8) {
		case 0:
			m.losePower(0)
			heal = m.start
		case 1:
			heal = a.isolate(m)
		case 2:
			a.machines[0].kill()
			a.machines[0].start()
		case 3:
			for _, m := range a.machines {
				m.kill()
			}
			startAll(a.machines...)
		case 4:
			groups = min(2*groups, 8)
			a.splitInto(groups)
		}
		for range 2 {
			a.saveAny()
			time.Sleep(upTo(a.rng, 2*time.Second))
		}
		heal()
		a.awaitHealth()
		a.requireAgreement()
	}
}

// The group that loses writes also loses its spans of a write that it kept.
func TestAFinishedRollbackMissesNoLateWriteAfterARecovery(t *testing.T) {
	slow.Test(t)
	eachHome(t, func(r *lossAhead, home int) {
		bad := r.overwrite("job", r.keyIn(r.apart, "policy/"), "1")
		id := r.planAt(home)
		r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_START)
		time.Sleep(5 * time.Second)
		kept := r.overwrite("billing", r.keyIn(0, "invoice/"), "1", bad)
		var lost *recantpb.Ref
		r.whileAway(func() {
			r.machines[0].awaitMark(kept.Key, id)
			for range 4 { // the driver stores its place meanwhile
				lost = r.overwrite("clerk", r.keyIn(0, "note/"), "1")
				time.Sleep(12 * time.Second)
			}
		})
		r.overwrite("clerk", "unrelated", "1")
		r.machines[0].awaitMark(kept.Key, id)
		for _, late := range []struct {
			read *recantpb.Ref
			id   string
		}{{kept, id}, {lost, "rb-recovery-1"}} {
			time.Sleep(5 * time.Second)
			r.machines[0].awaitMark(r.overwrite("clerk", r.keyIn(r.apart, "letter/"+late.id), "1", late.read).Key, late.id)
		}
	})
}

// sentAmidWrites returns the bytes that the nodes send each other over 30 slow writes, after as many more.
func (s *scenario) sentAmidWrites() (bytes int) {
	sent := func() (bytes int) {
		for _, ofOne := range s.sentToPeers() {
			bytes += ofOne
		}
		return bytes
	}
	for i := range 60 {
		if i == 30 {
			bytes = -sent()
		}
		s.write(s.machines[0], 1)
		time.Sleep(500 * time.Millisecond)
	}
	return bytes + sent()
}

func TestMoreFinishedRollbacksAddLittleTraffic(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		a := &aftermath{scenario: s}
		sentWith := func(rollbacks int) int {
			for n := len(a.rollbacks); n < rollbacks; n++ {
				a.undo(n)
			}
			return s.sentAmidWrites()
		}
		if few, many := sentWith(5), sentWith(60); many > few*11/10 {
			t.Errorf("the nodes sent each other %d bytes with 5 finished rollbacks, and %d with 60", few, many)
		}
	})
}

func TestMorePlansThatMarkAddLittleTraffic(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		s.planAndMark(1)
		sentWithMore := func(plans int) int {
			for range plans {
				answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true, Mark: true})
			}
			return s.sentAmidWrites()
		}
		var broken error
		if few, many := sentWithMore(1), sentWithMore(18); many > few*11/10 {
			broken = fmt.Errorf("the nodes sent each other %d bytes with 2 plans, and %d with 20", few, many)
		}
		knownbug.Shows(t, "many-traces-delay-marks", broken)
	})
}

// After the restart, the old rollbacks' stored places are in the archive.
func TestRollbacksThatNeedTheArchiveHoldUpNoOthersMarks(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("old job", "home")
		for range 10 {
			s.awaitRollback(s.undo("old job"))
		}
		s.write(via, 1)
		time.Sleep(3 * time.Second) // they store their places at the first reading, and then not for a while
		vault := s.age(5 * time.Second)
		vault.Set(archivetest.Down)
		killSettled(s.machines...)
		startAll(s.machines...)
		s.awaitHealth()
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		for _, key := range []string{"invoice", "letter"} {
			time.Sleep(markedWithin)
			via.awaitMark(via.overwrite("billing", key, bad).Key, id)
		}
		vault.Set(archivetest.Sound)
	})
}

// No record has changed for a while, so the old rollback's watermark is well behind the late write.
func TestALateWriteIsMarkedWhileOtherRollbacksKeepStarting(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		via := w.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		startOthersFor := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
				mustCall(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "none"}})
			}
		}
		time.Sleep(2 * markedWithin)
		startOthersFor(2 * time.Second)
		late := via.overwrite("billing", "invoice", bad)
		startOthersFor(markedWithin)
		if record, err := get(via, late.Key); !slices.Contains(record.GetOpenConflicts(), id) {
			t.Errorf("the late write is %v, %v", record, err)
		}
	})
}
