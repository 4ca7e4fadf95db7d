package sim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// firm keeps books of three accounts each, which must always add up to zero. Jobs and clerks post to them in
// transactions, and an operator undoes the jobs. Every third book is in a partition.
type firm struct {
	*scenario
	client *client.Client
	books  int
	// undos are the rollbacks that the operator was told of.
	undos []string
	looks int
}

func bookKey(book int, name any) string {
	if book%3 == 0 {
		return fmt.Sprintf("firm/%v/{%d}", name, book)
	}
	return fmt.Sprintf("firm/%v/%d", name, book)
}

func bookOf(key string) string { return key[strings.LastIndexByte(key, '/')+1:] }

func bookKeys(from, to int) (keys []string) {
	for book := from; book < to; book++ {
		keys = append(keys, bookKey(book, 0), bookKey(book, 1), bookKey(book, 2))
	}
	return keys
}

func (s *scenario) openFirm(books int) *firm {
	s.await(func() error { return declare(s.machines[0], "firm/") })
	c, err := client.Dial(s.t.Context(), client.Config{
		Addrs: []string{s.machines[0].address()}, Token: s.token, DialOptions: []grpc.DialOption{grpc.WithContextDialer(s.callers.Dial)},
	})
	s.must(err)
	return &firm{scenario: s, client: c, books: books}
}

// post tries one transfer in each of some books.
func (f *firm) post(ctx context.Context, run string, from, to int) {
	read, err := f.client.Service().Read(ctx, &recantpb.ReadRequest{Keys: bookKeys(from, to)})
	if err != nil {
		return
	}
	var posts sync.WaitGroup
	for accounts := range slices.Chunk(read.Records, 3) {
		req := &recantpb.TransactRequest{Run: run}
		for i, account := range accounts {
			balance, _ := strconv.Atoi(string(account.Value)) // an absent one has none
			w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: account.Key, Value: strconv.AppendInt(nil, int64(balance+[]int{-3, 1, 2}[i]), 10)}
			if req.Writes = append(req.Writes, w); account.Value != nil {
				w.IfVersion = account.Version
			}
		}
		posts.Go(func() { _, _ = f.client.Service().Transact(ctx, req) }) // history says which were applied
	}
	posts.Wait()
}

// work has a clerk post to the first books and an auditor add them all up, until it is stopped.
func (f *firm) work(seed uint64, every time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var staff sync.WaitGroup
	staff.Go(func() {
		for rng := rand.New(rand.NewPCG(seed, 1)); wait.Sleep(ctx, upTo(rng, 2*every)); {
			book := rng.IntN(1 + rng.IntN(f.books))
			f.post(ctx, "", book, book+1)
		}
	})
	staff.Go(func() {
		for rng := rand.New(rand.NewPCG(seed, 2)); wait.Sleep(ctx, upTo(rng, 4*every)); {
			read, err := call(pick(rng, f.machines...), api.Read, &recantpb.ReadRequest{Keys: bookKeys(0, f.books)})
			sums := map[string]int{}
			for _, account := range read.GetRecords() {
				balance, _ := strconv.Atoi(string(account.Value))
				sums[bookOf(account.Key)] += balance
			}
			if maps.DeleteFunc(sums, func(_ string, sum int) bool { return sum == 0 }); len(sums) > 0 {
				f.t.Errorf("a snapshot as of %x shows books that are off: %v", read.AsOf, sums)
				return
			} else if err == nil {
				f.looks++
			}
		}
	})
	return func() {
		cancel()
		staff.Wait()
	}
}

const (
	starting, pausing    = recantpb.RollbackAction_ROLLBACK_ACTION_START, recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE
	resuming, cancelling = recantpb.RollbackAction_ROLLBACK_ACTION_RESUME, recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL
)

// control requires that a rollback which is shown to have stopped makes no more reverts. A complete one refuses to stop.
func (f *firm) control(ctx context.Context, id string, action recantpb.RollbackAction) {
	status, err := f.client.ControlRollback(ctx, id, action)
	if err != nil || action != pausing && action != cancelling {
		return
	}
	time.Sleep(300 * time.Millisecond)
	if later, err := f.client.Rollback(ctx, id); err == nil && later.State == status.State && later.Counts.Reverted != status.Counts.Reverted {
		f.t.Errorf("%s was %v with %d reverts, and then had %d", id, status.State, status.Counts.Reverted, later.Counts.Reverted)
	}
}

