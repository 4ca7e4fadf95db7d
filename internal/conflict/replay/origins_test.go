package replay_test

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

type function = func(*client.Tx, []byte) error

// copying returns a function that copies one record to another.
func copying(from, to string) function {
	return func(tx *client.Tx, _ []byte) error {
		found, err := tx.GetMany([]string{from, to})
		if err != nil {
			return err
		}
		return tx.Put(to, found[0].Value)
	}
}

// unlessOvercharged reads the premium and the others, and then runs good, or else only copies the premium to out.
func unlessOvercharged(good function, others ...string) function {
	return func(tx *client.Tx, _ []byte) error {
		found, err := tx.GetMany(append([]string{"premium/ann"}, others...))
		if err != nil {
			return err
		} else if string(found[0].Value) == "10.10" {
			return good(tx, nil)
		}
		return copying("premium/ann", "out")(tx, nil)
	}
}

// replayFirstJob runs some steps after two bad jobs, of which the second set or deleted rate/1. It undoes and replays the first, and undoes the second.
func replayFirstJob(t *testing.T, deletes bool, steps ...function) (b books, second string, fns client.Functions) {
	b, fns = open(t, 1), client.Functions{}
	b.set("", "rate/1", "1")
	if deletes {
		_, err := b.Delete(b.ctx, client.Write{Key: "rate/1", Overwrite: true, Run: "second"})
		b.must(err)
	} else {
		b.set("second", "rate/1", "666")
	}
	b.overcharge("ann")
	for i, step := range steps {
		fns[fmt.Sprint(i)] = step
		b.run(fmt.Sprint(i), step, "", 0)
	}
	first := b.undo("bad")
	_, err := b.Replay(b.ctx, first, fns, client.ReplayOptions{})
	b.must(err)
	b.wantOpen(first, 0)
	return b, b.undo("second"), fns
}

func (b books) isOpen(id, key string) bool {
	page, err := b.Service().ListConflicts(b.ctx, &recantpb.ListConflictsRequest{Id: id, Prefix: key, State: recantpb.ConflictState_CONFLICT_STATE_OPEN})
	b.must(err)
	return len(page.Conflicts) > 0
}

func TestAnotherJobsValueIsFlaggedWhereverAReplayCarriesIt(t *testing.T) {
	t.Parallel()
	computed := func(tx *client.Tx, _ []byte) error {
		if _, err := tx.Get("premium/ann"); err != nil {
			return err
		}
		return copying("rate/1", "between")(tx, nil)
	}
	for name, steps := range map[string][]function{
		"by another use of an old read":       {unlessOvercharged(copying("rate/1", "out"), "rate/1"), copying("out", "last")},
		"to the readers of a new read":        {unlessOvercharged(copying("rate/1", "out")), copying("out", "next"), copying("next", "last")},
		"by a new read of a replayed value":   {computed, unlessOvercharged(copying("between", "out")), copying("out", "last")},
		"from a replayed value to a new copy": {computed, unlessOvercharged(copying("between", "out"), "between"), copying("out", "last")},
	} {
		t.Run(name, func(t *testing.T) {
			b, second, fns := replayFirstJob(t, false, steps...)
			if b.want("last", "666"); !b.isOpen(second, "last") {
				t.Error("it holds the second job's value, and is not a conflict")
			}
			report, err := b.Replay(b.ctx, second, fns, client.ReplayOptions{})
			b.must(err)
			for _, left := range report.LeftOpen {
				if left.LeftOpen != "other_rollback" {
					t.Errorf("%s is left as %s: %s", left.Key, left.LeftOpen, left.Why)
				}
			}
		})
	}
}

// counting returns a function that saves how many records there are under a prefix.
func counting(prefix, to string) function {
	return func(tx *client.Tx, _ []byte) error {
		count := 0
		for _, err := range tx.Scan(client.ScanQuery{Prefix: prefix}) {
			if count++; err != nil {
				return err
			}
		}
		if _, err := tx.GetMany([]string{to}); err != nil {
			return err
		}
		return tx.Put(to, fmt.Append(nil, count))
	}
}

func TestAnotherJobsDeletionIsFlaggedWhereverAReplayCarriesAScanOfIt(t *testing.T) {
	t.Parallel()
	counted := counting("rate/", "between")
	onceGood := func(tx *client.Tx, _ []byte) error {
		if _, err := tx.GetMany([]string{"premium/ann"}); err != nil {
			return err
		}
		return counted(tx, nil)
	}
	for name, steps := range map[string][]function{
		"a scan that only the replay made": {unlessOvercharged(counting("rate/", "out")), copying("out", "last")},
		"to the readers of such a scan":    {unlessOvercharged(counting("rate/", "out")), copying("out", "next"), copying("next", "last")},
		"by a new read of a count":         {counted, unlessOvercharged(copying("between", "out")), copying("out", "last")},
		"by a new read of a tainted count": {onceGood, unlessOvercharged(copying("between", "out")), copying("out", "last")},
	} {
		t.Run(name, func(t *testing.T) {
			b, second, _ := replayFirstJob(t, true, steps...)
			if b.want("last", "0"); !b.isOpen(second, "last") {
				t.Errorf("the count lacks a record that %s has brought back, and is not a conflict", second)
			}
		})
	}
}

// overwrite gives a value to many records.
func (b books) overwrite(run, prefix string, count int, value string) {
	writes := make([]client.Write, count)
	for i := range writes {
		writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint(prefix, i), Value: []byte(value), Overwrite: true, Run: run}
	}
	for _, r := range b.Write(b.ctx, writes) {
		b.must(r.Err)
	}
}

func TestATotalOfOverAThousandNewReadsIsSettledAndStillTraced(t *testing.T) {
	t.Parallel()
	const count = recantpb.MaxReads + 50
	total := func(tx *client.Tx, _ []byte) error {
		sum := 0
		for found, err := range tx.Scan(client.ScanQuery{Prefix: "rate/"}) {
			if err != nil {
				return err
			}
			sum += len(found.Value)
		}
		return tx.Put("out", fmt.Append(nil, sum))
	}
	for name, overwritten := range map[string]bool{"the rows of a new scan": false, "the versions under the job's overwrites": true} {
		t.Run(name, func(t *testing.T) {
			b, step := open(t, 1), total
			b.overwrite("", "rate/", count, "1")
			if b.set("second", "rate/7", "666"); overwritten {
				b.overwrite("bad", "rate/", count, "10")
				b.must(b.Edit(b.ctx, func(e *client.Editor) error { // a transaction could not check so many
					for _, err := range e.Scan(client.ScanQuery{Prefix: "rate/"}) {
						b.must(err)
					}
					e.Intent = &client.Intent{Name: "total"}
					_, err := e.Put("out", fmt.Append(nil, 2*count))
					return err
				}))
			} else {
				b.overcharge("ann")
				step = unlessOvercharged(total, "out")
				b.run("total", step, "", 0)
			}
			b.replay(b.undo("bad"), client.Functions{"total": step}, client.ReplayOptions{}, 1, "")
			if b.want("out", fmt.Sprint(count+2)); !b.isOpen(b.undo("second"), "out") {
				t.Error("it has the second job's value in it, and is not a conflict")
			}
		})
	}
}
