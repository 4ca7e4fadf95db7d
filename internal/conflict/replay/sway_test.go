package replay_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

// pay writes the payout only if the premium is right.
var pay = unlessOvercharged(copying("premium/ann", "payout"))

// lookers are the ways to find that a record does not exist, and to save that in another. Between the two they call meanwhile.
var lookers = map[string]func(b books, from, to string, meanwhile func()) error{
	"a transaction's get": func(b books, from, to string, meanwhile func()) error {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			found, _ := tx.Get(from)
			meanwhile()
			return tx.Put(to, fmt.Append(nil, found.Exists()))
		})
		return err
	},
	"a peek": func(b books, from, to string, meanwhile func()) error {
		_, err := b.Transact(b.ctx, func(tx *client.Tx) error {
			found, _ := tx.Peek(from)
			meanwhile()
			return tx.Put(to, fmt.Append(nil, found.Exists()))
		})
		return err
	},
	"an edit": func(b books, from, to string, meanwhile func()) error {
		return b.Edit(b.ctx, func(e *client.Editor) error {
			found, _ := e.Get(from)
			meanwhile()
			_, err := e.Put(to, fmt.Append(nil, found.Exists()))
			return err
		})
	},
	"a read set": func(b books, from, to string, meanwhile func()) error {
		found, err := b.Service().Read(b.ctx, &recantpb.ReadRequest{Keys: []string{from}, WithReadSet: true})
		b.must(err)
		meanwhile()
		_, err = b.Put(b.ctx, client.Write{Key: to, Value: fmt.Append(nil, found.Records[0].Value != nil), ReadSets: []client.ReadSet{client.ReadSet(found.ReadSet)}})
		return err
	},
}

func TestAReaderWithNoIntentIsFoundWhenAReplayCreatesWhatItMissed(t *testing.T) {
	t.Parallel()
	for name, look := range lookers {
		t.Run(name, func(t *testing.T) {
			b := open(t, 1)
			b.overcharge("ann")
			b.run("pay", pay, "", 0)
			b.must(look(b, "payout", "paid", func() {}))
			id := b.undo("bad")
			b.replay(id, client.Functions{"pay": pay}, client.ReplayOptions{}, 0, "out no_intent")
			b.want("payout", "", "paid", "false")
			b.wantOpen(id, 1)
		})
	}
}

func TestWorkThatOnlyCreatesWhatItFoundAbsentStoresNoRead(t *testing.T) {
	t.Parallel()
	b := open(t, 1)
	for name, look := range lookers {
		b.must(look(b, name, name, func() {}))
	}
	set, one := client.ReadSetOf(client.Record{Key: "a"}, client.Record{Key: "b"}), []byte("1")
	_, err := b.Commit(b.ctx, client.Transaction{ReadSets: []client.ReadSet{set}, Writes: []client.Write{{Op: client.OpPut, Key: "a", Value: one}, {Op: client.OpPut, Key: "b", Value: one}}})
	b.must(err)
	once := client.Write{Key: "c", Value: one, ReadSets: []client.ReadSet{client.ReadSetOf(client.Record{Key: "c"})}, IdempotencyKey: "once"}
	first, err := b.Put(b.ctx, once)
	if again, againErr := b.Put(b.ctx, once); cmp.Or(err, againErr) != nil || again != first {
		t.Errorf("a write got %v (%v), and its repeat %v (%v)", first, err, again, againErr)
	}
	changes := 0
	for c, err := range b.Audit(b.ctx, &recantpb.AuditRequest{}) {
		if b.must(err); recantpb.IsSystemKey(c.Key) {
			continue
		}
		if changes++; len(c.Reads) > 0 {
			t.Errorf("%s has the reads %v", c.Key, c.Reads)
		}
	}
	if changes != len(lookers)+3 {
		t.Errorf("there are %d changes", changes)
	}
}