// undo takes a rollback to its end, with whatever interruptions rng chooses. It returns "" if a call has failed.
func (f *firm) undo(ctx context.Context, rng *rand.Rand, sel *recantpb.Selector) string {
	status, err := f.client.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: sel, DryRun: rng.IntN(3) == 0})
	if err != nil {
		return ""
	}
	id := status.Id
	f.undos = append(f.undos, id)
	for _, action := range pick(rng, [][]recantpb.RollbackAction{{starting}, {starting, pausing, resuming, pausing, resuming}, {starting, cancelling}}...) {
		f.control(ctx, id, action)
		time.Sleep(upTo(rng, pick(rng, 10*time.Millisecond, 100*time.Millisecond)))
	}
	if _, err := f.client.WaitRollback(ctx, id, nil); err != nil {
		return ""
	}
	return id
}

// badDay has a job post to every book, and twice to some, and then undoes that. It may go on to restore the conflicts, or to undo the undo.
func (f *firm) badDay(ctx context.Context, rng *rand.Rand, run string) {
	f.post(ctx, run, 0, f.books)
	f.post(ctx, run, f.books/2, f.books/2+5)
	f.post(ctx, "", 0, 4)
	id := f.undo(ctx, rng, &recantpb.Selector{Run: run, Prefix: pick(rng, "", "firm/1/")})
	if id == "" {
		return
	}
	if rng.IntN(2) == 0 {
		f.undo(ctx, rng, &recantpb.Selector{Rollback: id})
	}
	// Any of these may be refused.
	if d, err := f.client.Conflict(ctx, &recantpb.GetConflictRequest{Id: id, Key: bookKey(rng.IntN(4), 2)}); err == nil {
		_, _ = f.client.Resolve(ctx, &recantpb.ResolveRequest{Id: id, Key: d.Conflict.Key, Action: client.Restore, IfVersion: d.Current.Version, AsOf: d.AsOf})
	}
	if job, err := f.client.CreateResolution(ctx, &recantpb.CreateResolutionRequest{Id: id, Action: pick(rng, client.Restore, client.Restore, client.Keep)}); err == nil {
		_, _ = f.client.WaitResolution(ctx, id, job.Id, nil)
	}
}

// lastDay leaves a rollback that nothing interrupts, for a cluster that is whole.
func (f *firm) lastDay() {
	f.post(f.t.Context(), "last", 0, f.books)
	f.await(func() error {
		status, err := f.client.CreateRollback(f.t.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "last"}})
		if err == nil {
			f.undos = append(f.undos, status.Id)
		}
		return err
	})
}

func TestTheBooksBalanceThroughAnUndo(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 4), func(s *scenario) {
		f, rng := s.openFirm(30), rand.New(rand.NewPCG(1, 1))
		stop := f.work(1, 20*time.Millisecond)
		for day := range 6 {
			f.badDay(s.t.Context(), rng, fmt.Sprint("day-", day))
		}
		stop()
		f.close()
	})
}

