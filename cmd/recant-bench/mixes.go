package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
)

// mix is a kind of job. Each turn reads a batch of records, and then changes them.
type mix struct {
	name string
	// These have defaults: 2,000 bytes, 500 records, one batch read in each turn, and short keys in order.
	recordBytes, batch, reads, randomKeyBytes int
	// puts sends whole values, and blind reads nothing first.
	puts, blind bool
	// ownKeys gives each write an idempotency key of the caller's.
	ownKeys bool
}

var mixes = []mix{
	{name: "usual"},
	{name: "tiny", recordBytes: 150},
	{name: "20-kb", recordBytes: 20_000},
	{name: "large", recordBytes: 100_000, batch: 100},
	{name: "random-keys", randomKeyBytes: 36},
	{name: "long-keys", randomKeyBytes: 500},
	{name: "batch-6", batch: 6},
	{name: "batch-10", batch: 10},
	{name: "batch-5000", batch: 5000},
	{name: "read-heavy", reads: 10},
	{name: "puts", puts: true},
	{name: "large-puts", recordBytes: 100_000, batch: 100, puts: true},
	{name: "blind", blind: true},
	{name: "blind-puts", blind: true, puts: true},
	{name: "own-keys", ownKeys: true},
}

func mixesBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	records := positive(flags, "records", 200_000, "the `number` of records of 2,000 bytes in each mix; larger ones take as many bytes in all")
	jobs := positive(flags, "jobs", 16, "the `number` of jobs that run at once")
	duration := flags.Duration("duration", 5*time.Second, "the least time for each line")
	only := regexp.MustCompile("")
	flags.TextVar(only, "only", only, "run the lines whose MIX/INTERFACE matches this `pattern`")
	return func(ctx context.Context, c *cluster, out io.Writer) error {
		fmt.Fprintf(out, "%-20s %9s %9s %13s\n", "mix/interface", "changes/s", "p50 ms", "cpu us/change")
		for _, m := range mixes {
			var loaded []*job
			for _, d := range doors {
				name := m.name + "/" + d.name
				if d.name == "cli" || !only.MatchString(name) {
					continue
				}
				var err error
				if loaded == nil {
					loaded, err = m.load(ctx, c, *jobs, *records)
				}
				var t timing
				if err == nil {
					t, err = c.timeJobs(ctx, loaded, d.open, *duration)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				fmt.Fprintf(out, "%-20s %9.0f %9.2f %13.1f\n", name, t.rate(), t.waitMillis(0.5), t.cpuMicros())
			}
		}
		return nil
	}
}

// job works on records of its own, so it knows what each must hold.
type job struct {
	mix
	halves documents
	keys   []string
	// edits counts each record's changes, from which its value follows.
	edits        []int
	text, wanted []byte
}

func (m mix) load(ctx context.Context, c *cluster, count, records int) (jobs []*job, _ error) {
	m.recordBytes, m.reads = cmp.Or(m.recordBytes, usualBytes), cmp.Or(m.reads, 1)
	each := max(records*usualBytes/max(m.recordBytes, usualBytes)/count, 1)
	m.batch = min(cmp.Or(m.batch, 500), each)
	halves := newDocuments((m.recordBytes - len(appendEdit(nil, 0, 0))) / 2)
	for n := range count {
		j := &job{mix: m, halves: halves, keys: make([]string, each), edits: make([]int, each)}
		for i := range j.keys {
			if j.keys[i] = fmt.Sprintf("%s/%08d", m.name, n*each+i); m.randomKeyBytes > 0 {
				j.keys[i] = randomKey(m.randomKeyBytes)
			}
		}
		jobs = append(jobs, j)
	}
	_, err := c.load(ctx, count*each, func(i int) client.Write {
		j := jobs[i/each]
		return client.Write{Op: client.OpPut, Key: j.keys[i%each], Value: j.appendValue(nil, i%each)}
	})
	return jobs, err
}

// appendEdit appends, without braces, the members that a record's edits change.
func appendEdit(dst []byte, record, edits int) []byte {
	dst = strconv.AppendInt(append(dst, `"edits":`...), int64(edits), 10)
	dst = strconv.AppendUint(append(dst, `,"note":"repriced under reference `...), rand.NewPCG(uint64(record), uint64(edits)).Uint64(), 36)
	return append(dst, '"')
}

