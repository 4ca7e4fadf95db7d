package records

import (
	"context"
	"testing"

	"github.com/harbor-mutual/recant/internal/sched/admit"
)

// withNoMemory returns shares whose memory for reads has all been taken by a job.
func withNoMemory(t *testing.T) *admit.Shares {
	shares := new(admit.Shares)
	for size := int64(64 << 20); size > 0; size /= 2 {
		for taken := true; taken; {
			spare := shares.Reads.Reservation("job")
			taken = spare.Try(size)
		}
	}
	all := shares.Reads.Reservation("job")
	if err := all.Queue(t.Context(), 1<<40); err != nil {
		t.Fatal(err)
	}
	return shares
}

func TestAPersonsReadOfMiddlingRecordsDoesNotQueueBehindBatches(t *testing.T) {
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	ticket := withNoMemory(t).Ticket("staff")
	defer ticket.Release()
	room, todo := readRoom{ticket: &ticket, keys: 8}, []part{{group: 1, items: []int{0, 1, 2, 3, 4, 5, 6}}, {group: 2, items: []int{7}}}
	for round := range 2 {
		if err := room.divide(noWait, round, todo, 0); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
	for _, p := range todo {
		if p.most < len(p.items)*(64<<10) {
			t.Errorf("%d keys have room for %d bytes", len(p.items), p.most)
		}
	}
}

func TestABatchThatMeetsALargeRecordDoesNotQueueForMemory(t *testing.T) {
	ticket := withNoMemory(t).Ticket("job")
	defer ticket.Release()
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	room, todo := readRoom{ticket: &ticket, keys: 100}, []part{{group: 1, items: []int{98, 99}}}
	for round, recordBytes := range []int{1: 50_000, 2: 250_000} {
		if round == 0 {
			continue
		}
		if err := room.divide(noWait, round, todo, 98*3000); err != nil || todo[0].most < recordBytes {
			t.Errorf("round %d has room for %d bytes, and the error %v", round, todo[0].most, err)
		}
	}
	if err := room.divide(noWait, 3, todo, 98*3000); err == nil {
		t.Error("a fourth round did not queue")
	}
}

func TestABatchReservesByTheSizeOfItsCallersRecords(t *testing.T) {
	const keys = 200
	var shares admit.Shares
	var sizes usualSizes
	reserved := func() int {
		ticket := shares.Ticket("job")
		defer ticket.Release()
		room, todo := readRoom{ticket: &ticket, keys: keys, usual: int(sizes.of("job").Load())}, []part{{group: 1, items: make([]int, keys)}}
		if err := room.divide(t.Context(), 0, todo, 0); err != nil {
			t.Fatal(err)
		}
		return todo[0].most / keys
	}
	for _, c := range []struct{ recordBytes, batches, least, most int }{
		{0, 0, 16 << 10, 16 << 10}, {3000, 1, 6000, 6100}, {1 << 20, 1, 16 << 10, 16 << 10}, {3000, 1, 16 << 10, 16 << 10}, {3000, 50, 6000, 6100},
	} {
		for range c.batches {
			sizes.note("job", keys, keys*c.recordBytes)
		}
		if got := reserved(); got < c.least || got > c.most {
			t.Errorf("after %d batches of %d bytes a record, a key has %d", c.batches, c.recordBytes, got)
		}
	}
}
