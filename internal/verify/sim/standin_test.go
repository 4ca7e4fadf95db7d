package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// standIn starts new machines at the addresses of destroyed ones, each with a folder that is made from a survivor's.
func (s *scenario) standIn(from *machine, lost ...*machine) (standIns []*machine) {
	s.t.Helper()
	folders := vfs.NewMem()
	disk, _ := from.disk.Mount()
	succeed(s.t, folders.MkdirAll("/from", 0o700))
	for _, name := range []string{"/node.json", "/layout"} {
		if _, err := disk.Stat(name); err == nil {
			succeed(s.t, vfs.CopyAcrossFS(disk, name, folders, "/from"+name))
		}
	}
	for _, old := range lost {
		_, err := node.MakeStandIn(folders, "/from", "/"+old.name, old.name)
		succeed(s.t, err)
		m := &machine{world: s.world, name: old.name, host: old.host, disk: simdisk.New(s.seed, folders, "/"+old.name)}
		m.disk.SetSyncTime(s.syncTime)
		m.vault.Store(from.vault.Load())
		s.machines, standIns = append(s.machines, m), append(standIns, m)
		m.start()
	}
	return standIns
}

// acceptLostMajority requires the cluster to ask for a recovery, and makes one.
func (s *scenario) acceptLostMajority(via *machine) {
	s.t.Helper()
	time.Sleep(10 * time.Second)
	s.requireAdviceToRecover(via)
	s.recover(via)
}

func TestEveryShardIsRevivedFromTheLastNode(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		replicas, left int
		leads, reboots bool
	}{
		"a follower":          {3, 1, false, false},
		"the leader":          {3, 1, true, false},
		"a rebooted follower": {3, 1, false, true},
		"two of five":         {5, 2, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(c.replicas), c.replicas, 3), func(s *scenario) {
				leader, others := s.roles()
				if c.leads {
					others = append(set(leader), others...)
				}
				left := others[:c.left]
				lost := s.except(left...)
				s.write(leader, 60)
				time.Sleep(10 * time.Millisecond) // the last entry reaches every log, though news of its commit need not
				s.destroy(lost...)
				if c.reboots {
					left[0].losePower(0)
					left[0].start()
				}
				s.standIn(left[0], lost...)
				s.acceptLostMajority(left[0])
			})
		})
	}
}

// loseWhileAway destroys machines after writes that the survivor has missed. Nothing that is left can tell.
func (s *scenario) loseWhileAway(left *machine, lost []*machine) {
	time.Sleep(time.Second)
	left.kill()
	s.write(lost[0], 5)
	time.Sleep(time.Second)
	s.destroy(lost...)
	left.start()
}

func TestALostMajorityIsNotGivenUpWithoutAVouch(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		left, lost := others[0], set(leader, others[1])
		s.loseWhileAway(left, lost)
		standIns := s.standIn(left, lost...)
		s.requireNoService(s.machines...)

		// So the operator can still bring back a disk that turns up, and lose nothing.
		s.destroy(standIns[0])
		s.machines = append(s.machines, lost[0])
		lost[0].start()
		s.vouchBesideALostDisk(left)
		s.awaitHealth()
	})
}

func TestLostDisksThatTurnUpAfterAVouchServeNoSecondHistory(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		left, lost, kept := others[0], set(leader, others[1]), len(s.acked)
		s.loseWhileAway(left, lost)
		s.acked = s.acked[:kept]
		standIns := s.standIn(left, lost...)
		s.acceptLostMajority(left)
		s.write(left, 10)
		s.requireNoSecondHistory(left, standIns, lost)
	})
}

// requireNoSecondHistory starts the lost disks in place of their stand-ins for a while.
func (s *scenario) requireNoSecondHistory(left *machine, standIns, lost []*machine) {
	s.awaitHealth()

	s.destroy(standIns...)
	s.machines = append(s.machines, lost...)
	heal := s.isolate(left)
	for _, m := range lost {
		m.start()
	}
	s.requireNoService(lost...)
	heal()
	s.requireNoService(s.machines...)

	s.destroy(lost...)
	s.machines = append(s.machines, standIns...)
	for _, m := range standIns {
		m.start()
	}
}