// appendValue appends what a record holds. One of the fields that change is at its start, and the others are in its middle.
func (j *job) appendValue(dst []byte, record int) []byte {
	dst = strconv.AppendInt(append(dst, `{"first":{"n":`...), int64(j.edits[record]), 10)
	dst = appendEdit(append(append(dst, j.halves[record%len(j.halves)]...), ','), record, j.edits[record])
	return append(append(append(dst, `,"second":{"n":0`...), j.halves[(record+1)%len(j.halves)]...), '}')
}

func (j *job) appendPatch(dst []byte, record int) []byte {
	dst = strconv.AppendInt(append(dst, `{"first":{"n":`...), int64(j.edits[record]), 10)
	return append(appendEdit(append(dst, "},"...), record, j.edits[record]), '}')
}

// read checks a batch of records, and returns their versions.
func (j *job) read(ctx context.Context, d door, first int) (versions []client.Version, wrong error) {
	keys := j.keys[first:min(first+j.batch, len(j.keys))]
	err := d.read(ctx, keys, func(r row) {
		record := min(first+len(versions), len(j.keys)-1)
		if j.wanted = j.appendValue(j.wanted[:0], record); r.Key != j.keys[record] || !bytes.Equal(r.Value, j.wanted) {
			wrong = fmt.Errorf("wrong answer: %.40s is %.100s", r.Key, r.Value)
		}
		versions = append(versions, r.Version)
	})
	if len(versions) != len(keys) {
		wrong = fmt.Errorf("wrong answer: %d records for %d keys", len(versions), len(keys))
	}
	return versions, cmp.Or(err, wrong)
}

func (j *job) turn(ctx context.Context, d door) (changes int, err error) {
	var first int
	var versions []client.Version
	for range j.reads {
		if first = rand.IntN(len(j.keys) - j.batch + 1); j.blind {
			versions = make([]client.Version, j.batch)
		} else if versions, err = j.read(ctx, d, first); err != nil {
			return 0, err
		}
	}
	op, content := client.OpPatch, j.appendPatch
	if j.puts {
		op, content = client.OpPut, j.appendValue
	}
	writes := make([]client.Write, j.batch)
	j.text = j.text[:0]
	for i := range writes {
		record, start := first+i, len(j.text)
		j.edits[record]++
		j.text = content(j.text, record)
		writes[i] = client.Write{
			Op: op, Key: j.keys[record], Value: slices.Clip(j.text[start:]), Run: j.name,
			IfVersion: versions[i], Overwrite: j.blind && j.puts, Unconditional: j.blind && !j.puts,
		}
		if j.ownKeys {
			writes[i].IdempotencyKey = strconv.FormatUint(rand.Uint64(), 16)
		}
	}
	return len(writes), d.write(ctx, writes)
}

// jobDoor is a door as a job uses it. It waits out refusals, and with the Go client it reads from the leaders.
type jobDoor struct{ door }

func (d jobDoor) read(ctx context.Context, keys []string, visit func(row)) error {
	c, ok := d.door.(goDoor)
	if !ok {
		return whileOverloaded(func() error { return d.door.read(ctx, keys, visit) })
	}
	records, err := c.GetMany(ctx, keys)
	for _, r := range records {
		visit(row{r.Key, r.Version, r.Value})
	}
	return err
}

func whileOverloaded(call func() error) error {
	for {
		if err := call(); client.CodeOf(err) != client.CodeOverloaded {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// timeJobs ends by reading every record back.
func (c *cluster) timeJobs(ctx context.Context, jobs []*job, open func(context.Context, *cluster) (door, error), least time.Duration) (timing, error) {
	d, err := open(ctx, c)
	if err != nil {
		return timing{}, err
	}
	defer d.Close()
	t, err := c.measure(ctx, len(jobs), least, func(ctx context.Context, n int) (int, error) { return jobs[n].turn(ctx, jobDoor{d}) })
	if err != nil {
		return t, err
	}
	var checks errgroup.Group
	for _, j := range jobs {
		checks.Go(func() (err error) {
			for first := 0; first < len(j.keys) && err == nil; first += j.batch {
				_, err = j.read(ctx, jobDoor{goDoor{c.admin}}, first)
			}
			return err
		})
	}
	return t, checks.Wait()
}
