package client_test

import (
	"cmp"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestANodeRefusesAPutThatDeclaresOnlyAPart(t *testing.T) {
	t.Parallel()
	const key, value = "policy/1", `{"a":1,"b":1}`
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	mustPut(t, c, key, value)
	part, partErr := c.Fields("a").Get(ctx, key)
	bare, bareErr := c.Versions().Get(ctx, key)
	whole, wholeErr := c.Get(ctx, key)
	page, pageErr := c.ScanPage(ctx, client.ScanQuery{Prefix: "policy/", Fields: []string{"a"}})
	wantCode(t, cmp.Or(partErr, bareErr, wholeErr, pageErr), 0)
	put := func(sets ...client.ReadSet) client.Write {
		return client.Write{Op: client.OpPut, Key: key, Value: []byte(value), IfVersion: mustPut(t, c, key, value), ReadSets: sets}
	}
	commit := func(w client.Write, sets ...client.ReadSet) error {
		_, err := c.Commit(ctx, client.Transaction{Writes: []client.Write{w}, ReadSets: sets})
		return err
	}
	wantCode(t, saveError(c.Put(ctx, put(client.ReadSetOf(bare)))), 0) // it gave no value to build on
	for _, set := range []client.ReadSet{client.ReadSetOf(part), page.ReadSet()} {
		wantCode(t, saveError(c.Put(ctx, put(set))), client.CodeInvalid)
		wantCode(t, commit(put(set)), client.CodeInvalid)
		wantCode(t, commit(put(), set), client.CodeInvalid)

		wantCode(t, saveError(c.Patch(ctx, put(set))), 0)
		wantCode(t, saveError(c.Put(ctx, put(set, client.ReadSetOf(whole)))), 0)
		wantCode(t, commit(put(set), client.ReadSetOf(whole)), 0)
		wantCode(t, saveError(c.Put(ctx, client.Write{Key: "other", Value: part.Value, IfVersion: mustPut(t, c, "other", "1"), ReadSets: []client.ReadSet{set}})), 0)
		wantCode(t, c.Edit(ctx, func(e *client.Editor) error {
			e.Declare(set)
			record, err := e.Get(key)
			return cmp.Or(err, saveError(e.Put(key, record.Value)))
		}), 0)
		_, err := c.Transact(ctx, func(tx *client.Tx) error {
			tx.Declare(set)
			record, err := tx.Get(key)
			return cmp.Or(err, tx.Put(key, record.Value))
		})
		wantCode(t, err, 0)
	}
}
