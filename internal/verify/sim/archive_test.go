package sim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

const archiveDir = "/mnt/vault"

// useArchive gives every machine one shelf, and has history move there.
func (w *world) useArchive(keepLocal time.Duration) *archivetest.Memory {
	vault := &archivetest.Memory{Latency: 5 * w.latency}
	for _, m := range w.machines {
		m.vault.Store(vault)
	}
	w.await(func() error {
		_, err := call(w.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: archiveDir, KeepLocalS: uint64(keepLocal / time.Second)})
		return err
	})
	return vault
}

func isSegment(path string) bool {
	return slices.ContainsFunc([]string{"/meta-", "/data-", "/copy-"}, func(name string) bool { return strings.Contains(path, name) }) && strings.HasSuffix(path, ".seg")
}

func (m *machine) segments() int {
	return len(slices.DeleteFunc(m.disk.Files(historyDir), func(path string) bool { return !isSegment(path) }))
}

// TestArchiveSeeds is TestSeeds with history that leaves after a second, more crashes as it does, and an archive that fails and lies.
func TestArchiveSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		fmt.Printf("seed %d: replay with ARCHIVE=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runArchiveSeed(t, seed) })
	}
}

func runArchiveSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 2))
	sh := randomShape(rng, seed)
	sh.blockBytes, sh.segmentBytes, sh.recentSegments = 256, pick[int64](rng, 512, 2<<10), 2
	faults := shuffled(rng, allFaults)[:pick(rng, 0, 1, 3, 8)]
	faults = append(faults, fault{"crash while evicting", episode.crashWhileEvicting})
	simulate(t, sh, func(w *world) {
		w.logf("%+v, with %v", w.shape, faults)
		vault, moods := w.useArchive(time.Second), rand.New(rand.NewPCG(seed, 3))
		w.checkUnderLoad(w.machines, nil, func() []history.Window {
			var spells sync.WaitGroup
			defer spells.Wait()
			spells.Go(func() {
				for range 3 {
					time.Sleep(upTo(moods, 3*time.Second))
					fault := pick(moods, archivetest.Faults...)
					w.logf("the archive is %s", fault)
					vault.Set(fault)
					time.Sleep(upTo(moods, time.Second))
					vault.Set(archivetest.Sound)
				}
			})
			return w.rage(rng, faults, stormLength+time.Second, nil)
		})
		w.await(func() error {
			for _, m := range w.machines {
				if left := m.segments(); left > 12*w.groups {
					return fmt.Errorf("%s still has %d segments, and the archive %d", m, left, len(vault.Bundles()))
				}
			}
			return nil
		})
	})
}

// crashWhileEvicting ends a node between an eviction's writes: at its catalog, or among its deletions.
func (e episode) crashWhileEvicting() {
	kept, powerFails, left := e.keptPercent(), e.IntN(2) == 0, e.IntN(6)
	e.takeDown(e.anyMachine(), func(m *machine) {
		var struck atomic.Bool
		strike := func() {
			switch {
			case struck.Swap(true):
			case powerFails:
				m.losePower(kept)
			default:
				m.killAtOnce()
			}
		}
		existing := m.disk.Files(historyDir)
		m.disk.Trap(func(op simdisk.Op) error {
			if strings.HasSuffix(op.Path, ".cat") || op.Kind == simdisk.Name && isSegment(op.Path) && slices.Contains(existing, op.Path) {
				if left--; left == -1 {
					e.logf("%s: about to %s %s", m, op.Kind, op.Path)
					strike()
				}
			}
			return nil
		})
		m.process.Load().exitsWithin(2 * time.Second)
		strike()
	})
}

func policyValue(key string, premium int) []byte {
	return fmt.Appendf(nil, `{"key":%q,"premium":%d,"terms":%q}`, key, premium, strings.Repeat(key, 70))
}

// edit sets the premiums of 20 policies.
func (s *scenario) edit(actor string, premium int) { s.editSome(actor, premium, 20) }

// editSome has each change declare the same reads, which the store then keeps once.
func (s *scenario) editSome(actor string, premium, policies int) {
	s.t.Helper()
	reads := slices.Clone(s.acked[:3])
	for i := range 9 {
		reads = append(reads, &recantpb.Ref{Key: fmt.Sprint("rate/", i), Version: reads[0].Version})
	}
	req := &recantpb.WriteRequest{}
	for i := range policies {
		key := fmt.Sprint("aged/", i)
		req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: policyValue(key, premium), Actor: actor, Overwrite: true, Reads: reads})
	}
	reply, err := call(s.machines[0], recantpb.RecantClient.Write, req)
	if err != nil || slices.ContainsFunc(reply.Results, func(r *recantpb.WriteResult) bool { return r.Error != nil }) {
		s.t.Fatalf("%s's edits: %v, %v", actor, reply, err)
	}
}

