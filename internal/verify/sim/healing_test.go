package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestHealingSeeds replaces every disk in turn, as soon as the status shows the cluster whole, and ends each node again
// while it heals. The network and the archive, if there is one, fail meanwhile.
func TestHealingSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		fmt.Printf("seed %d: replay with HEALING=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runHealingSeed(t, seed) })
	}
}

func runHealingSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 4))
	sh := randomShape(rng, seed)
	sh.blockBytes, sh.segmentBytes, sh.recentSegments = 256, pick[int64](rng, 512, 2<<10), 2
	faults := shuffled(rng, []fault{{"partition", episode.partition}, {"reset", episode.reset}, {"stall", episode.stall}, {"slow disk", episode.slowDisk}})[:1+rng.IntN(4)]
	simulate(t, sh, func(w *world) {
		w.logf("%+v, with %v", w.shape, faults)
		vault := &archivetest.Memory{}
		if seed%3 == 0 {
			vault = w.useArchive(2 * time.Second)
		}
		w.checkUnderLoad(w.machines, nil, func() []history.Window {
			var operator sync.WaitGroup
			defer operator.Wait()
			own := rand.New(rand.NewPCG(seed, 5))
			operator.Go(func() {
				time.Sleep(time.Second)
				for _, m := range shuffled(own, w.machines)[:3] {
					m.lose(dataDir)
					vault.Set(pick(own, append(slices.Clone(archivetest.Faults), archivetest.Sound)...))
					m.start()
					m.crashWhileHealing(own)
					vault.Set(archivetest.Sound)
					m.start()
					w.awaitWhole()
				}
			})
			return w.rage(rng, faults, stormLength, nil)
		})
	})
}

// crashWhileHealing ends the node some writes after a copy's rows have arrived.
func (m *machine) crashWhileHealing(rng *rand.Rand) {
	kept, powerFails := pick(rng, 0, 50, 90), rng.IntN(2) == 0
	strike := sync.OnceFunc(func() {
		if powerFails {
			m.losePower(kept)
		} else {
			m.killAtOnce()
		}
	})
	var left atomic.Int64
	left.Store(1 + rng.Int64N(pick[int64](rng, 30, 300)))
	m.disk.Trap(func(op simdisk.Op) error {
		if strings.HasPrefix(op.Path, historyDir) && left.Add(-1) == 0 {
			m.world.logf("%s: about to %s %s", m, op.Kind, op.Path)
			strike()
		}
		return nil
	})
	m.process.Load().exitsWithin(3 * time.Second)
	strike()
}

// awaitWhole waits as the manual tells an operator to, before the next disk is replaced.
func (w *world) awaitWhole() {
	w.await(func() error {
		status, err := w.machines[0].status()
		for _, g := range append(slices.Clip(status.GetGroups()), status.GetControl()) {
			if err == nil && !isWhole(g) {
				err = fmt.Errorf("a group is not whole: %v", g)
			}
		}
		return err
	})
}

// stallHealing has a running node fail to write its groups' oldest segments of revisions.
func (m *machine) stallHealing() (release func()) {
	m.disk.Trap(func(op simdisk.Op) error {
		if op.Kind == simdisk.Write && strings.Contains(op.Path, "/data-000000-") && !strings.Contains(op.Path, fmt.Sprint("/", cluster.ControlGroup, "/")) {
			return syscall.EIO
		}
		return nil
	})
	return func() { m.disk.Trap(nil) }
}

// replaceDisk returns once the node votes. It heals no further than stallHealing allows.
func (m *machine) replaceDisk() (release func()) {
	m.lose(dataDir)
	m.start()
	release = m.stallHealing()
	m.awaitState("healing")
	return release
}

// runAged is runScenario for one group in which 20 policies have 100 versions each. The last has the premium 99.
func runAged(t *testing.T, test func(s *scenario)) {
	sh := archiveShape()
	sh.groups, sh.keptLogBytes = 1, 0
	runScenario(t, sh, func(s *scenario) {
		for premium := range 100 {
			s.edit(fmt.Sprint("clerk-", premium/10), premium)
		}
		test(s)
		s.awaitHealth()
		s.awaitAudits()
	})
}

func TestAHealingReplicaVotesAndOthersAnswerForItsHistory(t *testing.T) {
	runAged(t, func(s *scenario) {
		leader, others := s.roles()
		whole, healing := others[0], others[1]
		release := healing.replaceDisk()
		if r := healing.replicaOf(healing); r.MissingBytes == 0 {
			t.Errorf("its status is %v", r)
		}
		// The longer log is the healing replica's, so only that one can be elected.
		heal := s.isolate(whole)
		s.write(leader, 3)
		leader.kill()
		heal()
		whole.awaitState("leader")
		s.write(healing, 3)
		if rows, err := auditOld(healing); rows != 200 {
			t.Errorf("an audit gave %d rows: %v", rows, err)
		}
		leader.start()
		release()
	})
}

