package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	actors = 40_000
	// After its nth lost race, an editor rests for up to min(n, maxRests) times restStep.
	restStep, maxRests = 2 * time.Millisecond, 8
)

// style is how editors use the Go client.
type style struct {
	// clients is how many the editors share. Each gathers its calls into common requests. With zero,
	// each editor has its own, and every read and every save is a request.
	clients int
	// queued editors of one key and one client wait for each other in this process.
	queued bool
	// update editors call Update, so they take turns at a key's leader. Unless they are queued, their
	// client also chains the waiting edits of one key in one request.
	update bool
}

var styles = map[string]style{
	"separate": {}, "separate-update": {update: true},
	"shared": {clients: 1}, "shared-queued": {clients: 1, queued: true}, "shared-update": {clients: 1, update: true},
	"pooled-update": {clients: 16, queued: true, update: true},
}

// editsRun is one timed run.
type editsRun struct {
	name    string
	editors int
	// uniform draws all keys evenly. Otherwise half are drawn so, and half from Zipf 0.99.
	uniform bool
}

func parseRuns(list string) (runs []editsRun, _ error) {
	for item := range strings.SplitSeq(list, ",") {
		rest, uniform := strings.CutSuffix(item, ":uniform")
		name, count, _ := strings.Cut(rest, ":")
		editors, err := strconv.Atoi(count)
		if _, known := styles[name]; !known || err != nil || editors < 1 {
			return nil, fmt.Errorf("%q is not a run such as shared:48", item)
		}
		runs = append(runs, editsRun{name, editors, uniform})
	}
	return runs, nil
}

// edit is an acknowledged save, with the value that it was built on.
type edit struct {
	key, actor          int
	saved               client.Version
	readHash, savedHash uint64
}

// edits is the workload: read one record, change a field or two, and save it whole if nobody else has.
type edits struct {
	*cluster
	seed   uint64
	ranks  zipf
	loaded []client.Version
	log    []edit
}

func editsBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	records := positive(flags, "records", 1_000_000, "the `number` of records")
	duration := flags.Duration("duration", 10*time.Second, "the length of each run")
	list := flags.String("runs", "separate:48,separate-update:128,shared-update:1024",
		"a `list` of STYLE:EDITORS[:uniform], where a style is one of "+strings.Join(slices.Sorted(maps.Keys(styles)), ", "))
	return func(ctx context.Context, c *cluster, out io.Writer) error {
		runs, err := parseRuns(*list)
		if err != nil {
			return err
		}
		e := &edits{cluster: c, seed: rand.Uint64(), ranks: newZipf(*records)}
		e.loaded, err = c.load(ctx, *records, func(i int) client.Write {
			return client.Write{Op: client.OpPut, Key: quoteKey(i), Value: newQuote(e.seed, i)}
		})
		if err != nil {
			return err
		}
		for _, run := range runs {
			t, lost, err := e.time(ctx, run, *duration)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "recant %s editors=%d uniform=%v: %.0f edits/s p50=%.2fms p99=%.2fms lost/edit=%.2f cpu=%.0fus/edit\n",
				run.name, run.editors, run.uniform, t.rate(), t.waitMillis(0.5), t.waitMillis(0.99), float64(lost)/float64(t.items), t.cpuMicros())
		}
		if err := e.check(ctx); err != nil {
			return err
		}
		_, err = fmt.Fprintf(out, "history holds exactly the %d acknowledged edits, and each read the value before it\n", len(e.log))
		return err
	}
}

func positive(flags *flag.FlagSet, name string, n int, usage string) *int {
	flags.Func(name, fmt.Sprintf("%s (default %d)", usage, n), func(text string) (err error) {
		if n, err = strconv.Atoi(text); err != nil || n < 1 {
			return errors.New("it must be a whole number above 0")
		}
		return nil
	})
	return &n
}

func quoteKey(n int) string { return "quote/" + strconv.Itoa(n) }
func clerk(n int) string    { return "clerk-" + strconv.Itoa(n) }

type editor struct {
	client *client.Client
	queues []sync.Mutex // by key, if it is queued
	rand   *rand.Rand
	log    []edit
	lost   int
}

