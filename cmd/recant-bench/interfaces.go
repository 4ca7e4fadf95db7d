package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// scenario is one kind of call at one size.
type scenario struct {
	name    string
	callers int
	prepare plan
}

// A plan loads what a scenario's calls need, and returns the work for one door. Its writes are labelled run.
type plan func(run string) (work, error)

// work is what one door does in one scenario.
type work struct {
	// call checks what it can of its answer, and returns how many items it handled.
	call func(ctx context.Context, d door) (int, error)
	// check, if set, runs after the last call.
	check func(ctx context.Context) error
}

func interfacesBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	records := positive(flags, "records", 1_000_000, "the `number` of records in the large scan, and of versions in the long history")
	duration := flags.Duration("duration", time.Second, "the least time for each line")
	only := regexp.MustCompile("")
	flags.TextVar(only, "only", only, "run the lines whose SCENARIO/INTERFACE matches this `pattern`")
	return func(ctx context.Context, c *cluster, out io.Writer) error {
		b, err := newBystander(ctx, c)
		if err != nil {
			return err
		}
		defer b.Close()
		fmt.Fprintf(out, "%-32s %7s %9s %9s %11s %8s %12s\n", "scenario/interface", "callers", "items/s", "p50 ms", "cpu us/item", "heap MiB", "bystander ms")
		for _, s := range newData(ctx, c, *records).scenarios() {
			for _, d := range doors {
				name := s.name + "/" + d.name
				if !only.MatchString(name) {
					continue
				}
				line, err := c.timeScenario(ctx, s, name, d.open, b, *duration)
				if errors.Is(err, errors.ErrUnsupported) {
					continue
				} else if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				fmt.Fprintln(out, line)
			}
		}
		return nil
	}
}

func (c *cluster) timeScenario(ctx context.Context, s scenario, name string, open func(context.Context, *cluster) (door, error), b *bystander, least time.Duration) (string, error) {
	w, err := s.prepare(name)
	if err != nil {
		return "", err
	}
	d, err := open(ctx, c)
	if err != nil {
		return "", err
	}
	defer d.Close()
	var t timing
	slowest, heap, err := b.watch(ctx, func(ctx context.Context) (err error) {
		t, err = c.measure(ctx, s.callers, least, func(ctx context.Context, _ int) (int, error) { return w.call(ctx, d) })
		return err
	})
	if err == nil && w.check != nil {
		err = w.check(ctx)
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%-32s %7d %9.0f %9.2f %11.1f %8.0f %12.0f", name, s.callers, t.rate(), t.waitMillis(0.5), t.cpuMicros(), heap/(1<<20), slowest.Seconds()*1e3), nil
}

// bystander is another caller, who shows what a scenario costs everyone else.
type bystander struct {
	*client.Client
	cluster *cluster
}

func newBystander(ctx context.Context, c *cluster) (*bystander, error) {
	issued, err := c.admin.Service().IssueToken(ctx, &recantpb.IssueTokenRequest{Subject: "bystander", Roles: []string{"writer"}})
	if err != nil {
		return nil, err
	}
	dialed, err := client.Dial(ctx, client.Config{Addrs: c.Addrs(), Token: issued.Token})
	return &bystander{dialed, c}, err
}

// watch returns the slowest of the bystander's saves during fn, and the largest heap of any node.
func (b *bystander) watch(ctx context.Context, fn func(context.Context) error) (slowest time.Duration, heapBytes float64, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	every := func(pause time.Duration, look func(n int) error) {
		group.Go(func() error {
			for n := 0; ; n++ {
				if err := look(n); err != nil {
					return err
				}
				select {
				case <-done:
					return nil
				case <-time.After(pause):
				}
			}
		})
	}
	every(20*time.Millisecond, func(n int) error {
		start := time.Now()
		_, err := b.Put(ctx, client.Write{Key: "bystander/" + strconv.Itoa(n), Value: []byte("1"), Overwrite: true})
		slowest = max(slowest, time.Since(start))
		return err
	})
	every(50*time.Millisecond, func(n int) error {
		heap, err := heapOf(ctx, b.cluster.Nodes[n%len(b.cluster.Nodes)].HTTP)
		heapBytes = max(heapBytes, heap)
		return err
	})
	group.Go(func() error {
		defer close(done)
		return fn(ctx)
	})
	err := group.Wait()
	return slowest, heapBytes, err
}

// heapOf returns the bytes of a node's Go heap, garbage included. Its caches lie outside that.
func heapOf(ctx context.Context, base string) (float64, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if number, ok := strings.CutPrefix(lines.Text(), "go_memstats_heap_inuse_bytes "); ok {
			return strconv.ParseFloat(number, 64)
		}
	}
	return 0, fmt.Errorf("%s/metrics does not give the heap's size", base)
}