func (s *scenario) requirePremiums(premium int) {
	s.t.Helper()
	for i := range 20 {
		key := fmt.Sprint("aged/", i)
		if record, err := get(s.machines[i%3], key); err != nil || !bytes.Equal(record.Value, policyValue(key, premium)) {
			s.t.Fatalf("%s is %.50s (%v), and should have the premium %d", key, record.GetValue(), err, premium)
		}
	}
}

// age leaves the policies with the premium 29, and their history and that value in the archive.
func (s *scenario) age(keepLocal time.Duration) *archivetest.Memory {
	for premium := range 30 {
		s.edit(fmt.Sprint("clerk-", premium/10), premium)
	}
	s.write(s.machines[0], 200)
	before, vault := s.machines[0].segments(), s.useArchive(keepLocal)
	time.Sleep(keepLocal)
	s.awaitEviction(before/4, s.machines...)
	return vault
}

func (s *scenario) awaitEviction(most int, machines ...*machine) {
	s.await(func() error {
		for _, m := range machines {
			if left := m.segments(); left > most {
				return fmt.Errorf("%s has %d segments, not %d", m, left, most)
			}
		}
		return nil
	})
}

func (s *scenario) undo(actor string) (id string) {
	rollback, err := call(s.machines[1], recantpb.RecantClient.CreateRollback,
		&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{actor}, AllTime: true}, Reason: "test"})
	if err != nil {
		s.t.Fatal(err)
	}
	return rollback.Id
}

func (s *scenario) awaitRollback(id string) {
	s.await(func() error {
		status, err := call(s.machines[1], recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: id})
		if err == nil && status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
			err = fmt.Errorf("the rollback is %v", status)
		}
		return err
	})
}

func demand[Req, Resp any](s *scenario, rpc method[Req, Resp], req Req) Resp {
	s.t.Helper()
	resp, err := call(s.machines[1], rpc, req)
	if err != nil {
		s.t.Fatalf("%v: %v", req, err)
	}
	return resp
}

// haveABadDay looks at what a job did, undoes it, and settles its conflicts by restoring their keys.
func (s *scenario) haveABadDay(job string, conflicts int) {
	type api = recantpb.RecantClient
	for _, req := range []*recantpb.AuditRequest{{Actors: []string{job}}, {Prefix: "aged/", From: uint64(time.Now().Add(-5 * time.Second).UnixNano())}} {
		req.Before, req.Fields = true, true
		if page := demand(s, api.Audit, req); len(page.Changes) < 20 || !bytes.Equal(page.Changes[0].Before, policyValue(page.Changes[0].Key, 29)) {
			s.t.Fatalf("%v gave %v", req, page)
		}
	}
	demand(s, api.Scan, &recantpb.ScanRequest{Prefix: "aged/"})
	demand(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: job, Suspended: true, Reason: "test"})
	id := s.undo(job)
	s.awaitRollback(id)
	demand(s, api.ListRollbacks, &recantpb.ListRollbacksRequest{})
	demand(s, api.PreviewRollback, &recantpb.PreviewRollbackRequest{Id: id})
	demand(s, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: id})
	list := demand(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id})
	if len(list.Conflicts) != conflicts {
		s.t.Fatalf("the conflicts are %v", list)
	}
	for _, c := range list.Conflicts {
		demand(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: c.Key})
		demand(s, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: c.Key})
		head := demand(s, api.Get, &recantpb.GetRequest{Keys: []string{c.Key}}).Records[0]
		demand(s, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: c.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: head.Version, Reason: "test"})
	}
}

// auditOld asks for the oldest changes that age makes.
func auditOld(via *machine) (rows int, _ error) {
	page, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Actors: []string{"clerk-0"}, Limit: 1000})
	return len(page.GetChanges()), err
}

func (s *scenario) awaitAudits() {
	for _, m := range s.machines {
		s.await(func() error {
			rows, err := auditOld(m)
			if err == nil && rows != 200 {
				s.t.Fatalf("an audit through %s has %d rows of 200", m, rows)
			}
			return err
		})
	}
}

func (s *scenario) awaitAdvice(want string) {
	s.await(func() error {
		status, err := s.machines[0].status()
		if advice := strings.Join(status.GetAdvice(), "\n"); err == nil && (!strings.Contains(advice, want) || want == "" && advice != "") {
			err = fmt.Errorf("the advice is %q, not %q", advice, want)
		}
		return err
	})
}

func archiveShape() shape {
	sh := oneGroup(3)
	sh.groups, sh.segmentBytes, sh.recentSegments = 2, 512, 2
	return sh
}

