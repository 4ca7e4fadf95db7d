package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestHistoryKeepsEachChangesIntent(t *testing.T) {
	t.Parallel()
	cluster, c := startReal(t)
	ctx, pay := t.Context(), &client.Intent{Name: "pay", Args: []byte(`{ "amount": 1.10 }`)}
	wantCode(t, cluster.Dial().Partition(ctx, "near/"), 0)
	for _, keys := range [][]string{{"far/1", "far/2", "far/3"}, {"near/{a}1", "near/{a}2"}} {
		_, err := c.Transact(ctx, func(tx *client.Tx) error {
			tx.Intent = pay
			for _, key := range keys {
				wantCode(t, tx.Put(key, []byte("1")), 0)
			}
			return nil
		})
		wantCode(t, err, 0)
	}
	err := c.Edit(ctx, func(e *client.Editor) error {
		e.Intent = &client.Intent{Name: "note"}
		_, err := e.Put("one", []byte("1"))
		wantCode(t, err, 0)
		_, err = e.Put("two", []byte("1"))
		wantCode(t, err, client.CodeInvalid)
		return nil
	})
	wantCode(t, err, 0)
	_, err = c.Put(ctx, client.Write{Key: "plain", Value: []byte("1")})
	wantCode(t, err, 0)

	audit, err := cluster.Dial().Service().Audit(ctx, &recantpb.AuditRequest{From: 1 << 60})
	wantCode(t, err, 0)
	var got []string
	for _, change := range audit.Changes {
		if !recantpb.IsSystemKey(change.Key) {
			got = append(got, fmt.Sprintf("%s %s %s", change.Key, change.Intent.GetName(), change.Intent.GetArgs()))
		}
	}
	slices.Sort(got)
	const paid = ` pay {"amount":1.10}`
	if want := []string{"far/1" + paid, "far/2" + paid, "far/3" + paid, "near/{a}1" + paid, "near/{a}2" + paid, "one note ", "plain  "}; !slices.Equal(got, want) {
		t.Errorf("history has %q, want %q", got, want)
	}

	for code, intents := range map[client.Code][]client.Intent{
		client.CodeInvalid:  {{}, {Name: "_replay"}, {Name: "a", Args: []byte("{")}},
		client.CodeTooLarge: {{Name: "a", Args: []byte(`"` + strings.Repeat("x", recantpb.MaxIntentArgsBytes) + `"`)}},
	} {
		for _, intent := range intents {
			_, err := c.Put(ctx, client.Write{Key: "bad", Value: []byte("1"), Intent: &intent})
			wantCode(t, err, code)
			_, err = c.Commit(ctx, client.Transaction{Writes: []client.Write{{Op: client.OpPut, Key: "bad", Value: []byte("1")}}, Intent: &intent})
			wantCode(t, err, code)
		}
	}
	_, err = c.Commit(ctx, client.Transaction{Writes: []client.Write{{Op: client.OpPut, Key: "bad", Value: []byte("1"), Intent: pay}}})
	wantCode(t, err, client.CodeInvalid)
}
