package sim

import (
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAVouchIsRecordedThoughItsNodeRestartsFirst(t *testing.T) {
	interruptAVouch(t, (*machine).kill)
}

func TestAVouchIsRecordedThoughItsNodeLosesItsNote(t *testing.T) {
	interruptAVouch(t, func(m *machine) { m.lose(path.Join(path.Dir(dataDir), "owed")) })
}

// The node is cut off for just the time in which it would give its peers the record.
func TestAVouchIsRecordedThoughItsNodeReachesNoPeerAndLosesItsNote(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		via, note := others[0], path.Join(path.Dir(dataDir), "owed")
		began := make(chan struct{})
		hasBegun := sync.OnceFunc(func() { close(began) })
		var heal func()
		isolate := sync.OnceFunc(func() {
			loseWhatWasSent := func() { s.network.Reset(via.host, others[1].host) }
			heal = sync.OnceFunc(both(loseWhatWasSent, s.isolate(via)))
		})
		via.disk.Trap(func(op simdisk.Op) error {
			if strings.HasPrefix(op.Path, note) {
				isolate()
			}
			return nil
		})
		s.diary.watch(func(line string) {
			if strings.Contains(line, "a peer took no copy") {
				go heal()
			} else if strings.Contains(line, "began a new epoch") {
				hasBegun()
			}
		})
		go func() { _, _ = call(via, api.Vouch, &recantpb.VouchRequest{All: true}) }() // it is cut off
		select {
		case <-began:
		case <-time.After(time.Minute):
			s.t.Fatal("the vouch did not go ahead")
		}
		via.lose(note)
		via.start()
		dead.start()
		s.awaitHealth()
		time.Sleep(time.Minute) // any node that owes the record writes it within seconds
		if history := answer(s, api.Audit, &recantpb.AuditRequest{Prefix: "_vouch/"}).Changes; len(history) != len(others) {
			s.t.Errorf("the vouch went ahead, and history has %v", history)
		}
	})
}

// The node is cut off from when it notes the record until it has answered.
func TestAVouchWhoseRecordReachesNoPeerIsNotCarriedOut(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		via, note := others[0], path.Join(path.Dir(dataDir), "owed")
		isolate := sync.OnceValue(func() func() { return s.isolate(via) })
		via.disk.Trap(func(op simdisk.Op) error {
			if strings.HasPrefix(op.Path, note) {
				isolate()
			}
			return nil
		})
		_, err := call(via, api.Vouch, &recantpb.VouchRequest{All: true})
		if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "was not carried out") {
			s.t.Errorf("the vouch gave %v", err)
		}
		isolate()()
		time.Sleep(5 * time.Second)
		if resp, err := call(via, api.Vouch, &recantpb.VouchRequest{All: true}); len(resp.GetNodes()) != len(others) {
			s.t.Errorf("once its peer was back, the vouch gave %v, %v", resp, err)
		}
		dead.start()
	})
}

func interruptAVouch(t *testing.T, end func(*machine)) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		began := make(chan struct{})
		closeOnce := sync.OnceFunc(func() { close(began) })
		s.diary.watch(func(line string) {
			if strings.Contains(line, "began a new epoch") {
				closeOnce()
			}
		})
		go func() { _, _ = call(others[0], api.Vouch, &recantpb.VouchRequest{All: true}) }() // it is cut off
		<-began
		end(others[0])
		others[0].start()
		dead.start()
		s.awaitHealth()
		s.requireVouchesOnRecord(others[0], others)
		for prefix, count := range map[string]int{"_vouch/": 2, "_recovery/": 1} {
			if history := answer(s, api.Audit, &recantpb.AuditRequest{Prefix: prefix}).Changes; len(history) != count || history[0].Actor != "admin" {
				t.Errorf("history has %v", history)
			}
		}
	})
}
