package records

import (
	"context"
	"testing"

	"github.com/harbor-mutual/recant/internal/sched/admit"
)

func TestAPersonsReadOfMiddlingRecordsDoesNotQueueBehindBatches(t *testing.T) {
	var shares admit.Shares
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
	noWait, cancel := context.WithCancel(t.Context())
	cancel()
	ticket := shares.Ticket("staff")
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
