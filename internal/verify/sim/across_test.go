package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// crossing steers one transaction of two keys through three groups, each on its own three nodes. The first group locks.
// Of the others, one decides, and one has the policy that every request needs.
type crossing struct {
	*scenario
	// The coordinator leads no group, so its links can be slowed without slowing the leaders'.
	coordinator, locker, decider *machine
	deciders                     []*machine
	deciding                     cluster.GroupID
	anchor, locked               string
	request                      *recantpb.TransactRequest
	// answered is closed once reply and err are set.
	answered chan struct{}
	reply    *recantpb.TransactResponse
	err      error
}

// stage is where a transaction is held up.
type stage string

const prepared, decided stage = "prepared", "decided"

func atEachStage(t *testing.T, test func(*crossing, stage)) {
	for _, at := range []stage{prepared, decided} {
		t.Run(string(at), func(t *testing.T) { cross(t, func(x *crossing) { test(x, at) }) })
	}
}

func cross(t *testing.T, test func(*crossing)) {
	runScenario(t, withGroups(oneGroup(3), 9, 3), func(s *scenario) {
		g := 3 - s.layout.GroupOf("_signin")
		x := &crossing{scenario: s, deciding: g, deciders: slices.Clone(s.machines[3*g:][:3]), anchor: s.keyInGroup("x/a", g), locked: s.keyInGroup("x/b", 0), answered: make(chan struct{})}
		s.awaitRest()
		x.locker, _ = s.roles()
		x.coordinator, x.decider = s.except(x.locker)[0], x.deciders[0]
		mustCall(x.coordinator, api.Transact, settingAll("0", x.anchor, x.locked))
		x.request = settingAll("1", x.locked, x.anchor)
		x.request.IdempotencyKey = []byte("once")
		test(x)
	})
}

func (s *scenario) keyInGroup(prefix string, g cluster.GroupID) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); s.layout.GroupOf(key) == g {
			return key
		}
	}
}

func settingAll(value string, keys ...string) *recantpb.TransactRequest {
	req := &recantpb.TransactRequest{}
	for _, key := range keys {
		req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(value), Overwrite: true, Actor: "teller"})
	}
	return req
}

// holdAt sends the request, and returns once it has come to a stage, where it stays for some time.
func (x *crossing) holdAt(at stage, d time.Duration) {
	for _, m := range x.deciders {
		from, to := x.coordinator.host, m.host
		if at == decided {
			from, to = to, from
		}
		defer x.network.Lengthen(from, to, d)()
	}
	go func() {
		defer close(x.answered)
		x.reply, x.err = call(x.coordinator, api.Transact, x.request)
	}()
	x.await(func() error {
		judged := make(chan struct{})
		go func() {
			defer close(judged)
			_, _ = call(x.locker, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_DELETE, Key: x.locked, IfVersion: x.acked[0].Version}}})
		}()
		select {
		case <-judged:
			return fmt.Errorf("%s is not locked", x.locked)
		case <-time.After(40 * time.Millisecond):
			return nil
		}
	})
	x.requireValue(x.decider, x.anchor, valueAfter(at))
}

func valueAfter(at stage) string { return map[stage]string{prepared: "0", decided: "1"}[at] }

func (x *crossing) requireValue(via *machine, key, want string) {
	x.t.Helper()
	if record, err := get(via, key); string(record.GetValue()) != want {
		x.t.Errorf("%s should be %s, and is %v, %v", key, want, record, err)
	}
}

// abandon has the coordinator die with its message on the way.
func (x *crossing) abandon() {
	x.coordinator.kill()
	for _, m := range x.deciders {
		x.network.Reset(x.coordinator.host, m.host)
	}
	<-x.answered
}

// requireOnce repeats the request, and requires history to have it once, whole, as each answer has told.
func (x *crossing) requireOnce() {
	x.awaitHealth()
	reply := answer(x.scenario, api.Transact, x.request)
	if x.err == nil && !proto.Equal(reply, x.reply) {
		x.t.Errorf("the first answer was %v, and the second %v", x.reply, reply)
	}
	changes := answer(x.scenario, api.Audit, &recantpb.AuditRequest{Keys: []string{x.anchor, x.locked}}).Changes
	changes = slices.DeleteFunc(changes, func(c *recantpb.Change) bool { return string(c.Value) != "1" })
	if len(changes) != 2 || changes[0].Txn != reply.Txn || changes[1].Txn != reply.Txn ||
		changes[0].Version != reply.Results[1].Version || changes[1].Version != reply.Results[0].Version {
		x.t.Errorf("the answer was %v, and history has %v", reply, changes)
	}
}

