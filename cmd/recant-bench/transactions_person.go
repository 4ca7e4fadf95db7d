package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// saverLoad is so many callers, who each save so many customers in a call.
type saverLoad struct{ callers, customers int }

// timePeople times single transactions, while a load makes so many changes a second in others.
func timePeople(ctx context.Context, c *cluster, customers []customer, load saverLoad, rate float64, d time.Duration, out io.Writer) error {
	const people = 8
	staff, err := c.dial(ctx) // one client would put their calls in the load's requests
	if err != nil {
		return err
	}
	defer staff.Close()
	own := max(len(customers)/100/people, 1)
	others := customers[people*own:]
	load.callers = min(load.callers, len(others))
	ownSkew, skew := newZipf(own), newZipf(len(others)/load.callers)
	load.customers = min(load.customers, len(skew))
	period := time.Duration(float64(load.callers*load.customers*customerRecords) / rate * float64(time.Second))
	start, calls := time.Now(), make([]time.Duration, load.callers)
	var beside, person timing
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		beside, err = c.measure(ctx, load.callers, d, func(ctx context.Context, caller int) (int, error) {
			due := calls[caller]*period + rand.N(period)
			if calls[caller]++; !wait.Sleep(ctx, min(due, d)-time.Since(start)) || due > d {
				return 0, ctx.Err()
			}
			return repriceSome(ctx, c.admin, saveTogether, others[caller*len(skew):], skew, load.customers)
		})
		return err
	})
	group.Go(func() (err error) {
		person, err = c.measure(ctx, people, d, func(ctx context.Context, caller int) (int, error) {
			return repriceSome(ctx, staff, saveTogether, customers[caller*own:], ownSkew, 1)
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(out, "a person's transaction at %.0f changes/s: median %.1f ms, p99 %.1f ms\n", beside.rate()+person.rate(), person.waitMillis(0.5), person.waitMillis(0.99))
	return nil
}
