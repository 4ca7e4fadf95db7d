package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestWhatTheModelLeavesOutOfTransactions(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	wantCode(t, c.Partition(ctx, "p/"), 0)
	transact := func(fn func(*client.Tx) error) error {
		_, err := c.Transact(ctx, fn)
		return err
	}

	t.Run("the loser of a race for a number takes the next", func(t *testing.T) {
		mustPut(t, c, "p/{1}/counter", "0")
		var invoice func(*client.Tx) error
		runs := 0
		invoice = func(tx *client.Tx) error {
			counter, err := tx.Get("p/{1}/counter")
			if runs++; runs == 1 {
				var err error
				meanwhile(func() { err = transact(invoice) })
				wantCode(t, err, 0)
			}
			number, _ := addOne(counter.Value)
			return cmp.Or(err, tx.Put("p/{1}/"+string(number), number), tx.Put("p/{1}/counter", number)) // the node names the first that fails
		}
		if err := transact(invoice); err != nil || len(history(t, c, "p/{1}/2")) != 1 {
			t.Errorf("after %d runs it gave %v", runs, err)
		}
	})

	t.Run("lists obey their options over its own saves", func(t *testing.T) {
		mustPut(t, c, "own/1", "{}")
		for want, q := range map[string]client.ScanQuery{`{"a":1,"b":1}`: {AsOf: mustPut(t, c, "own/2", `{"a":1,"b":1}`)}, `{"a":2}`: {Fields: []string{"a"}}} {
			var last client.Record
			q.Prefix = "own/"
			wantCode(t, transact(func(tx *client.Tx) error {
				for record, err := range tx.Scan(q) {
					last = record
					wantCode(t, cmp.Or(err, tx.Patch("own/2", []byte(`{"a":2}`))), 0)
				}
				return nil
			}), 0)
			if string(last.Value) != want {
				t.Errorf("%+v showed %s", q, last.Value)
			}
		}
	})

	t.Run("a patch does not show the function the whole record", func(t *testing.T) {
		mustPut(t, c, "part", `{"a":1,"b":1}`)
		wantCode(t, transact(func(tx *client.Tx) error {
			part := collect(t, tx.Scan(client.ScanQuery{Prefix: "part", Fields: []string{"a"}}))[0]
			return cmp.Or(tx.Patch("part", []byte(`{"c":1}`)), tx.Put("part", part.Value))
		}), client.CodeInvalid)
	})

	t.Run("a cursor from outside is refused", func(t *testing.T) {
		mustPut(t, c, "paged/1", "1")
		mustPut(t, c, "paged/2", "1")
		page, err := c.ScanPage(ctx, client.ScanQuery{Prefix: "paged/", Limit: 1})
		wantCode(t, err, 0)
		wantCode(t, transact(func(tx *client.Tx) error {
			for _, err := range tx.Scan(client.ScanQuery{Prefix: "paged/", Cursor: page.Cursor}) {
				return err
			}
			return nil
		}), client.CodeInvalid)
	})

	t.Run("a failure on more reads than a commit could check is run again", func(t *testing.T) {
		keys, runs := make([]string, recantpb.MaxTransactionChecks+1), 0
		for i := range keys {
			keys[i] = fmt.Sprint("many/", i)
		}
		wantCode(t, transact(func(tx *client.Tx) error {
			_, err := tx.GetMany(keys)
			if runs++; runs == 1 {
				mustPut(t, c, keys[7], "1")
				return errors.New("the books do not add up")
			}
			return err
		}), 0)
	})

	t.Run("a failure on reads that cannot be checked is not passed on", func(t *testing.T) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		_, err := c.Transact(ctx, func(tx *client.Tx) error {
			_, err := tx.GetMany([]string{"a", "b"})
			cancel()
			return cmp.Or(err, errors.New("the books do not add up"))
		})
		wantCode(t, err, client.CodeUnavailable)
	})

	t.Run("a save after the function has returned is refused", func(t *testing.T) {
		var kept *client.Tx
		wantCode(t, transact(func(tx *client.Tx) error { kept = tx; return nil }), 0)
		wantCode(t, kept.Put("late", []byte("1")), client.CodeInvalid)
	})
}

func TestAnEditMayLookBackAtItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1).Dial()
	for key, want := range map[string]client.Code{"alone": 0, "changed since": client.CodePartlyApplied} {
		mustPut(t, c, key, "1")
		wantCode(t, c.Edit(t.Context(), func(e *client.Editor) error {
			snapshot, err := e.Read([]string{"other"}, 0)
			if wantCode(t, err, 0); want != 0 {
				mustPut(t, c, key, "5")
			}
			wantCode(t, increment(e, key), 0)
			before, err := e.GetAsOf(key, snapshot.AsOf)
			return cmp.Or(err, saveError(e.Put(key, before.Value)))
		}), want)
	}
}
