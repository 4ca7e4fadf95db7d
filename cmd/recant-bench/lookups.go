package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// A lookup finds rowsFound records, which lie far apart. A job saves jobBatch at a time.
const rowsFound, jobBatch = 10, 500

func lookupsBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	records := flags.Int("records", 1_000_000, "records to search; 0 times no queries")
	quotes := flags.Int("quotes", 500_000, "records under each of the prefixes that jobs write; 0 times no writes")
	duration := flags.Duration("duration", 5*time.Second, "the length of a run")
	rounds := flags.Int("rounds", 3, "runs of each kind")
	return func(ctx context.Context, c *cluster, out io.Writer) (err error) {
		b := lookupRuns{c, *duration, *rounds, out}
		if *records > 0 {
			err = b.timeQueries(ctx, *records/rowsFound)
		}
		if *quotes > 0 && err == nil {
			err = b.timeWrites(ctx, *quotes)
		}
		return err
	}
}

type lookupRuns struct {
	*cluster
	duration time.Duration
	rounds   int
	out      io.Writer
}

func claimKey(n int) string { return fmt.Sprintf("claim/%09d", n) }

func (b lookupRuns) timeQueries(ctx context.Context, holders int) error {
	_, err := b.load(ctx, holders*rowsFound, func(i int) client.Write {
		return client.Write{Op: client.OpPut, Key: claimKey(i), Value: fmt.Appendf(nil, `{"cents":%d,"reference":"%016x","holder":%d}`, rand.IntN(500_000), rand.Uint64(), i%holders)}
	})
	if err != nil {
		return err
	}
	began := time.Now()
	if _, err := b.admin.CreateIndex(ctx, "holders", "claim/", "holder"); err != nil {
		return err
	}
	fmt.Fprintf(b.out, "indexed %d records in %.1f s\n", holders*rowsFound, time.Since(began).Seconds())
	if err := b.awaitRest(ctx); err != nil {
		return err
	}
	fmt.Fprintln(b.out, "callers  changes/s beside  lookups/s  nodes' µs a lookup  p50 ms  p99 ms")
	for _, load := range []struct{ callers, jobs int }{{1, 0}, {8, 0}, {8, 1}} {
		for range b.rounds {
			stop := b.changeClaims(ctx, load.jobs, holders*rowsFound)
			t, err := b.measure(ctx, load.callers, b.duration, func(ctx context.Context, _ int) (int, error) { return 1, b.findClaims(ctx, holders) })
			changes, failure := stop()
			if err := cmp.Or(err, failure); err != nil {
				return err
			}
			fmt.Fprintf(b.out, "%7d %17.0f %10.0f %19.0f %7.2f %7.2f\n", load.callers, float64(changes)/t.seconds, t.rate(), t.cpuMicros(), t.waitMillis(0.5), t.waitMillis(0.99))
		}
	}
	return nil
}

// awaitRest waits, for two minutes at most, until the compactions and the first scrub that follow a load are over.
func (b lookupRuns) awaitRest(ctx context.Context) error {
	const span, idleCores = 2 * time.Second, 0.1
	before := 0.0
	for range 2 * time.Minute / span {
		now, err := b.cpuSeconds(ctx)
		if err != nil || now-before < idleCores*span.Seconds()*float64(b.size) {
			return err
		}
		before = now
		wait.Sleep(ctx, span)
	}
	return nil
}

// findClaims asks for one holder's, by equality or as a range.
func (b lookupRuns) findClaims(ctx context.Context, holders int) error {
	holder := rand.IntN(holders)
	q := client.Query{Index: "holders", Equals: holder}
	if holder%2 == 0 {
		q.Equals, q.From, q.To = nil, holder, holder+1
	}
	page, err := b.admin.QueryPage(ctx, q)
	for i := 0; i < rowsFound && err == nil; i++ {
		if len(page.Records) != rowsFound || page.Records[i].Key != claimKey(holder+i*holders) {
			return fmt.Errorf("the claims of holder %d came as %v", holder, page.Records)
		}
	}
	return err
}

// changeClaims has each job patch about 10,000 a second, until it is stopped.
func (b lookupRuns) changeClaims(ctx context.Context, jobs, claims int) (stop func() (changes int, _ error)) {
	running, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	done := make([]int, jobs)
	for job := range done {
		group.Go(func() (err error) {
			for ; err == nil && wait.Sleep(running, 40*time.Millisecond); done[job] += jobBatch {
				writes, first := make([]client.Write, jobBatch), rand.IntN(claims)
				for i := range writes {
					writes[i] = client.Write{Op: client.OpPatch, Key: claimKey((first + i) % claims), Value: fmt.Appendf(nil, `{"cents":%d}`, rand.IntN(500_000)), Unconditional: true}
				}
				_, err = saveApart(ctx, b.admin, writes)
			}
			return err
		})
	}
	return func() (changes int, _ error) {
		cancel()
		err := group.Wait()
		for _, n := range done {
			changes += n
		}
		return changes, err
	}
}

// timeWrites has jobs take turns under a prefix with an index on the price, and under one with none.
func (b lookupRuns) timeWrites(ctx context.Context, quotes int) error {
	prefixes, seed := []string{"plain/", "indexed/"}, rand.Uint64()
	_, err := b.load(ctx, 2*quotes, func(i int) client.Write {
		return client.Write{Op: client.OpPut, Key: fmt.Sprintf("%s%09d", prefixes[i/quotes], i%quotes), Value: newQuote(seed, i)}
	})
	if err == nil {
		_, err = b.admin.CreateIndex(ctx, "prices", "indexed/", "price_cents")
	}
	if err != nil {
		return err
	}
	callers := min(32, max(quotes/jobBatch, 1))
	fmt.Fprintln(b.out, "prefix    field changed  changes/s  nodes' µs a change")
	for _, field := range []string{"rating", "price_cents"} {
		for run := range 2 * b.rounds {
			t, err := b.measure(ctx, callers, b.duration, func(ctx context.Context, caller int) (int, error) {
				own := quotes / callers
				keys, first := make([]string, min(jobBatch, own)), rand.IntN(own)
				for i := range keys {
					keys[i] = fmt.Sprintf("%s%09d", prefixes[run%2], caller*own+(first+i)%own)
				}
				return len(keys), b.readAndPatch(ctx, keys, field)
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(b.out, "%-9s %-13s %10.0f %19.1f\n", prefixes[run%2], field, t.rate(), t.cpuMicros())
		}
	}
	found := 0
	for _, err := range b.admin.Query(ctx, client.Query{Index: "prices", From: 0, Fields: []string{"price_cents"}, Limit: 10_000}) {
		if found++; err != nil {
			return err
		}
	}
	if found != quotes {
		return fmt.Errorf("the index has %d of %d records", found, quotes)
	}
	return nil
}

func (b lookupRuns) readAndPatch(ctx context.Context, keys []string, field string) error {
	records, err := b.admin.GetMany(ctx, keys)
	if err != nil {
		return err
	}
	writes := make([]client.Write, len(records))
	for i, record := range records {
		writes[i] = client.Write{Op: client.OpPatch, Key: record.Key, Value: fmt.Appendf(nil, `{%q:%d}`, field, 10_000+rand.IntN(500_000)), IfVersion: record.Version}
	}
	_, err = saveApart(ctx, b.admin, writes)
	return err
}
