package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// auditsBenchmark times first pages over keys with long histories: each kind alone, and then all of them beside jobs.
func auditsBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	versions := flags.Int("versions", 2000, "versions of each busy key")
	pages := flags.Float64("pages", 300, "first pages a second")
	rate := flags.Float64("rate", 50_000, "changes a second beside them")
	alone := flags.Duration("alone", time.Second, "how long to time each kind alone")
	duration := flags.Duration("duration", 20*time.Second, "how long to time the mix")
	return func(ctx context.Context, c *cluster, out io.Writer) error {
		if *versions < 2 || *pages <= 0 || *rate <= 0 {
			return recantpb.Invalidf("-versions must be at least 2, and -pages and -rate above zero")
		}
		h, err := c.makeLongHistory(ctx, *versions)
		if err != nil {
			return err
		}
		door, err := openHTTP(ctx, c)
		if err != nil {
			return err
		}
		defer door.Close()
		a := auditor{h, door.(*httpDoor)}
		each := make([]timing, len(questionKinds))
		for i, kind := range questionKinds {
			if each[i], err = c.measure(ctx, 1, *alone, func(ctx context.Context, _ int) (int, error) { return 1, a.ask(ctx, kind, func() {}) }); err != nil {
				return err
			}
		}
		mixed, err := a.askBesideJobs(ctx, *pages, *rate, *duration)
		if err != nil {
			return err
		}
		var all timing
		fmt.Fprintf(out, "%-28s %12s %12s %12s %12s\n", "first page, ms", "alone: CPU", "alone: p50", "mixed: p50", "mixed: p99")
		for i, kind := range questionKinds {
			all.waits = append(all.waits, mixed[i].waits...)
			slices.Sort(mixed[i].waits)
			fmt.Fprintf(out, "%-28s %12.1f %12.1f %12.1f %12.1f\n", kind.name, each[i].cpuMicros()/1000, each[i].waitMillis(0.5), mixed[i].waitMillis(0.5), mixed[i].waitMillis(0.99))
		}
		slices.Sort(all.waits)
		fmt.Fprintf(out, "%-54s %12.1f %12.1f\n", "all", all.waitMillis(0.5), all.waitMillis(0.99))
		return nil
	}
}

// auditor asks through HTTP and the Go client, by chance.
type auditor struct {
	history *longHistory
	*httpDoor
}

// ask calls answered before it checks the page.
func (a auditor) ask(ctx context.Context, kind questionKind, answered func()) error {
	q := a.history.question(kind)
	var rows []row
	if rand.N(2) == 0 {
		if _, err := a.list(ctx, "POST", "/v1/audit", q, func(r row) { rows = append(rows, r) }); err != nil {
			return err
		}
	} else {
		page, err := a.admin.AuditPage(ctx, &recantpb.AuditRequest{
			Actors: q.Actor, Run: q.Run, Keys: q.Keys, Prefix: q.Prefix, From: uint64(q.From), Limit: uint32(q.Limit), Before: q.Before, Fields: q.Fields,
		})
		if err != nil {
			return err
		}
		for _, c := range page.Changes {
			rows = append(rows, row{c.Key, client.Version(c.Version), c.Value})
		}
	}
	answered()
	if err := a.history.check(q, rows); err != nil {
		return fmt.Errorf("%s: %w", kind.name, err)
	}
	return nil
}

// askBesideJobs returns each kind's waits, which count from when a page was due.
func (a auditor) askBesideJobs(ctx context.Context, pages, rate float64, d time.Duration) ([]timing, error) {
	const batchItems = 500
	var mu sync.Mutex
	timings := make([]timing, len(questionKinds))
	calls, ctx := errgroup.WithContext(ctx)
	arrive := func(perSecond float64, call func(n int, due time.Time) error) {
		calls.Go(func() error {
			for n, due, end := 0, time.Now(), time.Now().Add(d); (n < len(questionKinds) || due.Before(end)) && ctx.Err() == nil; n++ {
				due = due.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
				time.Sleep(time.Until(due))
				calls.Go(func() error { return call(n, due) })
			}
			return nil
		})
	}
	arrive(rate/batchItems, func(n int, _ time.Time) error {
		_, err := a.load(ctx, batchItems, func(i int) client.Write {
			return loggedChange{key: busyKeys + (n*batchItems+i)%a.history.otherKeys, actor: n % jobActors}.write()
		})
		return err
	})
	arrive(pages, func(n int, due time.Time) error {
		n %= len(questionKinds)
		return a.ask(ctx, questionKinds[n], func() {
			mu.Lock()
			defer mu.Unlock()
			timings[n].waits = append(timings[n].waits, time.Since(due))
		})
	})
	return timings, calls.Wait()
}
