package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

func TestOnlyAFewDerivedUpdatesAreAheadOfAPersonsInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := leading(t)
		alone := hlc.NewAgreement(r.host.Clock, time.Now, 1)
		alone.SetVoters(hlc.Voters{Zones: map[hlc.NodeID]string{1: ""}})
		for ; !r.host.Clock.Known(); time.Sleep(tickEvery) {
			alone.Settle()
		}
		ctx, cancel := context.WithCancel(t.Context())
		var updates sync.WaitGroup
		defer updates.Wait()
		defer cancel()
		var judged atomic.Int64
		update := func(priority Priority) {
			updates.Go(func() {
				_ = r.Update(ctx, priority, func(w *store.Writer) error { // the last ones are given up
					w.SetRow(store.Rollbacks, fmt.Sprint(judged.Add(1)), make([]byte, smallDerivedBytes))
					return nil
				})
			})
		}
		requireJudged := func(want int64, when string) {
			t.Helper()
			if synctest.Wait(); judged.Load() != want {
				t.Fatalf("%s, %d updates have been judged, want %d", when, judged.Load(), want)
			}
		}
		for range 3 * derivedInFlight {
			update(Derived)
		}
		requireJudged(derivedInFlight, "with none committed")
		update(Foreground)
		requireJudged(derivedInFlight+1, "after a person's")

		l := r.lead.Load()
		l.sent = 1
		l.finish(l.proposals[0].stamp)
		requireJudged(derivedInFlight+2, "with one committed")
	})
}
