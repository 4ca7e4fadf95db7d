package sim

import (
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAVouchIsRecordedThoughItsNodeRestartsFirst(t *testing.T) {
	interruptAVouch(t, (*machine).kill)
}

func TestAVouchIsRecordedThoughItsNodeLosesItsNote(t *testing.T) {
	interruptAVouch(t, func(m *machine) { m.lose(path.Join(path.Dir(dataDir), "owed")) })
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
