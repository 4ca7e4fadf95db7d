package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func numberedKeys(count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint("batch/", i))
	}
	return keys
}

// overwriteAll makes one attempt at a batch.
func overwriteAll(via *machine, keys []string, value string) ([]*recantpb.WriteResult, error) {
	req := &recantpb.WriteRequest{}
	for _, key := range keys {
		req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(value), Overwrite: true})
	}
	reply, err := call(via, api.Write, req)
	return reply.GetResults(), err
}

func (s *scenario) requireOverwritten(via *machine, keys []string, value string) {
	s.t.Helper()
	s.await(func() error {
		results, err := overwriteAll(via, keys, value)
		for _, result := range results {
			if result.Error != nil {
				return result.Error
			}
		}
		return err
	})
}

// The parts of a call that start together on a node still each need their own majority.
func TestPartsThatStartTogetherSucceedAndFailByThemselves(t *testing.T) {
	keys := numberedKeys(2 * recantpb.MaxForegroundItems)
	runScenario(t, withGroups(oneGroup(3), 5, 20), func(s *scenario) {
		time.Sleep(2 * time.Second)
		via, lost := s.machines[0], s.machines[3:]
		s.requireOverwritten(via, keys, "1")
		status, err := via.status()
		if err != nil {
			s.t.Fatal(err)
		}
		// The nodes that are left lead some groups that have lost their majority, beside some that have not.
		lostReplicas, sound := map[uint32]int{}, map[uint32]bool{}
		for _, g := range status.Groups {
			for _, r := range g.Replicas {
				if r.Node == lost[0].name || r.Node == lost[1].name {
					lostReplicas[g.FirstShard]++
				}
			}
			sound[g.FirstShard] = lostReplicas[g.FirstShard] < 2
		}
		heal := s.isolate(lost...)
		written := make(chan []*recantpb.WriteResult)
		go func() { results, _ := overwriteAll(via, keys, "2"); written <- results }()
		reply, err := call(via, api.Get, &recantpb.GetRequest{Keys: keys, Grouping: recantpb.Grouping_GROUPING_SEPARATE})
		results, failed := <-written, 0
		if err != nil || results == nil {
			s.t.Fatal("the calls failed as a whole: ", err)
		}
		for i, key := range keys {
			g := s.layout.RangeOf(s.layout.GroupOf(key)).First
			read, write := reply.Records[i].Error, results[i].Error
			if sound[g] != (read == nil) || !sound[g] && write == nil || lostReplicas[g] == 0 && write != nil {
				s.t.Errorf("%s has lost %d replicas. Its read gave %v, and its write %v", key, lostReplicas[g], read, write)
			}
			if !sound[g] {
				failed++
			}
		}
		if failed == 0 || failed == len(keys) {
			s.t.Errorf("%d keys had no majority", failed)
		}
		heal()
	})
}

// A node's parts share the room of a round, which is sized by the caller's last batches. So a few large records use up the others' too.
func TestABatchIsReadWholeThoughItsRecordsAreFarLargerThanTheLast(t *testing.T) {
	keys := numberedKeys(4 * recantpb.MaxForegroundItems)
	runScenario(t, withGroups(oneGroup(3), 3, 24), func(s *scenario) {
		c := s.readyClient("policy/1")
		defer c.Close()
		values := make([]string, len(keys))
		for _, large := range []struct{ every, bytes int }{{1, 10}, {16, 100_000}, {100, 900_000}} {
			var puts []client.Write
			for i := 0; i < len(keys); i += large.every {
				values[i] = fmt.Sprintf(`"%d%s"`, i, strings.Repeat("x", large.bytes))
				puts = append(puts, client.Write{Op: client.OpPut, Key: keys[i], Value: []byte(values[i]), Overwrite: true})
			}
			for _, result := range c.Write(s.t.Context(), puts) {
				if result.Err != nil {
					s.t.Fatal(result.Err)
				}
			}
			records, err := c.GetMany(s.t.Context(), keys)
			if err != nil {
				s.t.Fatal(err)
			}
			for i, record := range records {
				if string(record.Value) != values[i] {
					s.t.Errorf("beside records of %d bytes, %s is %.30s", large.bytes, keys[i], record.Value)
				}
			}
		}
	})
}

// Jobs and people read and edit records of all sizes, far more than the caches hold, while leaders change and the power fails.
func TestColdRecordsOfAllSizesStayRightThroughFaults(t *testing.T) {
	slow.Test(t)
	sh := withGroups(oneGroup(3), 3, 12)
	sh.memoryBytes, sh.blockBytes, sh.segmentBytes, sh.logFileBytes = 1, 4<<10, 64<<10, 1<<20
	runScenario(t, sh, func(s *scenario) {
		random, keys := rand.New(rand.NewPCG(1, 2)), numberedKeys(150)
		texts, edits := make([][]byte, len(keys)), make([]int, len(keys))
		valueOf := func(i int) string { return fmt.Sprintf(`{"edits":%d,"text":%q}`, edits[i], texts[i]) }
		c := s.readyClient("policy/1")
		defer c.Close()
		save := func(writes []client.Write) {
			for _, result := range c.Write(s.t.Context(), writes) {
				if result.Err != nil {
					s.t.Fatal(result.Err)
				}
			}
		}
		var puts []client.Write
		for i, key := range keys {
			for range []int{100, 2000, 8000, 20_000}[i%4] {
				texts[i] = append(texts[i], "abcd"[random.IntN(4)])
			}
			puts = append(puts, client.Write{Op: client.OpPut, Key: key, Value: []byte(valueOf(i))})
		}
		save(puts)
		for round := range 12 {
			for _, count := range []int{6, 40, len(keys)} {
				first := random.IntN(len(keys) - count + 1)
				records, err := c.GetMany(s.t.Context(), keys[first:][:count])
				if err != nil {
					s.t.Fatal(err)
				}
				var patches []client.Write
				for n, record := range records {
					if string(record.Value) != valueOf(first+n) {
						s.t.Fatalf("after %d edits, %s is %.30s", edits[first+n], record.Key, record.Value)
					}
					edits[first+n]++
					patches = append(patches, client.Write{
						Op: client.OpPatch, Key: record.Key, IfVersion: record.Version, Value: fmt.Appendf(nil, `{"edits":%d}`, edits[first+n]),
						Reason: fmt.Sprintf("%0200d", round), // so that small parts are compressed
					})
				}
				save(patches)
				time.Sleep(300 * time.Millisecond) // for the kits
			}
			switch m := s.machines[round%3]; round % 4 {
			case 1:
				m.kill()
				m.start()
			case 3:
				cutPower(s.machines...)
				s.startAll()
			}
			s.awaitHealth()
		}
	})
}
