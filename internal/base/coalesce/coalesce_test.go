package coalesce_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/coalesce"
)

func TestWhoSharesACallAndWhenItLeaves(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		window, most int
		hold, takes  time.Duration
		undelivered  int
		// Requests 1 to 4 come at 10, 20, 30 and 40 ms. One that goes alone takes 25 ms.
		want []string
	}{
		"room for all":     {3, 9, 500 * ms, ms, 0, []string{"alone 35ms", "alone 45ms", "alone 55ms", "alone 65ms"}},
		"a full window":    {1, 9, 500 * ms, 7 * ms, 0, []string{"alone 35ms", "2 of [2 3] 42ms", "3 of [2 3] 42ms", "4 of [4] 49ms"}},
		"the hold ends":    {0, 9, 15 * ms, ms, 0, []string{"1 of [1 2] 26ms", "2 of [1 2] 26ms", "3 of [3 4] 46ms", "4 of [3 4] 46ms"}},
		"a full call":      {0, 3, 50 * ms, ms, 0, []string{"1 of [1 2 3] 31ms", "2 of [1 2 3] 31ms", "3 of [1 2 3] 31ms", "4 of [4] 91ms"}},
		"one is left out":  {0, 2, 50 * ms, ms, 3, []string{"1 of [1 2] 21ms", "2 of [1 2] 21ms", "alone 66ms", "4 of [3 4] 41ms"}},
		"a call that hung": {0, 4, 50 * ms, time.Second, 0, []string{"alone 1.065s", "alone 165ms", "alone 165ms", "alone 165ms"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			line := coalesce.Line[int, string]{
				Window: func() int { return c.window }, Hold: func() time.Duration { return c.hold }, Most: c.most, Patience: 100 * ms,
				Call: func(_ context.Context, reqs []int) []string {
					time.Sleep(c.takes)
					resps := make([]string, len(reqs))
					for i, req := range reqs {
						if req != c.undelivered {
							resps[i] = fmt.Sprint(req, " of ", reqs)
						}
					}
					return resps
				},
			}
			began, got := time.Now(), make([]string, len(c.want))
			var callers sync.WaitGroup
			for i := range got {
				time.Sleep(10 * ms)
				callers.Go(func() {
					resp := line.Do(i+1, func() string { time.Sleep(25 * ms); return "alone" })
					got[i] = fmt.Sprint(resp, " ", time.Since(began))
				})
			}
			if callers.Wait(); !slices.Equal(got, c.want) {
				t.Errorf("%s: the responses are %q, and not %q", name, got, c.want)
			}
		})
	}
}