func TestNobodySeesHalfOfATransactionThatIsDecided(t *testing.T) {
	cross(t, func(x *crossing) {
		x.holdAt(decided, 500*time.Millisecond)
		commit := mustCall(x.decider, api.Get, &recantpb.GetRequest{Keys: []string{x.anchor}}).Records[0].Version
		keys, via := []string{x.locked}, x.locker
		var readers sync.WaitGroup
		for how, read := range map[string]func() []*recantpb.Record{
			"a get": func() []*recantpb.Record { return mustCall(via, api.Get, &recantpb.GetRequest{Keys: keys}).Records },
			"a get for an update": func() []*recantpb.Record {
				return mustCall(via, api.Get, &recantpb.GetRequest{Keys: keys, ForUpdate: true}).Records
			},
			"a snapshot": func() []*recantpb.Record { return mustCall(via, api.Read, &recantpb.ReadRequest{Keys: keys}).Records },
			"a read of the past": func() []*recantpb.Record {
				return mustCall(via, api.Read, &recantpb.ReadRequest{Keys: keys, AsOf: commit}).Records
			},
			"a scan": func() []*recantpb.Record {
				return mustCall(via, api.Scan, &recantpb.ScanRequest{Prefix: "x/b"}).Records
			},
		} {
			readers.Go(func() {
				if got := read(); len(got) != 1 || string(got[0].Value) != "1" {
					t.Errorf("%s shows %v", how, got)
				}
			})
		}
		for filter, want := range map[*recantpb.AuditRequest]int{{From: commit, To: commit + 1}: 2, {From: commit}: 2, {From: commit + 1}: 0, {Prefix: "x/"}: 4} {
			count := func() {
				listed, counted := len(mustCall(via, api.Audit, filter).Changes), mustCall(via, api.Summarize, &recantpb.SummarizeRequest{Audit: filter, By: []string{"actor"}}).Total
				if listed != want || int(counted) != want {
					t.Errorf("%v lists %d changes and counts %d, not %d", filter, listed, counted, want)
				}
			}
			readers.Go(count)
			defer count()
		}
		began := time.Now()
		if x.requireValue(via, x.keyInGroup("other/", 0), ""); time.Since(began) > 50*time.Millisecond {
			t.Errorf("a read of another key took %v", time.Since(began))
		}
		readers.Wait()
		<-x.answered
		x.requireOnce()
	})
}

func TestAPlainWriteGoesAfterTheTransactionThatHasItsKey(t *testing.T) {
	slow.Test(t)
	atEachStage(t, func(x *crossing, at stage) {
		x.holdAt(at, 500*time.Millisecond)
		if result := mustCall(x.locker, api.Write, &recantpb.WriteRequest{Writes: settingAll("2", x.locked).Writes}).Results[0]; result.Error != nil {
			x.t.Error(result.Error)
		}
		<-x.answered
		x.requireValue(x.locker, x.locked, "2")
		x.requireOnce()
	})
}

// Each of two transactions checks the key that the other writes.
func TestACheckHoldsUntilItsTransactionCommits(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		before := answer(x.scenario, api.Get, &recantpb.GetRequest{Keys: []string{x.anchor, x.locked}}).Records
		checking := func(req *recantpb.TransactRequest, r *recantpb.Record) *recantpb.TransactRequest {
			req.Checks = []*recantpb.Ref{{Key: r.Key, Version: r.Version}}
			return req
		}
		x.request = checking(settingAll("1", x.anchor), before[1])
		x.holdAt(prepared, 500*time.Millisecond)
		began := time.Now()
		if x.requireValue(x.locker, x.locked, "0"); time.Since(began) > 50*time.Millisecond {
			t.Errorf("a read of the key took %v", time.Since(began))
		}
		_, err := call(x.locker, api.Transact, checking(settingAll("1", x.locked), before[0]))
		if <-x.answered; x.err != nil || recantpb.CodeOf(err) != recantpb.Code_CODE_VERSION_MISMATCH {
			t.Errorf("the first got %v, and the second %v", x.err, err)
		}
	})
}

