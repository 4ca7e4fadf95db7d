// Package twodays plays an insurer's day with a bad job in it, undoes the job and replays. Every record must then be as on a day
// without the job, or be excused as model.go says. That day is played in memory, from the intents that history has, so it takes just the work that committed.
package twodays

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// Day is one random day. Its work goes on through faults, so it fails only once its context has ended, or with ErrWrong.
type Day struct {
	Client *client.Client
	// Name begins its keys, and names its job's run and any index.
	Name             string
	Seed             uint64
	Customers, Steps int
	// Lookups adds an index. Live has work go on during the replay.
	Lookups, Live bool
	// Steady has work write the same records on both days, so that all of it can be replayed.
	Steady bool
	// Untold has the day end with a look at each bonus that has never existed, which has no intent. The replay may then leave conflicts open.
	// Rival has a second job delete a notice. That is undone after the replay, and must list each record that it has made wrong.
	Untold, Rival bool
	// Lacking has some replays come first that each lack a function.
	Lacking bool
	// BeforeReplay may be nil.
	BeforeReplay func()

	rng    *rand.Rand
	nextID int
}

// ErrWrong is in the chain of an error that shows a replay to be wrong.
var ErrWrong = errors.New("the replay is wrong")

func wrongf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}

const startingRate = 2

func (d *Day) prefix() string { return d.Name + "/" }

// insist repeats what is safe to repeat.
func insist(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if code := client.CodeOf(err); code != client.CodeUnavailable && code != client.CodeOutcomeUnknown && code != client.CodeOverloaded || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (d *Day) functions() client.Functions {
	all := client.Functions{}
	for name := range work {
		all[name] = func(tx *client.Tx, text []byte) error {
			t := &transaction{tx: tx, prefix: d.prefix(), index: d.Name}
			var a args
			if t.err = json.Unmarshal(text, &a); t.err == nil {
				perform(t, name, a)
			}
			return t.err
		}
	}
	return all
}

func (d *Day) customer() string { return fmt.Sprint("c", d.rng.IntN(1+d.rng.IntN(d.Customers))) }

// do waits until the work has had its outcome, so that no two overlap: a scan sees no record that is created meanwhile.
func (d *Day) do(ctx context.Context, name, who string) {
	d.nextID++
	text, _ := json.Marshal(args{who, d.customer(), d.nextID, 1 + d.rng.IntN(60), d.Steady})
	_, err := d.Client.Transact(ctx, func(tx *client.Tx) error {
		if tx.Reason = string(text); name != untold {
			tx.Intent, tx.Reason = &client.Intent{Name: name, Args: text}, ""
		}
		return d.functions()[name](tx, text)
	})
	if client.CodeOf(err) == client.CodeOutcomeUnknown {
		time.Sleep(5 * time.Second)
	}
}

// spoil is one change of the bad job. History tells whether it landed.
func (d *Day) spoil(ctx context.Context) {
	who, kind := d.customer(), d.rng.IntN(8)
	if kind == 0 {
		_, _ = d.Client.Put(ctx, client.Write{Key: d.prefix() + "rate", Value: []byte(`{"n":30}`), Overwrite: true, Run: d.Name})
		return
	}
	_, _ = d.Client.Transact(ctx, func(tx *client.Tx) error {
		t := &transaction{tx: tx, prefix: d.prefix()}
		p, exists := t.get("policy/" + who)
		switch tx.Run = d.Name; {
		case kind == 1 && exists:
			t.remove("policy/" + who)
		case kind == 2:
			add(t, "account/"+who, -77)
			add(t, "fees/"+who, 77)
		default:
			t.put("policy/"+who, record{10*p.N + 1, p.Note})
		}
		return t.err
	})
}

// Play returns the report of the day's first replay.
func (d *Day) Play(ctx context.Context) (*client.ReplayReport, error) {
	d.rng = rand.New(rand.NewPCG(d.Seed, 61))
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(work)), func(name string) bool {
		return name == untold || name == "survey" && !d.Lookups || name == "remind" && !d.Rival
	})
	if err := insist(ctx, func() error { return d.setUp(ctx) }); err != nil {
		return nil, err
	}
	for n := range d.Customers {
		d.do(ctx, "open", fmt.Sprint("c", n))
		d.do(ctx, "deposit", fmt.Sprint("c", n))
	}
	names = append(names, "charge", "charge", "deposit")
	for n := 0; n < d.Steps && ctx.Err() == nil; n++ {
		if n < d.Steps/2 && d.rng.IntN(4) == 0 {
			d.spoil(ctx)
		} else {
			d.do(ctx, names[d.rng.IntN(len(names))], d.customer())
		}
	}
	for n := 0; n < d.Customers && d.Untold; n++ {
		d.do(ctx, untold, fmt.Sprint("c", n))
	}
	id, err := d.undo(ctx, d.Name)
	if err != nil {
		return nil, err
	}
	if d.BeforeReplay != nil {
		d.BeforeReplay()
	}
	for n := 0; n < 4 && d.Lacking; n++ {
		fns := d.functions()
		delete(fns, names[d.rng.IntN(len(names))])
		if _, err := d.Client.Replay(ctx, id, fns, client.ReplayOptions{}); err != nil {
			return nil, err
		}
	}
	report, err := d.repair(ctx, id)
	if err != nil {
		return report, err
	}
	var rival string
	if d.Rival {
		if rival, err = d.undo(ctx, d.rivalRun()); err != nil {
			return report, err
		}
	}
	return report, insist(ctx, func() error { return d.compare(ctx, id, rival) })
}

