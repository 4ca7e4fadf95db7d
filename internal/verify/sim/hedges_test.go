package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// getAside returns nil if a machine leaves the read to the leader.
func (s *scenario) getAside(via *machine, key string) *recantpb.Record {
	reply, err := call(via, api.Get, confirmed(key, recantpb.Confirmation_CONFIRMATION_BY_MAJORITY))
	if err != nil || reply.Records[0].Error != nil {
		return nil
	}
	return reply.Records[0]
}

// requireNoStaleHedge reads the last acknowledged write from some machines, which may refuse.
func (s *scenario) requireNoStaleHedge(side ...*machine) {
	s.t.Helper()
	last := s.acked[len(s.acked)-1]
	for _, m := range side {
		if record := s.getAside(m, last.Key); record != nil && record.Version < last.Version {
			s.t.Fatalf("%v was acknowledged, and %s hedges with %v", last, m, record)
		}
	}
}

// delayAllFrom has a machine's every packet take longer, but not so long that it would be replaced.
func (s *scenario) delayAllFrom(late *machine, by time.Duration) (heal func()) {
	heals := []func(){s.network.Lengthen(late.host, clientHost, by)}
	for _, m := range s.except(late) {
		heals = append(heals, s.network.Lengthen(late.host, m.host, by))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// The last machine of four holds no replica.
func TestAReadDoesNotWaitForALateLeader(t *testing.T) {
	const late = 100 * time.Millisecond
	for _, sh := range []shape{withGroups(oneGroup(3), 4, 1), oneGroup(5)} {
		runScenario(t, sh, func(s *scenario) {
			time.Sleep(2 * time.Second) // the preferred leader takes the group
			leader, _ := s.roles()
			bill := leader.overwrite("billing", "bill", leader.overwrite("job", "policy"))
			id := leader.undoJob()
			leader.awaitMark("bill", id)
			c := s.readyClient("bill")
			defer c.Close()
			ctx, reads := s.t.Context(), map[string]func() (client.Record, error){}
			reads["Get"] = func() (client.Record, error) { return c.Get(ctx, "bill") }
			reads["a get of versions"] = func() (client.Record, error) { return c.Versions().Get(ctx, "bill") }
			reads["GetMany"] = func() (client.Record, error) {
				records, err := c.GetMany(ctx, []string{"bill", "policy"})
				return append(records, client.Record{})[0], err
			}
			for _, m := range s.except(leader) {
				reads["a get through "+m.name] = func() (client.Record, error) {
					record, err := get(m, "bill")
					return client.Record{Version: client.Version(record.GetVersion()), OpenConflicts: record.GetOpenConflicts()}, err
				}
			}
			for how, read := range reads {
				for _, by := range []time.Duration{0, late} { // the first connects
					heal, began := s.delayAllFrom(leader, by), time.Now()
					record, err := read()
					if took := time.Since(began); uint64(record.Version) != bill.Version || !slices.Equal(record.OpenConflicts, []string{id}) || took > late/2 {
						t.Errorf("with the leader %v late, %s gave %v, %v in %v", by, how, record, err, took)
					}
					heal()
					time.Sleep(3 * by)
				}
			}
		})
	}
}

func TestAFollowerThatLacksAWriteHedgesNoStaleRead(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			time.Sleep(2 * time.Second)
			leader, others := s.roles()
			behind := others[:replicas/2]
			heal := s.cutOneWay(set(leader), behind)
			s.write(leader, 1)
			s.requireNoStaleHedge(behind...)
			heal()
			s.write(leader, 1)
			for _, m := range s.machines {
				s.await(func() error {
					if last := s.acked[len(s.acked)-1]; s.getAside(m, last.Key).GetVersion() != last.Version {
						return fmt.Errorf("%s does not give %v", m, last)
					}
					return nil
				})
			}
		})
	}
}

// Followers have each entry for that long before they hear that it is committed.
const noticeTakes = 80 * time.Millisecond

func (s *scenario) delayNotices(leader *machine, followers []*machine) {
	for _, m := range followers {
		s.t.Cleanup(s.network.Lengthen(leader.host, m.host, noticeTakes))
	}
}

func TestAHedgeWaitsOnlyForTheEntriesThatBearOnIt(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(2 * time.Second)
		leader, others := s.roles()
		bad := leader.overwrite("job", "policy")
		s.getAside(others[0], "policy") // which connects
		s.delayNotices(leader, others)
		bill, began := leader.overwrite("billing", "bill", bad), time.Now()
		if record := s.getAside(others[0], "policy"); record.GetVersion() != bad.Version || time.Since(began) > noticeTakes/4 {
			t.Errorf("another key gave %v in %v", record, time.Since(began))
		}
		if record := s.getAside(others[0], "bill"); record.GetVersion() != bill.Version {
			t.Errorf("%v was acknowledged, and a follower gives %v", bill, record)
		}
		id := leader.startUndo()
		for began = time.Now(); len(s.getOne(leader, confirmed("bill", recantpb.Confirmation_CONFIRMATION_BY_CALLER)).OpenConflicts) == 0; {
			if time.Since(began) > time.Minute {
				t.Fatal("the conflict is not found")
			}
		}
		if record := s.getAside(others[0], "bill"); !slices.Equal(record.GetOpenConflicts(), []string{id}) {
			t.Errorf("the leader has shown a mark, and a follower gives %v", record)
		}
	})
}

func TestAHedgeWaitsForALockThatItHasYetToApply(t *testing.T) {
	cross(t, func(x *crossing) {
		followers := slices.DeleteFunc(slices.Clone(x.machines[:3]), func(m *machine) bool { return m == x.locker })
		x.getAside(followers[0], x.locked)
		x.delayNotices(x.locker, followers)
		go func() {
			defer close(x.answered)
			_, x.err = call(x.decider, api.Transact, x.request)
		}()
		for began := time.Now(); string(x.getOne(x.decider, &recantpb.GetRequest{Keys: []string{x.anchor}}).Value) != "1"; {
			if time.Since(began) > time.Minute {
				t.Fatal("the transaction is not decided")
			}
		}
		if record := x.getAside(followers[0], x.locked); string(record.GetValue()) != "1" {
			t.Errorf("the transaction has been seen, and a follower gives %v", record)
		}
		<-x.answered
		succeed(t, x.err)
	})
}

// With the leader gone, the write is only on a disk that has been put back to before it.
func TestAnOldDiskGivesNoHedgeItsMajority(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		old, absent := others[0], others[1]
		image := old.disk.Snapshot()
		heal := s.cut(set(leader), set(absent))
		s.write(leader, 3)
		leader.kill()
		s.network.Reset(leader.host, absent.host)
		heal()
		old.restore(image)
		for range 10 {
			s.requireNoStaleHedge(absent)
			time.Sleep(100 * time.Millisecond)
		}
		leader.start()
	})
}

func TestFollowersAnswerInEitherFormat(t *testing.T) {
	inEitherFormat(t, oneGroup(3), func(t *testing.T, s *scenario) {
		_, others := s.roles()
		offered, answered := mustCall(others[0], api.Routes, &recantpb.RoutesRequest{}).TakesHedges, s.getAside(others[0], "policy/1") != nil
		if !offered || !answered {
			t.Errorf("offered: %v, answered: %v", offered, answered)
		}
	})
}
