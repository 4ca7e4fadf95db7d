package admit

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

// grab takes tickets of a size until one is refused.
func grab(t *testing.T, s *Shares, caller string, size int64) (tickets []Ticket) {
	for {
		ticket := s.Ticket(caller)
		if err := ticket.Hold(size); err != nil {
			if recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
				t.Fatal(err)
			}
			return tickets
		}
		tickets = append(tickets, ticket)
	}
}

func TestRunawaysLeaveRoomForEveryoneElse(t *testing.T) {
	for _, size := range []int64{0, freeBytes + 1<<20} {
		var s Shares
		var all []Ticket
		for job := range 30 {
			tickets := grab(t, &s, fmt.Sprint("job", job), size)
			if want := map[bool]int{true: 4096, false: 256}[size == 0]; job == 0 && len(tickets) != want {
				t.Errorf("alone, a caller got %d requests of %d bytes, want %d", len(tickets), size, want)
			}
			all = append(all, tickets...)
		}
		if size > 0 && len(all) < 1024 {
			t.Errorf("only %d were let in", len(all))
		}
		if all = append(all, grab(t, &s, "staff", size)...); size > 0 && s.callers["staff"].requests < 30 {
			t.Errorf("after thirty runaways, staff got %v", s.callers["staff"])
		}
		if s.callers["staff"].requests == 0 {
			t.Errorf("after thirty runaways of %d bytes, staff got nothing", size)
		}
		for job := range 20_000 {
			all = append(all, grab(t, &s, fmt.Sprint("more", job), size)...)
		}
		if requests, bytes := s.InFlight(); requests > requestLimit.node || bytes > limits().shares.node {
			t.Errorf("%d requests and %d bytes are in flight", requests, bytes)
		}
		for i := range all {
			all[i].Release()
			all[i].Release()
		}
		if s.total != (holding{}) || len(s.callers) != 0 {
			t.Errorf("left over: %v for %d callers", s.total, len(s.callers))
		}
	}
}

func BenchmarkTicket(b *testing.B) {
	var s Shares
	for b.Loop() {
		ticket := s.Ticket("staff-app")
		if err := ticket.Hold(200); err != nil {
			b.Fatal(err)
		}
		ticket.Release()
	}
}

func TestACallAboutARollbackCountsItsSelector(t *testing.T) {
	var s Shares
	ticket := s.Ticket("staff")
	if err := ticket.HoldCall(20, &recantpb.GetRollbackRequest{Id: "rb-1"}); err != nil {
		t.Fatal(err)
	}
	if _, bytes := s.InFlight(); bytes < recantpb.MaxValueBytes {
		t.Errorf("it holds %d bytes", bytes)
	}
}