func TestTheBadDayDoesNotWaitForTheArchive(t *testing.T) {
	slow.Test(t)
	for _, fault := range []archivetest.Fault{archivetest.Down, archivetest.Silent, archivetest.Garbling} {
		t.Run(string(fault), func(t *testing.T) {
			runScenario(t, archiveShape(), func(s *scenario) {
				vault := s.age(30 * time.Second)
				vault.Set(fault)
				// No cache has anything, and one group's leader is a new replica.
				for _, m := range s.machines {
					m.stop()
					m.start()
					s.awaitHealth()
				}
				s.machines[0].lose(dataDir)
				s.machines[0].start()
				s.awaitHealth()
				time.Sleep(5 * time.Second) // each preferred leader takes its group

				ctx, stop := context.WithCancel(context.Background())
				var auditor sync.WaitGroup
				auditor.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						if rows, err := auditOld(s.machines[1]); err == nil {
							t.Errorf("an audit of old history gave %d rows", rows)
						}
					}
				})
				began := time.Now()
				s.edit("rate-fix-7", 9999)
				s.editSome("ann", 9998, 6)
				s.haveABadDay("rate-fix-7", 6)
				s.requirePremiums(29)
				if took := time.Since(began); took > 3*time.Second {
					t.Errorf("the edits and their undoing took %v", took)
				}
				stop()
				auditor.Wait()
				s.await(func() error {
					if _, err := auditOld(s.machines[1]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), archiveDir) {
						return fmt.Errorf("an audit of old history should name the archive: %w", err)
					}
					return nil
				})
				vault.Set(archivetest.Sound)
				s.awaitAudits()
			})
		})
	}
}

func TestAnOldChangeIsUndoneFromTheArchiveOnceThatIsBack(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(5 * time.Second)
		id := s.undo("clerk-2")
		vault.Set(archivetest.Silent)
		for range 50 {
			began := time.Now()
			if s.write(s.machines[0], 1); time.Since(began) > 100*time.Millisecond {
				t.Fatalf("a write took %v", time.Since(began))
			}
			time.Sleep(200 * time.Millisecond)
		}
		vault.Set(archivetest.Sound)
		s.awaitRollback(id)
		s.requirePremiums(19)
	})
}

func TestNoReplicaLetsGoWhileOneCannotSeeTheArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		for premium := range 30 {
			s.edit(fmt.Sprint("clerk-", premium/10), premium)
		}
		time.Sleep(time.Minute)
		before, vault := s.machines[0].segments(), s.useArchive(5*time.Second)
		s.machines[2].vault.Store(&archivetest.Memory{})
		time.Sleep(time.Minute)
		for _, m := range s.machines {
			if m.segments() < before {
				t.Fatalf("%s has %d segments of %d", m, m.segments(), before)
			}
		}
		s.awaitAdvice("n3 reports that")
		s.machines[2].stop()
		s.machines[2].vault.Store(vault)
		s.machines[2].start()
		s.awaitEviction(before/4, s.machines...)
		s.awaitAdvice("")
		s.awaitAudits()
	})
}

// Each machine has a folder of its own at that path, and comes to hold every bundle in it, as it would by
// uploading them again in its turn as leader. The operator tries the setting through each.
func TestNothingLeavesForAFolderThatIsNotShared(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		for premium := range 30 {
			s.edit(fmt.Sprint("clerk-", premium/10), premium)
		}
		time.Sleep(5 * time.Second)
		before := s.machines[0].segments()
		for _, m := range s.machines {
			m.vault.Store(&archivetest.Memory{})
		}
		for second := range 24 {
			if second%8 == 0 {
				if _, err := call(s.machines[second/8], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: archiveDir, KeepLocalS: 2}); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Second)
			for i, m := range s.machines {
				for name, data := range m.vault.Load().Bundles() {
					s.machines[(i+1)%3].vault.Load().Replace(name, data)
				}
			}
		}
		for _, m := range s.machines {
			if m.segments() < before {
				t.Fatalf("%s has %d segments of %d", m, m.segments(), before)
			}
		}
		s.awaitAdvice("is not the one that was set")

		shared := &archivetest.Memory{}
		for _, m := range s.machines {
			m.stop()
			m.vault.Store(shared)
			m.start()
			s.awaitHealth()
		}
		demand(s, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: archiveDir})
		s.awaitEviction(before/4, s.machines...)
		s.awaitAdvice("")
		s.awaitAudits()
	})
}

func TestALostBundleIsReportedUntilItIsPutBack(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(5 * time.Second)
		good := vault.Bundles()
		for name := range good {
			vault.Replace(name, nil)
		}
		s.awaitAdvice("is missing or altered")
		for _, m := range s.machines {
			m.losePower(0)
			m.start()
			s.awaitHealth()
		}
		s.awaitAdvice("is missing or altered")
		if rows, err := auditOld(s.machines[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Fatalf("an audit gave %d rows: %v", rows, err)
		}
		for name, data := range good {
			vault.Replace(name, data)
		}
		s.awaitAdvice("")
		s.awaitAudits()
	})
}

func TestLocalHistoryLevelsOffUnderSteadyEdits(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.useArchive(2 * time.Second)
		var most [2]int
		for second := range 40 {
			s.edit("clerk", second)
			time.Sleep(time.Second)
			most[second/20] = max(most[second/20], s.machines[1].segments())
		}
		if bundles := len(vault.Bundles()); most[1] > most[0]*3/2 || bundles < 3*most[1] {
			t.Errorf("a node had at most %v segments in the two halves, and the archive has %d", most, bundles)
		}
	})
}