// aside runs some work outside any of the client's functions, and waits for it.
func aside(work func()) {
	var done sync.WaitGroup
	done.Go(work)
	done.Wait()
}

// unpaid has a payout that a replay will create.
func unpaid(t *testing.T) (b books, id string) {
	b = open(t, 1)
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	return b, b.undo("bad")
}

func TestAReaderThatCommitsDuringAReplayIsFlagged(t *testing.T) {
	t.Parallel()
	for name, look := range lookers {
		t.Run(name, func(t *testing.T) {
			b, id := unpaid(t)
			clerk := b
			clerk.Client = b.cluster.Dial()
			once := sync.OnceFunc(func() { aside(func() { b.must(look(clerk, "payout", "paid", func() {})) }) })
			b.replay(id, client.Functions{"pay": func(tx *client.Tx, _ []byte) error { once(); return pay(tx, nil) }}, client.ReplayOptions{}, 2, "paid no_intent")
			if b.want("payout", "10.10", "paid", "false"); !b.isOpen(id, "paid") {
				t.Error("it says that there is no payout, and is not a conflict")
			}
		})
	}
}

func TestAReaderThatCommitsAfterAReplayIsFlagged(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a peek", "an edit", "a read set"} {
		t.Run(name, func(t *testing.T) {
			b, id := unpaid(t)
			operator, fns := b, client.Functions{"pay": pay}
			operator.Client = b.cluster.Dial()
			b.must(lookers[name](b, "payout", "paid", func() { aside(func() { operator.replay(id, fns, client.ReplayOptions{}, 2, "") }) }))
			if b.want("payout", "10.10", "paid", "false"); !b.isOpen(id, "paid") {
				t.Error("the payout exists, a record says that it does not, and nothing is open")
			}

			b.replay(id, fns, client.ReplayOptions{DryRun: true}, 0, "paid no_intent")
			b.wantOpen(id, 1)
			for range 2 {
				b.replay(id, fns, client.ReplayOptions{}, 0, "paid no_intent")
				b.wantOpen(id, 1)
			}
			conflict, err := b.Service().GetConflict(b.ctx, &recantpb.GetConflictRequest{Id: id, Key: "paid"})
			if b.must(err); !strings.Contains(conflict.String(), "premium/ann") {
				t.Errorf("the conflict does not lead to the job: %v", conflict)
			}
			found, err := b.Get(b.ctx, "paid")
			b.must(err)
			_, err = b.Put(b.ctx, client.Write{Key: "paid", Value: []byte(`"by hand"`), IfVersion: found.Version, Resolves: id})
			b.must(err)
			b.replay(id, fns, client.ReplayOptions{}, 0, "")
			b.want("paid", `"by hand"`)
			b.wantOpen(id, 0)
		})
	}
}

func TestTheNextReplayRunsALateReaderAgain(t *testing.T) {
	t.Parallel()
	for name, lacksFunction := range map[string]bool{"at once": false, "once it is flagged": true} {
		t.Run(name, func(t *testing.T) {
			b, id := unpaid(t)
			operator, fns, count := b, client.Functions{"pay": pay}, counting("payout", "count")
			operator.Client = b.cluster.Dial()
			b.run("count", func(tx *client.Tx, _ []byte) error {
				defer aside(func() { operator.replay(id, fns, client.ReplayOptions{}, 2, "") })
				return count(tx, nil)
			}, "", 0)
			if b.want("count", "0"); lacksFunction {
				b.replay(id, fns, client.ReplayOptions{}, 0, "count no_function")
				b.wantOpen(id, 1)
			}
			fns["count"] = count
			b.replay(id, fns, client.ReplayOptions{}, 1, "")
			b.replay(id, fns, client.ReplayOptions{}, 0, "")
			b.want("count", "1")
			b.wantOpen(id, 0)
		})
	}
}

