package client_test

import (
	"cmp"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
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
	newer := client.ReadSetOf(client.Record{Key: key, Version: mustPut(t, c, key, value), Value: part.Value, Partial: true})
	wantCode(t, saveError(c.Put(ctx, put(newer, client.ReadSetOf(whole)))), client.CodeInvalid)
	for _, set := range []client.ReadSet{client.ReadSetOf(part), page.ReadSet()} {
		wantCode(t, saveError(c.Put(ctx, put(set))), client.CodeInvalid)
		wantCode(t, commit(put(set)), client.CodeInvalid)
		wantCode(t, commit(put(), set), client.CodeInvalid)
		wantCode(t, saveError(c.Put(ctx, put(set, client.ReadSetOf(bare)))), client.CodeInvalid)
		lookup := client.Snapshot{Range: &client.ScanRange{Prefix: "policy/", Field: "a", Equals: "2", AsOf: page.AsOf}}
		wantCode(t, saveError(c.Put(ctx, put(set, lookup.ReadSet()))), client.CodeInvalid)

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

func TestANodeRefusesAPutThatDeclaresOnlyAQuerysPart(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	mustPut(t, c, "policy/1", `{"a":1,"b":1}`)
	_, err := c.CreateIndex(ctx, "by-a", "policy/", "a")
	wantCode(t, err, 0)
	page, err := c.QueryPage(ctx, client.Query{Index: "by-a", Equals: 1, Fields: []string{"a"}})
	wantCode(t, err, 0)
	part := page.Records[0]
	reply, err := c.Service().Query(ctx, &recantpb.QueryRequest{Index: "by-a", Equals: []byte("1"), Fields: []string{"a"}})
	wantCode(t, err, 0)
	for _, set := range []client.ReadSet{page.ReadSet(), client.ReadSet(reply.ReadSet)} {
		whole, err := c.Get(ctx, part.Key)
		wantCode(t, err, 0)
		w := client.Write{Key: part.Key, Value: part.Value, IfVersion: whole.Version, ReadSets: []client.ReadSet{set}}
		wantCode(t, saveError(c.Put(ctx, w)), client.CodeInvalid)
		wantCode(t, saveError(c.Put(ctx, client.Write{Key: "other", Value: part.Value, IfVersion: mustPut(t, c, "other", "1"), ReadSets: w.ReadSets})), 0)
		w.Value, w.ReadSets = whole.Value, append(w.ReadSets, client.ReadSetOf(whole))
		wantCode(t, saveError(c.Put(ctx, w)), 0)
	}
}