func TestTwoHealingReplicasServeCurrentValuesAndShortenNoAnswer(t *testing.T) {
	runAged(t, func(s *scenario) {
		whole, others := s.roles()
		release := both(others[0].replaceDisk(), others[1].replaceDisk())
		time.Sleep(5 * time.Second)
		whole.kill()
		s.await(func() error { _, err := s.tryWrite(others[0]); return err })
		if leader := others[0].leader(); leader == nil || leader.replicaOf(leader).State != "healing" {
			t.Errorf("the leader, %v, should be shown as healing", leader)
		}
		for i := range 20 {
			key := fmt.Sprint("aged/", i)
			if record, err := get(others[i%2], key); err != nil || string(record.Value) != string(policyValue(key, 99)) {
				t.Fatalf("%s is %.50s: %v", key, record.GetValue(), err)
			}
		}
		release()
		time.Sleep(20 * time.Second) // neither can make the other whole
		if rows, err := auditOld(others[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Errorf("an audit gave %d rows: %v", rows, err)
		}
		if status, err := others[0].status(); !strings.Contains(fmt.Sprint(status.GetAdvice()), "No replica that is up has all the history") {
			t.Errorf("the advice is %q: %v", status.GetAdvice(), err)
		}
		whole.start()
	})
}

func TestDisksThatAreReplacedInTurnLoseNoHistory(t *testing.T) {
	runAged(t, func(s *scenario) {
		for _, m := range slices.Concat(s.machines, s.machines[:1]) {
			m.replaceDisk()
			m.losePower(50)
			m.start()
			s.awaitWhole()
		}
		s.requirePremiums(99)
	})
}

func TestANodeKeepsItsFilesUntilItsReplacementIsWhole(t *testing.T) {
	slow.Test(t)
	for name, want := range map[string]string{"running": "joining", "down": "healing"} {
		t.Run(name, func(t *testing.T) {
			runAged(t, func(s *scenario) {
				_, others := s.roles()
				leaver := others[1]
				if name == "down" {
					leaver.kill()
				}
				newcomer := s.grow(4, "")
				release := newcomer.stallHealing()
				s.await(func() error { return s.machines[0].ask(remove, leaver) })
				newcomer.awaitState(want) // it votes early only in place of a lost voter
				if name == "down" {
					leaver.start()
				}
				time.Sleep(20 * time.Second)
				newcomer.awaitState(want)
				if progress := demand(s, recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: leaver.name}); progress.State != "removing" || leaver.segments() < 100 {
					t.Fatalf("%s has %d segments, and is %v", leaver, leaver.segments(), progress)
				}
				release()
				s.change(remove, leaver)
				leaver.requireExit(nil)
				s.machines = s.except(leaver)
			})
		})
	}
}

// A node may receive only two copies at once, and none of these ends.
func TestEveryGroupOfALostNodeRegainsItsVoteBeforeAnyIsWhole(t *testing.T) {
	sh := archiveShape()
	sh.groups = 4
	runScenario(t, sh, func(s *scenario) {
		for premium := range 30 {
			s.edit("clerk", premium)
		}
		s.write(s.machines[0], 100)
		lost := s.machines[2]
		s.destroy(lost)
		newcomer := s.grow(4, "")
		release := newcomer.stallHealing()
		s.await(func() error { return s.machines[0].ask(remove, lost) })
		s.await(func() error {
			status, err := newcomer.status()
			for _, g := range status.GetGroups() {
				if !g.Moving || !slices.ContainsFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return r.Node == newcomer.name && r.State == "healing" }) {
					err = fmt.Errorf("a group is %v", g)
				}
			}
			return err
		})
		release()
		s.change(remove, lost)
	})
}

// The copy takes several times as long as any connection lasts, and nearly all of it is rows. It is a move's, so few bytes are in flight.
func TestACopyGoesOnAfterItsConnectionBreaks(t *testing.T) {
	slow.Test(t)
	sh := keepingLogs(3)
	sh.blockBytes, sh.segmentBytes, sh.logFileBytes = 4<<10, 64<<10, 1<<20
	runScenario(t, sh, func(s *scenario) {
		leader, others := s.roles()
		for batch := range 30 {
			req := &recantpb.WriteRequest{}
			for i := range 500 {
				req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint(batch, "/", i, strings.Repeat("k", 200)), Value: []byte("1")})
			}
			demand(s, recantpb.RecantClient.Write, req)
		}
		m := s.grow(4, "")
		var written atomic.Int64
		m.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && strings.HasSuffix(op.Path, ".sst") && written.Add(1)%8 == 0 && m.copiesFetched() == 0 {
				for _, peer := range append(others, leader) {
					s.network.Reset(peer.host, m.host)
				}
			}
			return nil
		})
		s.change(drain, others[0])
		if m.requireCopies(1); written.Load() < 24 {
			t.Errorf("the copy took only %d writes", written.Load())
		}
	})
}

// Healing lets first copies go ahead, and must find its turns between the attempts of one that never arrives.
func TestAFirstCopyThatKeepsFailingDoesNotPutOffHealing(t *testing.T) {
	sh := archiveShape()
	sh.groups, sh.keptLogBytes = 4, 0
	runScenario(t, sh, func(s *scenario) {
		for premium := range 30 {
			s.edit("clerk", premium)
		}
		emptied := s.machines[2]
		emptied.lose(dataDir)
		emptied.start()
		var failures atomic.Int32
		emptied.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Write && strings.HasPrefix(op.Path, historyDir+"/0/") {
				failures.Add(1)
				return syscall.EIO
			}
			return nil
		})
		s.await(func() error {
			status, err := s.machines[0].status()
			for i, g := range status.GetGroups() {
				if isWhole(g) != (i > 0) || failures.Load() < 3 {
					err = fmt.Errorf("after %d failures, group %d is %v", failures.Load(), i, g)
				}
			}
			return err
		})
		emptied.disk.Trap(nil)
		s.awaitWhole()
		s.requirePremiums(29)
	})
}