func TestADeadCoordinatorsLocksAreFreedWithinTwoSeconds(t *testing.T) {
	atEachStage(t, func(x *crossing, at stage) {
		x.request.Reads = x.acked[:1]
		x.holdAt(at, 500*time.Millisecond)
		x.abandon()
		died := time.Now()
		mustCall(x.decider, api.Transact, settingAll("2", x.anchor, "y")) // another's decision is not this one's
		if x.requireValue(x.locker, x.locked, valueAfter(at)); time.Since(died) > 2*time.Second {
			x.t.Errorf("the lock lasted %v", time.Since(died))
		}
		x.coordinator.start()
		x.requireOnce()
		if c := answer(x.scenario, api.Audit, &recantpb.AuditRequest{Keys: []string{x.locked}}).Changes[1]; len(c.Reads) != 1 {
			x.t.Errorf("the change declares %v", c.Reads)
		}
	})
}

func TestARefusedTransactionStaysRefused(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		req := settingAll("1", s.keyInGroup("a", 0), s.keyInGroup("b", 1))
		req.IdempotencyKey, req.Writes[1].Op, req.Writes[1].Value = []byte("once"), recantpb.Op_OP_DELETE, nil
		for range 2 {
			if _, err := call(s.machines[0], api.Transact, req); recantpb.AsError(err, 0).GetKey() != req.Writes[1].Key {
				t.Errorf("it got %v", err)
			}
			answer(s, api.Transact, settingAll("0", req.Writes[1].Key))
		}
	})
}

func TestADecisionThatComesAfterItsLocksAreFreedIsRefused(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		x.holdAt(prepared, 950*time.Millisecond)
		<-x.answered
		x.must(x.err)
		x.requireOnce()
	})
}

// The lock is old enough to be asked about while its decision is still on the way to the disks.
func TestATransactionCommitsOnSlowDisks(t *testing.T) {
	slow.Test(t)
	for i, name := range []string{"that decide", "all over"} {
		t.Run(name, func(t *testing.T) {
			cross(t, func(x *crossing) {
				for _, m := range [][]*machine{x.deciders, x.machines}[i] {
					m.disk.SetSyncTime(950 * time.Millisecond)
					defer m.disk.SetSyncTime(x.syncTime)
				}
				x.reply, x.err = call(x.coordinator, api.Transact, x.request)
				x.must(x.err)
				x.requireValue(x.locker, x.locked, "1")
			})
		})
	}
}

// strand leaves a lock whose outcome nobody can tell, until the result is called.
func (x *crossing) strand(at stage) (end func()) {
	x.holdAt(at, 500*time.Millisecond)
	x.abandon()
	down := x.deciders[1:]
	for _, m := range down {
		m.kill()
	}
	x.coordinator.start()
	return func() {
		if record, err := get(x.locker, x.locked); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			x.t.Errorf("while nobody could know its value, the key read as %v, %v", record, err)
		}
		startAll(down...)
		x.await(func() error { _, err := get(x.decider, x.anchor); return err })
		led := time.Now()
		x.await(func() error { _, err := get(x.locker, x.locked); return err })
		if x.requireValue(x.locker, x.locked, valueAfter(at)); time.Since(led) > 2*time.Second {
			x.t.Errorf("the lock lasted %v more", time.Since(led))
		}
		x.requireOnce()
	}
}

func TestAStuckLockFailsOnlyTheItemsOfItsOwnKey(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		end, other := x.strand(prepared), x.keyInGroup("other/", 0)
		time.Sleep(4 * time.Second)
		results := mustCall(x.locker, api.Write, &recantpb.WriteRequest{Writes: settingAll("2", x.locked, other, x.locked).Writes}).Results
		records := mustCall(x.locker, api.Get, &recantpb.GetRequest{Keys: []string{x.locked, other, x.locked}}).Records
		for i, want := range []recantpb.Code{recantpb.Code_CODE_UNAVAILABLE, 0, recantpb.Code_CODE_UNAVAILABLE} {
			if results[i].Error.GetCode() != want || records[i].Error.GetCode() != want || records[i].Version != results[i].Version {
				t.Errorf("write %d got %v, and its read %v", i, results[i], records[i])
			}
		}
		end()
	})
}

