package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

const reserve = simdisk.Capacity / 10

// scanValue is about so many bytes, which differ wholly from round to round.
func scanValue(record, round, size int) []byte {
	noise := make([]byte, size*3/4)
	_, _ = rand.NewChaCha8([32]byte{byte(record), byte(record >> 8), byte(round)}).Read(noise)
	value, _ := json.Marshal(noise)
	return value
}

func (s *scenario) saveScans(records, rounds, size int) {
	for round := range rounds {
		for first := 0; first < records; first += 20 {
			req := &recantpb.WriteRequest{}
			for i := first; i < min(first+20, records); i++ {
				req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("scan/", i), Value: scanValue(i, round, size), Actor: fmt.Sprint("job-", round), Overwrite: true})
			}
			mustCall(s.machines[0], recantpb.RecantClient.Write, req)
		}
	}
}

// withRoom leaves each disk so much above its reserve, once all that was written is on it.
func (s *scenario) withRoom(bytes uint64) {
	for _, m := range s.machines {
		m.stop()
		m.start()
		s.awaitHealth()
	}
	for _, m := range s.machines {
		m.disk.SetRoom(reserve + bytes)
	}
}

// writeFor requires that writes are taken for a while, and that no reserve has been touched.
func (s *scenario) writeFor(span time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		s.write(s.machines[0], 1)
	}
	for _, m := range s.machines {
		if least := m.disk.LeastFree(); least < reserve {
			s.t.Fatalf("%s used %d bytes of its reserve", m, reserve-least)
		}
	}
}

func scanShape(groups int, segmentBytes int64) shape {
	sh := oneGroup(3)
	sh.groups, sh.segmentBytes, sh.logFileBytes, sh.settleTime = groups, segmentBytes, 32<<10, time.Hour
	return sh
}

// The current values take 1.6 MB, and each group's are more than the room too.
func TestShortDisksDrainWhileWritesGoOn(t *testing.T) {
	slow.Test(t)
	const records, rounds, size = 400, 3, 4 << 10
	runScenario(t, scanShape(2, 64<<10), func(s *scenario) {
		s.saveScans(records/8, 8, size)
		s.saveScans(records, rounds, size)
		s.withRoom(600 << 10)
		before := s.machines[0].segments()
		s.useArchive(time.Second)
		s.writeFor(10 * time.Second)
		s.awaitEviction(before/5, s.machines...)
		s.writeFor(time.Second)
		s.awaitAdvice("")
		for i := 0; i < records; i += 7 {
			if record, err := get(s.machines[i%3], fmt.Sprint("scan/", i)); err != nil || !bytes.Equal(record.Value, scanValue(i, rounds-1, size)) {
				t.Fatalf("scan %d is %.30s: %v", i, record.GetValue(), err)
			}
		}
	})
}

func TestADiskWithNoRoomToDrainSaysSoAndTakesWrites(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		rounds int
		room   uint64
		// lackingMiB is about what takes the disk to one step's room, or to a fifth free.
		lackingMiB uint64
	}{
		"no step fits": {3, 150 << 10, 1},
		"no step pays": {1, 2 << 20, 1022},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scanShape(1, 256<<10), func(s *scenario) {
				s.saveScans(200, c.rounds, 4<<10)
				s.withRoom(c.room)
				before := s.machines[0].segments()
				s.useArchive(time.Second)
				s.writeFor(4 * time.Second)
				s.awaitAdvice("more free space")
				_, advice, _ := strings.Cut(strings.Join(demand(s, recantpb.RecantClient.Status, &recantpb.StatusRequest{}).Advice, ""), "needs about ")
				var asked uint64
				if _, err := fmt.Sscanf(advice, "%d MiB", &asked); err != nil || asked < c.lackingMiB || asked > c.lackingMiB+1 {
					t.Fatalf("it needs about %s", advice)
				}
				demand(s, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: "off"})
				s.awaitAdvice("")
				demand(s, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: archiveDir})
				s.awaitAdvice("more free space")
				for _, m := range s.machines {
					m.disk.SetRoom(reserve + c.room + (c.lackingMiB+1)<<20)
				}
				s.awaitEviction(before-2*c.rounds, s.machines...)
				s.awaitAdvice("")
			})
		})
	}
}

// Something else takes the room that the copy was counting on.
func TestACopyOfCurrentValuesThatRunsShortIsGivenBack(t *testing.T) {
	runScenario(t, scanShape(1, 64<<10), func(s *scenario) {
		s.saveScans(200, 2, 4<<10)
		m, parts := s.machines[2], new(atomic.Int32)
		isPart := func(path string) bool { return strings.Contains(path, "/live-") }
		m.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync && isPart(op.Path) && parts.Add(1) == 2 {
				m.disk.SetFree(reserve + 1000)
			}
			return nil
		})
		before := m.segments()
		s.useArchive(time.Second)
		s.awaitAdvice("n3 reports that it needs about 1 MiB more")
		for _, path := range m.disk.Files(historyDir) {
			if isPart(path) {
				t.Fatalf("%s is kept", path)
			}
		}
		s.awaitEviction(before/3, s.machines[:2]...)
		m.disk.SetFree(roomy)
		s.awaitEviction(before/3, m)
	})
}

func TestTurningTheArchiveOffIsAnsweredOnDisksWithNoSpace(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.useArchive(time.Second)
		s.leaveFree(0)
		began := time.Now()
		_, err := call(s.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{Archive: "off"})
		if took := time.Since(began); took > 7*time.Second || err == nil || !strings.Contains(err.Error(), "took effect") || !strings.Contains(err.Error(), "nearly full") {
			t.Errorf("after %v: %v", took, err)
		}
		s.leaveFree(roomy)
	})
}
