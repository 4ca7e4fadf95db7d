package txn

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

const sweepEvery = 100 * time.Millisecond

// sweep finishes the attempts whose coordinators have not, for as long as r leads. After any failure it finds the lock again.
func (h *Hub) sweep(ctx context.Context, r *replica.Replica) {
	keeper, err := r.Locks()
	if err != nil {
		return // the term has ended
	}
	var asking sync.Map
	for keeper.AwaitAny(ctx) && wait.Sleep(ctx, sweepEvery) {
		for l, age := range keeper.OlderThan(usualPatience) {
			a, err := attemptOf(l)
			c := h.kinds[a.Kind]
			if err != nil || c == nil || age < time.Duration(a.PatienceMs)*time.Millisecond {
				continue
			}
			if _, already := asking.LoadOrStore(a.Id, true); already {
				continue
			}
			h.work.Go(func() {
				defer asking.Delete(a.Id)
				if answer := c.ask(a); answer.Error == nil {
					c.lineTo(r.ID(), false).send(finishing(a, answer.Verdict, nil)).wait()
				}
			})
		}
	}
}