func TestTheOtherShardsServeOnWhileOneIsRevived(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 7, 7), func(s *scenario) {
		s.replaceAfter(5)
		status := s.awaitRest()
		group := holders(status.Groups[0], s.machines)
		s.write(group[0], 40)
		s.awaitHealth()
		s.destroy(group[1:]...)
		time.Sleep(15 * time.Second)
		before := len(s.acked)
		for range 10 {
			_, _ = s.tryWrite(group[0]) // some are for the shards that are down
		}
		if len(s.acked) == before {
			s.t.Fatal("no shard takes writes")
		}
		standIns := s.standIn(group[0], group[1:]...)
		s.acceptLostMajority(group[0])
		s.machines = s.except(standIns...)
		for _, m := range standIns {
			s.change(remove, m)
			m.requireExit(nil)
		}
	})
}

// The control group's survivors lack its last layouts, which the other nodes have acted on.
func TestTheControlGroupIsRevivedFromReplicasThatAreBehind(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 7, 1), func(s *scenario) {
		seats := holders(s.awaitRest().Control, s.machines)
		left, lost := seats[2:4], set(seats[0], seats[1], seats[4]) // the first three have the shards
		s.machines = slices.Concat(lost, s.except(lost...))
		for _, m := range left {
			m.kill()
		}
		s.await(func() error {
			_, err := call(s.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: 777})
			return err
		})
		time.Sleep(3 * time.Second)
		s.destroy(lost...)
		for _, m := range left {
			m.start()
		}
		s.standIn(left[0], lost...)
		s.acceptLostMajority(left[0])
		s.awaitRest()
		s.grow(8, "")
		s.change(drain, left[0])
		s.awaitRest()
		if settings, err := call(left[1], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{LeastGroups: 1}); err != nil || settings.ReplaceAfterS != 777 {
			s.t.Errorf("the settings are %v, %v", settings, err)
		}
	})
}

// missedMoves is how members of the only group are replaced while its survivors are down.
type missedMoves struct {
	replicas, left, replaced int
	// Drained nodes stay up, with tombstones that know the later members.
	drains, reboots bool
}

// destroyAfterWrites gives up some writes, which only those machines hold.
func (s *scenario) destroyAfterWrites(lost []*machine) {
	kept := len(s.acked)
	s.write(lost[0], 10)
	s.acked = s.acked[:kept]
	time.Sleep(time.Second)
	s.destroy(lost...)
}

// loseAfterMoves then destroys all the group's other replicas.
func (s *scenario) loseAfterMoves(c missedMoves) (left, lost []*machine) {
	group := holders(s.awaitRest().Groups[0], s.machines)
	left = group[:c.left]
	s.machines = slices.Concat(s.except(group...), group)
	killSettled(left...)
	for _, m := range group[c.left:][:c.replaced] {
		if c.drains {
			s.change(drain, m)
			s.await(func() error {
				drained := func(n *recantpb.NodeStatus) bool { return n.Name == m.name && n.State == "drained" }
				if status, err := s.machines[0].status(); !slices.ContainsFunc(status.GetNodes(), drained) {
					return fmt.Errorf("%s is not drained: %v, %w", m, status, err)
				}
				return nil
			})
			continue
		}
		s.change(remove, m)
		m.requireExit(nil)
		s.machines = s.except(m)
	}
	status, err := s.machines[0].status()
	succeed(s.t, err)
	lost = holders(status.Groups[0], s.except(left...))
	s.destroyAfterWrites(lost)
	for _, m := range left {
		if m.start(); c.reboots {
			m.losePower(0)
			m.start()
		}
	}
	return left, lost
}

