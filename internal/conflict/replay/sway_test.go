package replay_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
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
