package replay_test

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/twodays"
)

func TestRandomDaysWithASecondJobOrWorkWithNoIntentLeaveNothingWrongUnflagged(t *testing.T) {
	t.Parallel()
	days, _ := strconv.Atoi(cmp.Or(os.Getenv("RECANT_REPLAY_DAYS"), "32"))
	for _, kind := range []twodays.Day{
		{Name: "rival", Rival: true, Steady: true, Customers: 3, Steps: 60},
		{Name: "forks", Rival: true, Customers: 3, Steps: 60},
		{Name: "untold", Untold: true, Customers: 3, Steps: 24},
		{Name: "batches", Lacking: true, Customers: 12, Steps: 30},
		{Name: "steady", Lacking: true, Steady: true, Live: true, Customers: 5, Steps: 30},
	} {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			b := open(t, 1, func(o *node.Options) {
				if kind.Lacking {
					o.ReplayPage = 3
				}
			})
			var all errgroup.Group
			all.SetLimit(4) // a node holds so many replays
			for seed := range uint64(days) {
				day := kind
				day.Client, day.Name, day.Seed = b.Client, fmt.Sprint(kind.Name, seed), seed
				all.Go(func() error {
					_, err := day.Play(b.ctx)
					return err
				})
			}
			b.must(all.Wait())
		})
	}
}