func TestStandInsReviveAGroupWhoseSurvivorMissedMoves(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]missedMoves{
		"one":                     {replicas: 3, left: 1, replaced: 1},
		"two":                     {replicas: 3, left: 1, replaced: 2},
		"two, and it rebooted":    {replicas: 3, left: 1, replaced: 2, reboots: true},
		"two drains":              {replicas: 3, left: 1, replaced: 2, drains: true},
		"one, and two are left":   {replicas: 5, left: 2, replaced: 1},
		"three, and two are left": {replicas: 5, left: 2, replaced: 3},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(c.replicas), c.replicas+c.replaced+1, 1), func(s *scenario) {
				left, lost := s.loseAfterMoves(c)
				s.standIn(s.machines[0], lost...)
				s.requireNoService(left[0])
				s.recover(left[0])
				s.awaitRest()
			})
		})
	}
}

func TestALostDiskWithMissedMovesIsOfUseUntilTheVouch(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 6, 1), func(s *scenario) {
		left, lost := s.loseAfterMoves(missedMoves{replicas: 3, left: 1, replaced: 2})
		last, standIns := fmt.Sprint("policy/", s.keys), s.standIn(s.machines[0], lost...)
		s.requireNoService(left[0])
		s.destroy(standIns[0])
		s.machines = append(s.machines, lost[0])
		lost[0].start()
		time.Sleep(5 * time.Second)
		s.recover(left[0])
		if record, err := get(left[0], last); err != nil || record.Version == 0 {
			s.t.Errorf("the lost disk's last write reads as %v, %v", record, err)
		}
	})
}

func TestLostDisksWithMissedMovesServeNoSecondHistory(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 6, 1), func(s *scenario) {
		left, lost := s.loseAfterMoves(missedMoves{replicas: 3, left: 1, replaced: 2})
		standIns := s.standIn(s.machines[0], lost...)
		s.recover(left[0])
		s.write(left[0], 10)
		s.requireNoSecondHistory(left[0], standIns, lost)
	})
}

// loseAfterSplit has the only group's split end without n3, destroys its other members, and starts their stand-ins.
// The survivor dies as it begins its heirs. Unless it is to be sealed, its disk is one from before the split.
func (s *scenario) loseAfterSplit(sealed bool) (left *machine, lost, standIns []*machine) {
	s.machines = slices.SortedFunc(slices.Values(s.machines), func(a, b *machine) int { return strings.Compare(a.name, b.name) })
	witness, lost, left := s.machines[3], set(s.machines[0], s.machines[1]), s.machines[2]
	s.change(drain, witness) // it keeps the last layout, and takes no replica
	s.awaitRest()
	s.replaceAfter(5)
	s.write(left, 30)
	time.Sleep(time.Second) // for the last write to reach it
	putBack := s.copyDisks(left)
	struck := left.atFirstHeir(1, left.killAtOnce)
	s.splitInto(2)
	<-struck
	time.Sleep(30 * time.Second) // for the split to end without it
	s.destroyAfterWrites(lost)
	if !sealed {
		putBack()
	}
	left.start()
	return left, lost, s.standIn(witness, lost...)
}

func TestStandInsReviveAGroupWhoseSurvivorMissedASplit(t *testing.T) {
	slow.Test(t)
	for _, sealed := range []bool{true, false} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
				left, lost, standIns := s.loseAfterSplit(sealed)
				s.requireNoService(left)
				s.recover(left)
				s.write(left, 10)
				s.requireNoSecondHistory(left, standIns, lost)
			})
		})
	}
}

func TestASecondRecoveryMakesMissedHeirsThroughAPowerCut(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		witness, first := s.machines[3], set(s.machines[0], s.machines[1])
		time.Sleep(time.Second)
		s.destroy(first...)
		s.standIn(witness, first...)
		s.acceptLostMajority(witness)

		left, _, _ := s.loseAfterSplit(false)
		s.requireNoService(left)
		struck := left.atFirstHeir(1, func() { left.losePower(0) })
		go func() { <-struck; left.start() }()
		s.recover(witness)
		<-struck
	})
}