func TestALaterReplayLeavesAloneTheStraysOfOneThatWasUndone(t *testing.T) {
	t.Parallel()
	b, id := unpaid(t)
	fns := client.Functions{"pay": pay}
	b.undo(b.replay(id, fns, client.ReplayOptions{}, 2, "").Run)
	found, err := b.Get(b.ctx, "out")
	b.must(err)
	_, err = b.Put(b.ctx, client.Write{Key: "out", Value: []byte("0"), IfVersion: found.Version, Resolves: id})
	b.must(err)
	b.replay(id, fns, client.ReplayOptions{}, 0, "")
	b.want("payout", "", "out", "0")
}

func TestAnAbsenceIsFoundThroughAnyChangeOfItsTransaction(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", "p/{1}/"} {
		t.Run("under "+prefix, func(t *testing.T) {
			b := open(t, 1)
			b.must(b.Partition(b.ctx, "p/"))
			b.overcharge("ann")
			create := unlessOvercharged(copying("premium/ann", prefix+"payout"))
			note := func(tx *client.Tx, _ []byte) error {
				found, err := tx.GetMany([]string{prefix + "payout"})
				if _, peekErr := tx.Peek("account/ann"); err != nil || peekErr != nil {
					return cmp.Or(err, peekErr)
				}
				paid := fmt.Append(nil, found[0].Exists())
				return cmp.Or(tx.Put(prefix+"z", paid), tx.Put(prefix+"m", paid), tx.Put(prefix+"a", paid))
			}
			b.run("create", create, "", 0)
			b.set("bad", "account/ann", "1000.00") // so the note is a conflict, with nothing wrong in what it read
			b.run("", note, "", 0)
			report, err := b.Replay(b.ctx, b.undo("bad"), client.Functions{"create": create}, client.ReplayOptions{})
			if b.must(err); len(report.LeftOpen) != 4 {
				t.Errorf("it left %v", report.LeftOpen)
			}
			b.want(prefix+"payout", "")
		})
	}
}

func TestALaterReplayLeavesWhatIsSettledWhateverItsFunctionsSay(t *testing.T) {
	t.Parallel()
	b, count := open(t, 1), counting("payout", "count")
	b.overcharge("ann")
	b.run("pay", pay, "", 0)
	b.run("count", count, "", 0)
	id := b.undo("bad")
	b.replay(id, client.Functions{"pay": pay, "count": count}, client.ReplayOptions{}, 3, "")
	b.run("", copying("payout", "copy"), "", 0)
	for _, fns := range []client.Functions{
		{"pay": pay},
		{"pay": unlessOvercharged(copying("account/ann", "payout")), "count": count},
		{"pay": unlessOvercharged(copying("account/ann", "other")), "count": count},
	} {
		b.replay(id, fns, client.ReplayOptions{}, 0, "")
		b.want("payout", "10.10", "count", "1", "copy", "10.10", "other", "")
		b.wantOpen(id, 0)
	}
}

func TestAReaderOfManyAbsentKeysIsFoundWhenAReplayCreatesOne(t *testing.T) {
	t.Parallel()
	b, id := unpaid(t)
	var keys []string
	for i := range 500 {
		keys = append(keys, fmt.Sprint("none/", i))
	}
	b.must(b.Edit(b.ctx, func(e *client.Editor) error {
		found, err := e.GetMany(append(keys, "payout"))
		if err == nil {
			_, err = e.Put("paid", fmt.Append(nil, found[len(keys)].Exists()))
		}
		return err
	}))
	report, err := b.Replay(b.ctx, id, client.Functions{"pay": pay}, client.ReplayOptions{})
	b.must(err)
	var broken error
	if b.want("paid", "false"); len(report.LeftOpen) == 0 {
		b.want("payout", "10.10")
		broken = errors.New("the payout exists, a record says that it does not, and nothing is open")
	}
	knownbug.Shows(t, "replay-misses-reader-of-many-absent-keys", broken)
}