func (d *Day) setUp(ctx context.Context) error {
	_, err := d.Client.Put(ctx, client.Write{Key: d.prefix() + "rate", Value: fmt.Appendf(nil, `{"n":%d}`, startingRate), Overwrite: true})
	if err == nil && d.Lookups {
		_, err = d.Client.CreateIndex(ctx, d.Name, d.prefix()+"policy/", "n")
	}
	if err == nil && d.Rival {
		_, err = d.Client.Put(ctx, client.Write{Key: d.prefix() + notice, Value: []byte(`{"n":1}`), Overwrite: true})
	}
	if err == nil && d.Rival {
		_, err = d.Client.Delete(ctx, client.Write{Key: d.prefix() + notice, Overwrite: true, Run: d.rivalRun()})
	}
	return err
}

func (d *Day) rivalRun() string { return d.Name + "-rival" }

func (d *Day) undo(ctx context.Context, run string) (id string, err error) {
	err = insist(ctx, func() error {
		r, err := d.Client.CreateRollback(client.WithIdempotencyKey(ctx, run), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}})
		if id = r.GetId(); err == nil {
			_, err = d.Client.WaitRollback(ctx, id, nil)
		}
		return err
	})
	return id, err
}

// repair replays. With no other work, a dry run must foretell the report, unless an error has divided that.
func (d *Day) repair(ctx context.Context, id string) (report *client.ReplayReport, _ error) {
	attempts := 0
	replay := func(into **client.ReplayReport, dry bool) error {
		return insist(ctx, func() (err error) {
			attempts++
			*into, err = d.Client.Replay(ctx, id, d.functions(), client.ReplayOptions{DryRun: dry})
			return err
		})
	}
	var other *client.ReplayReport
	if !d.Live {
		if err := replay(&other, true); err != nil {
			return nil, err
		}
		attempts = 0
		err := replay(&report, false)
		if err == nil && attempts == 1 && !maps.Equal(nonZero(other.Totals), nonZero(report.Totals)) {
			err = wrongf("the dry run's totals are %v, and the replay's %v", other.Totals, report.Totals)
		}
		return report, err
	}
	over := make(chan struct{})
	var live sync.WaitGroup
	live.Go(func() {
		for range d.Steps {
			select {
			case <-over:
				return
			default:
				d.do(ctx, []string{"charge", "deposit", "transfer", "greet", "endorse"}[d.rng.IntN(5)], d.customer())
			}
		}
	})
	err := replay(&report, false)
	close(over)
	if live.Wait(); err != nil {
		return report, err
	}
	return report, replay(&other, false)
}

func nonZero(totals map[client.ReplayField]string) map[client.ReplayField]string {
	maps.DeleteFunc(totals, func(_ client.ReplayField, sum string) bool { return sum == "0" })
	return totals
}

// openIn returns the keys of a rollback's open conflicts, without the day's prefix.
func (d *Day) openIn(ctx context.Context, id string) (keys []string, _ error) {
	if id == "" {
		return nil, nil
	}
	for c, err := range d.Client.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, strings.TrimPrefix(c.Key, d.prefix()))
	}
	return keys, nil
}

func (d *Day) compare(ctx context.Context, id, rival string) error {
	open, err := d.openIn(ctx, id)
	if err != nil {
		return err
	}
	flagged, err := d.openIn(ctx, rival)
	if err != nil {
		return err
	}
	m, err := d.playModel(ctx)
	if err != nil {
		return err
	}
	got := map[string]string{}
	for found, err := range d.Client.Scan(ctx, client.ScanQuery{Prefix: d.prefix()}) {
		if err != nil {
			return err
		}
		got[strings.TrimPrefix(found.Key, d.prefix())] = string(found.Value)
	}
	if len(open) == 0 { // then the day must have ended as it would have
		clear(m.unknown)
	}
	flagged = slices.DeleteFunc(flagged, func(key string) bool { return got[key] == "" })
	faults := m.faults(got, slices.Concat(open, flagged))
	if len(open) > 0 && len(m.unknown) == 0 && !d.Untold {
		faults = append(faults, fmt.Sprintf("%q are open, though all the work can be replayed", open))
	}
	if len(faults) > 0 {
		return wrongf("%s, with the seed %d, has %d faults: %s", d.Name, d.Seed, len(faults), strings.Join(faults[:min(len(faults), 8)], "; "))
	}
	return nil
}