func (e *edits) time(ctx context.Context, run editsRun, d time.Duration) (t timing, lost int, err error) {
	s, editors := styles[run.name], make([]editor, run.editors)
	for i := range editors {
		who := &editors[i]
		if s.clients > 0 && i >= s.clients {
			*who = editors[i%s.clients]
		} else {
			if who.client, err = e.dial(ctx); err != nil {
				return t, 0, err
			}
			defer who.client.Close()
			if s.queued {
				who.queues = make([]sync.Mutex, len(e.ranks))
			}
		}
		who.rand = rand.New(rand.NewPCG(rand.Uint64(), 0))
	}
	t, err = e.measure(ctx, run.editors, d, func(ctx context.Context, i int) (int, error) {
		who := &editors[i]
		key := who.rand.IntN(len(e.ranks))
		if !run.uniform && who.rand.IntN(2) == 0 {
			key = e.ranks.draw(who.rand)
		}
		if s.queued {
			who.queues[key].Lock()
			defer who.queues[key].Unlock()
		}
		if s.update {
			return 1, who.update(ctx, key)
		}
		return 1, who.edit(ctx, key)
	})
	for _, who := range editors {
		e.log, lost = append(e.log, who.log...), lost+who.lost
	}
	return t, lost, err
}

func (who *editor) edit(ctx context.Context, key int) error {
	actor := who.rand.IntN(actors)
	for lost := 1; ; lost++ {
		record, err := who.client.Get(ctx, quoteKey(key))
		if err != nil {
			return err
		}
		value, err := reprice(who.rand, record.Value)
		if err != nil {
			return err
		}
		version, err := who.client.Put(ctx, client.Write{Key: record.Key, Value: value, IfVersion: record.Version, Actor: clerk(actor)})
		if err == nil {
			who.log = append(who.log, edit{key, actor, version, xxhash.Sum64(record.Value), xxhash.Sum64(value)})
		}
		if client.CodeOf(err) != client.CodeVersionMismatch {
			return err
		}
		who.lost++
		time.Sleep(rand.N(time.Duration(min(lost, maxRests)) * restStep))
	}
}

func (who *editor) update(ctx context.Context, key int) (err error) {
	e := edit{key: key, actor: who.rand.IntN(actors)}
	who.lost--
	e.saved, err = who.client.Update(ctx, client.Write{Key: quoteKey(key), Actor: clerk(e.actor)}, func(old []byte) ([]byte, error) {
		value, err := reprice(who.rand, old)
		e.readHash, e.savedHash, who.lost = xxhash.Sum64(old), xxhash.Sum64(value), who.lost+1
		return value, err
	})
	who.log = append(who.log, e)
	return err
}

// check replays the log in history's order, beside an audit of everything since the load.
func (e *edits) check(ctx context.Context) error {
	slices.SortFunc(e.log, func(a, b edit) int {
		if a.saved != b.saved {
			return cmp.Compare(a.saved, b.saved)
		}
		return strings.Compare(quoteKey(a.key), quoteKey(b.key))
	})
	latest, todo := map[int]edit{}, e.log
	from := min(slices.Max(e.loaded)+1, todo[0].saved)
	for change, err := range e.admin.Audit(ctx, &recantpb.AuditRequest{From: uint64(from), Limit: recantpb.MaxBatchItems}) {
		switch {
		case err != nil:
			return err
		case change.Prev == 0: // the end of the load
			continue
		case len(todo) == 0:
			return fmt.Errorf("history has a change that nobody was told of: %v", change)
		}
		want := todo[0]
		if change.Key != quoteKey(want.key) || change.Version != uint64(want.saved) ||
			change.Actor != clerk(want.actor) || xxhash.Sum64(change.Value) != want.savedHash {
			return fmt.Errorf("history has %v in place of the edit %+v", change, want)
		}
		before, edited := latest[want.key]
		if !edited {
			before = edit{saved: e.loaded[want.key], savedHash: xxhash.Sum64(newQuote(e.seed, want.key))}
		}
		if change.Prev != uint64(before.saved) || want.readHash != before.savedHash {
			return fmt.Errorf("the edit %+v did not read the one before it, %+v", want, before)
		}
		latest[want.key], todo = want, todo[1:]
	}
	if len(todo) > 0 {
		return fmt.Errorf("history lacks %d acknowledged edits, the first of them %+v", len(todo), todo[0])
	}
	return nil
}