func TestALockOutlastsItsLogAndItsDisks(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		end := x.strand(decided)
		for _, m := range x.machines[:3] { // a clean stop takes a checkpoint, and only the log after that is applied again
			m.stop()
			m.start()
		}
		for _, m := range x.machines[:3] {
			for range 8 { // the log must no longer have the lock
				filler := settingAll(fmt.Sprintf(`"%x"`, rand.Perm(2000)), x.keyInGroup("other/", 0))
				x.await(func() error { _, err := call(m, api.Transact, filler); return err })
			}
			m.lose(dataDir)
			m.start()
			x.await(func() error {
				if status, err := m.status(); err != nil || !isWhole(status.Groups[0]) {
					return fmt.Errorf("the group is not whole (%w)", err)
				}
				return nil
			})
		}
		end()
	})
}

func TestALockFollowsItsKeyThroughASplit(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		end := x.strand(decided)
		_, _ = call(x.locker, api.Configure, &recantpb.ConfigureRequest{LeastGroups: 16}) // it takes effect, but its record may be for the group that is down
		x.await(func() error {
			if groups := answer(x.scenario, api.Routes, &recantpb.RoutesRequest{}).Groups; len(groups) < 3 {
				return fmt.Errorf("there are %d groups", len(groups))
			}
			return nil
		})
		end()
		x.awaitGroups(16)
	})
}

func TestARestoreFinishesWhatWasDecidedAtItsCut(t *testing.T) {
	slow.Test(t)
	atEachStage(t, func(x *crossing, at stage) {
		x.holdAt(at, 500*time.Millisecond)
		taken := x.backUpVia(x.locker)
		<-x.answered
		x.restoreAll(taken, 6)
		x.requireValue(x.locker, x.locked, valueAfter(at))
		x.err = fmt.Errorf("the answer was the old cluster's")
		x.requireOnce()
	})
}

func TestASuspensionReturnsOnlyAfterTheActorsLastChange(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		x.holdAt(decided, 500*time.Millisecond)
		mustCall(x.locker, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "teller", Suspended: true})
		cut := mustCall(x.locker, api.Read, &recantpb.ReadRequest{Keys: []string{x.keyInGroup("other/", 0)}}).AsOf
		<-x.answered
		if x.requireOnce(); x.reply.Results[0].Version > cut {
			t.Errorf("%v came after the cut %d", x.reply, cut)
		}
	})
}

// Small transactions and plain writes keep some keys busy, and a large transaction needs them all at once.
func TestContendedTransactionsAllCommit(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		var keys []string
		for i := range 100 {
			keys = append(keys, fmt.Sprint("hot/", i))
		}
		var callers sync.WaitGroup
		for caller, end := 0, time.Now().Add(1500*time.Millisecond); caller < 16; caller++ {
			callers.Go(func() {
				for rng := rand.New(rand.NewPCG(1, uint64(caller))); time.Now().Before(end); {
					some, began := shuffled(rng, keys[:8])[:1+caller%4], time.Now()
					if caller == 1 {
						some = keys
					}
					if _, err := call(pick(rng, s.machines...), api.Transact, settingAll("1", some...)); err != nil || time.Since(began) > time.Second {
						t.Errorf("a transaction of %d keys took %v, and got %v", len(some), time.Since(began), err)
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestVerifyListsTheTransactionsThatARecoveryHasTorn(t *testing.T) {
	slow.Test(t)
	for i, name := range []string{"the lock", "the decision"} {
		t.Run(name+" is lost", func(t *testing.T) {
			cross(t, func(x *crossing) {
				trio := [][]*machine{slices.Clone(x.machines[:3]), x.deciders}[i]
				left, lost := trio[0], trio[1:]
				killSettled(left)
				time.Sleep(3 * time.Second)
				torn := mustCall(lost[0], api.Transact, x.request)
				for _, g := range []cluster.GroupID{0, x.deciding} { // one is kept whole, and one lost whole
					mustCall(lost[0], api.Transact, settingAll("1", x.keyInGroup("y/", g), x.keyInGroup("z/", g)))
				}
				x.destroy(lost...)
				left.start()
				x.standIn(left, lost...)
				x.recoverWithLoss(left)
				x.awaitRest()
				v := x.verifyNow()
				if v.TornCount != 1 || !proto.Equal(v.Torn[0], &recantpb.TornTransaction{Txn: torn.Txn, Changes: 2, Kept: 1}) {
					t.Errorf("%s is torn, and verify says %v", torn.Txn, v)
				}
			})
		})
	}
}
