package replay_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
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
		"into a record that was not written":  {unlessOvercharged(copying("rate/1", "last"), "rate/1")},
		"to the readers of a new read":        {unlessOvercharged(copying("rate/1", "out")), copying("out", "next"), copying("next", "last")},
		"by a new read of a replayed value":   {computed, unlessOvercharged(copying("between", "out")), copying("out", "last")},
		"from a replayed value to a new copy": {computed, unlessOvercharged(copying("between", "last"), "between")},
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

func TestAnotherJobsDeletionIsFlaggedInAScanThatOnlyTheReplayMade(t *testing.T) {
	t.Parallel()
	b, second, _ := replayFirstJob(t, true, unlessOvercharged(func(tx *client.Tx, _ []byte) error {
		count := 0
		for _, err := range tx.Scan(client.ScanQuery{Prefix: "rate/"}) {
			if count++; err != nil {
				return err
			}
		}
		return tx.Put("out", fmt.Append(nil, count))
	}, "out"))
	var broken error
	if b.want("out", "0"); !b.isOpen(second, "out") {
		broken = fmt.Errorf("the count lacks a record that %s has brought back, and is not a conflict", second)
	}
	knownbug.Shows(t, "replayed-scan-hides-other-job", broken)
}

func TestAReaderWithNoIntentIsFoundWhenAReplayCreatesWhatItMissed(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	b.overcharge("ann")
	pay := unlessOvercharged(copying("premium/ann", "payout"))
	b.run("pay", pay, "", 0)
	b.run("", func(tx *client.Tx, _ []byte) error {
		found, err := tx.GetMany([]string{"payout"})
		if err != nil {
			return err
		}
		return tx.Put("paid", fmt.Append(nil, found[0].Exists()))
	}, "", 0)
	report, err := b.Replay(b.ctx, b.undo("bad"), client.Functions{"pay": pay}, client.ReplayOptions{})
	b.must(err)
	var broken error
	if b.want("paid", "false"); len(report.LeftOpen) == 0 {
		b.want("payout", "10.10")
		broken = errors.New("the payout exists, a record says that it does not, and nothing is open")
	}
	knownbug.Shows(t, "replay-misses-reader-of-absent-record", broken)
}
