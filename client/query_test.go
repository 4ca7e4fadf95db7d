package client_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"

	"github.com/harbor-mutual/recant/client"
)

func TestEditsAndTransactionsDeclareTheirLookups(t *testing.T) {
	t.Parallel()
	_, c := startReal(t)
	ctx := t.Context()
	for i := range 5 {
		wantCode(t, c.Write(ctx, []client.Write{overwrite(fmt.Sprint("claim/", i), `{"day":1}`)})[0].Err, 0)
	}
	_, err := c.CreateIndex(ctx, "days", "claim/", "day")
	wantCode(t, err, 0)
	_, err = c.Put(ctx, client.Write{Key: "claim/4", Value: []byte(`{"day":9}`), Overwrite: true, Run: "bad"})
	wantCode(t, err, 0)

	first := client.Query{Index: "days", Equals: json.Number("1.0"), Limit: 3}
	for key, q := range map[string]client.Query{"first": first, "second": {Index: "days", From: 2, To: 3}} {
		wantCode(t, c.Edit(ctx, func(e *client.Editor) error {
			_, err := e.Put(key, fmt.Append(nil, len(collect(t, e.Query(q)))))
			return err
		}), 0)
	}
	runs := 0
	_, err = c.Transact(ctx, func(tx *client.Tx) error {
		found := collect(t, tx.Query(first))
		if runs++; runs == 1 {
			mustPut(t, c, found[0].Key, `{"day":5}`)
		}
		return tx.Put("checked", fmt.Append(nil, len(found)))
	})
	wantCode(t, err, 0)
	totals, err := c.GetMany(ctx, []string{"first", "second", "checked"})
	if wantCode(t, err, 0); fmt.Sprintf("%s %s %s", totals[0].Value, totals[1].Value, totals[2].Value) != "4 0 3" {
		t.Errorf("the totals are %v", totals)
	}
	if got := undoRun(t, c, "bad"); !maps.Equal(got, map[string]string{"first": "claim/4", "checked": "claim/4"}) {
		t.Errorf("the conflicts are %v", got)
	}

	_, err = c.Transact(ctx, func(tx *client.Tx) error {
		wantCode(t, tx.Put("claim/new", []byte(`{"day":1}`)), 0)
		for _, err := range tx.Query(first) {
			return err
		}
		return nil
	})
	wantCode(t, err, client.CodeInvalid)
	wantCode(t, c.DeleteIndex(ctx, "days"), 0)
	_, err = c.QueryPage(ctx, first)
	wantCode(t, err, client.CodeNotFound)
}
