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

// A page at a transaction's commit time shows versions that are later than the page.
func TestAPutIsJudgedByWhatAPageShowedOfATransaction(t *testing.T) {
	t.Parallel()
	const key = "policy/2"
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	saves := map[string]func(client.Write) error{
		"put": func(w client.Write) error { return saveError(c.Put(ctx, w)) },
		"transaction": func(w client.Write) error {
			_, err := c.Commit(ctx, client.Transaction{Writes: []client.Write{w}})
			return err
		},
	}
	for name, save := range saves {
		t.Run(name, func(t *testing.T) {
			before := mustPut(t, c, key, `{"a":1}`)
			older, err := c.Get(ctx, key)
			wantCode(t, err, 0)
			reply, err := c.Service().Transact(ctx, &recantpb.TransactRequest{Writes: []*recantpb.Write{
				{Op: recantpb.Op_OP_PUT, Key: "policy/1", Value: []byte("1"), Overwrite: true},
				{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(`{"a":1,"b":1}`), Overwrite: true},
			}})
			wantCode(t, err, 0)
			commit, version := client.Version(reply.Results[0].Version), client.Version(reply.Results[1].Version)
			page := func(at, shows client.Version, fields ...string) client.ReadSet {
				page, err := c.ScanPage(ctx, client.ScanQuery{Prefix: key, AsOf: at, Fields: fields})
				if wantCode(t, err, 0); at >= version || page.Records[0].Version != shows {
					t.Fatalf("the page at %v should be before %v, and show %v: %v", at, version, shows, page.Records)
				}
				return page.ReadSet()
			}
			put := func(sets ...client.ReadSet) error {
				return save(client.Write{Op: client.OpPut, Key: key, Value: []byte(`{"a":2}`), IfVersion: version, ReadSets: sets})
			}
			part, err := c.Fields("a").Get(ctx, key)
			wantCode(t, err, 0)
			wantCode(t, put(page(commit-1, before), client.ReadSetOf(part)), client.CodeInvalid)
			wantCode(t, put(page(commit-1, before), page(commit, version, "a")), client.CodeInvalid)
			wantCode(t, put(client.ReadSetOf(older), page(commit, version, "a")), client.CodeInvalid)
			wantCode(t, put(page(commit, version), client.ReadSetOf(part)), 0)
			// These pass the check, and find that the record has moved on.
			wantCode(t, put(page(commit, version), page(commit, version, "a")), client.CodeVersionMismatch)
			wantCode(t, put(client.ReadSetOf(older), page(commit-1, before, "a")), client.CodeVersionMismatch)
		})
	}
}

func TestAnOwnPatchDoesNotMakeUpForAPartialPage(t *testing.T) {
	t.Parallel()
	const key = "policy/1"
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	mustPut(t, c, key, `{"a":1}`)
	older, olderErr := c.Get(ctx, key)
	shown := mustPut(t, c, key, `{"a":1,"b":1}`)
	whole, wholeErr := c.Get(ctx, key)
	_, indexErr := c.CreateIndex(ctx, "by-a", "policy/", "a")
	scan, scanErr := c.ScanPage(ctx, client.ScanQuery{Prefix: "policy/", Fields: []string{"a"}})
	query, queryErr := c.QueryPage(ctx, client.Query{Index: "by-a", Equals: 1, Fields: []string{"a"}})
	version, err := c.Patch(ctx, client.Write{Key: key, Value: []byte(`{"c":1}`), IfVersion: shown})
	wantCode(t, cmp.Or(olderErr, wholeErr, indexErr, scanErr, queryErr, err), 0)
	for _, page := range []client.Snapshot{scan, query} {
		put := func(read client.Record) (client.Version, error) {
			return c.Put(ctx, client.Write{Key: key, Value: read.Value, IfVersion: version, ReadSets: []client.ReadSet{client.ReadSetOf(read), page.ReadSet()}})
		}
		wantCode(t, saveError(put(older)), client.CodeInvalid)
		version, err = put(whole)
		wantCode(t, err, 0)
	}
}