// interruptUndo begins the undo of a bad day, and returns as its reverts begin.
func (f *firm) interruptUndo() {
	f.post(f.t.Context(), "bad", 0, f.books)
	f.post(f.t.Context(), "", 0, 4)
	for _, m := range f.machines {
		m.disk.SetSyncTime(40 * time.Millisecond)
	}
	id := answer(f.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad", Prefix: "firm/1/"}}).Id
	f.undos = append(f.undos, id)
	for {
		page, _ := call(f.machines[0], api.Audit, &recantpb.AuditRequest{Keys: []string{"_rollback/" + id}})
		if len(page.GetChanges()) > 1 { // it has been linked
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (f *firm) lookAndClose() {
	stop := f.work(1, 20*time.Millisecond)
	time.Sleep(time.Second)
	stop()
	f.close()
}

func TestAnUndoOfUnitsStopsWholeAtAnyMoment(t *testing.T) {
	slow.Test(t)
	for after := time.Duration(0); after < 300*time.Millisecond; after += 50 * time.Millisecond {
		runScenario(t, withGroups(oneGroup(1), 4, 4), func(s *scenario) {
			f := s.openFirm(30)
			f.interruptUndo()
			s.machines[after/(50*time.Millisecond)%4].disk.SetSyncTime(150 * time.Millisecond)
			time.Sleep(after)
			f.control(s.t.Context(), f.undos[0], pausing)
			f.control(s.t.Context(), f.undos[0], resuming)
			for _, m := range s.machines {
				m.disk.SetSyncTime(time.Millisecond)
			}
			f.lookAndClose()
		})
	}
}

// Each disk in turn slows down just as the pause is sent, so that reverts which have passed the fence end late.
func TestAPauseWaitsForRevertsThatHoldLocks(t *testing.T) {
	slow.Test(t)
	for i := range 8 {
		runScenario(t, withGroups(oneGroup(1), 4, 4), func(s *scenario) {
			f := s.openFirm(30)
			defer f.client.Close()
			f.interruptUndo()
			time.Sleep(time.Duration(i/4) * 80 * time.Millisecond)
			s.machines[i%4].disk.SetSyncTime(150 * time.Millisecond)
			paused, err := f.client.ControlRollback(s.t.Context(), f.undos[0], pausing)
			s.must(err)
			for _, m := range s.machines {
				m.disk.SetSyncTime(time.Millisecond)
			}
			time.Sleep(time.Second)
			if later := answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: paused.Id}); later.Counts.Reverted != paused.Counts.Reverted {
				s.t.Errorf("it was %v with %d reverts, and then had %d", paused.State, paused.Counts.Reverted, later.Counts.Reverted)
			}
		})
	}
}

func TestAnUndoOfUnitsGoesOnInARestoredCluster(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		f := s.openFirm(200)
		f.interruptUndo()
		taken := s.backUpVia(s.machines[0])
		s.must(f.client.Close())
		s.restoreAll(taken, 8)
		restored := s.openFirm(f.books)
		restored.undos = f.undos
		restored.lookAndClose()
	})
}

func TestAnUndoOfUnitsGoesOnAfterARecoveryWithLoss(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		f, left, lost := s.openFirm(30), s.machines[0], s.except(s.machines[0])
		f.interruptUndo()
		left.kill()
		s.must(f.client.Close())
		time.Sleep(5 * time.Second)
		s.destroy(lost...)
		left.disk.SetSyncTime(time.Millisecond)
		left.start()
		s.standIn(left, lost...)
		s.recoverWithLoss(left)
		s.awaitRest()
		recovered := s.openFirm(f.books)
		recovered.undos = f.undos
		s.await(func() error {
			_, err := recovered.client.ControlRollback(s.t.Context(), f.undos[0], resuming)
			return err
		})
		recovered.lookAndClose()
	})
}

func TestUnitSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+14)/15; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 6))
			faults := shuffled(rng, allFaults)[:pick(rng, 3, 5, 8, len(allFaults))]
			simulate(t, randomShape(rng, seed), func(w *world) {
				w.logf("%+v, with %v", w.shape, faults)
				f, days := (&scenario{world: w}).openFirm(pick(rng, 30, 30, 250)), rand.New(rand.NewPCG(seed, 7))
				stop := f.work(seed, 100*time.Millisecond)
				storm, calm := context.WithCancel(w.t.Context())
				var operator sync.WaitGroup
				operator.Go(func() {
					for day := 0; wait.Sleep(storm, upTo(days, time.Duration(f.books)*10*time.Millisecond)); day++ {
						f.badDay(storm, days, fmt.Sprint("day-", day))
					}
				})
				time.Sleep(time.Second)
				w.splitInto(8)
				cues, endCues := w.cueAtSplits()
				w.rage(rng, faults, stormLength, cues)
				endCues()
				calm()
				operator.Wait()
				w.awaitGroups(8)
				f.lastDay()
				stop()
				f.close()
			})
		})
	}
}
