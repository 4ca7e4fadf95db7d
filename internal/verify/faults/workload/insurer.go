package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/twodays"
)

// actAsInsurer plays one short day, on keys outside the ledger. A day that the run's end cuts short has no verdict.
func (c *caller) actAsInsurer(ctx context.Context) {
	day := twodays.Day{
		Client: c.doors.Load().byRival.client, Name: fmt.Sprintf("day%d-%s", c.writes.Add(1), c.name), Seed: c.Uint64(), Customers: 3, Steps: 24, Live: c.chance(50),
	}
	day.Steady = day.Seed%2 == 0
	switch _, err := day.Play(ctx); {
	case err == nil:
		c.note(func(h *history.History) { h.Days = append(h.Days, "") })
	case errors.Is(err, twodays.ErrWrong):
		c.note(func(h *history.History) { h.Days = append(h.Days, err.Error()) })
	}
}
