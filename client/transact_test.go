package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestTransactions(t *testing.T) {
	nodes, ctx := nodetest.Start(t, 1), t.Context()
	c := dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: nodes.Token})
	wantCode(t, c.Partition(ctx, "p/"), 0)
	set := func(key, value string) {
		mustPut(t, c, key, value)
	}

	t.Run("a run sees its own saves, which become one change each", func(t *testing.T) {
		set("p/{1}/a", `{"n":1}`)
		set("rates", `5`)
		done, err := c.Transact(ctx, func(tx *client.Tx) error {
			_, peekErr := tx.Peek("rates")
			err := cmp.Or(peekErr, tx.Patch("p/{1}/a", []byte(`{"x":1}`)), tx.Patch("p/{1}/a", []byte(`{"y":2}`)), tx.Put("p/{1}/draft", []byte("1")), tx.Delete("p/{1}/draft"))
			a, getErr := tx.Get("p/{1}/a")
			return cmp.Or(err, getErr, tx.Put("p/{1}/copy", a.Value))
		})
		wantCode(t, err, 0)
		changes := collect(t, c.Audit(ctx, &recantpb.AuditRequest{Txn: done.Txn}))
		if len(changes) != 2 || string(changes[1].Value) != `{"n":1,"x":1,"y":2}` || len(changes[0].Reads) != 3 || len(changes[1].Reads) != 2 { // the first has the draft's absence
			t.Errorf("it made %v", changes)
		}
	})

	t.Run("it runs again if what it only read has changed, even if it failed", func(t *testing.T) {
		for n, firstResult := range []error{nil, errors.New("too little money")} {
			runs, key := 0, fmt.Sprint("p/{2}/", n)
			_, err := c.Transact(ctx, func(tx *client.Tx) error {
				_, err := tx.GetMany([]string{"p/{2}/limit", key})
				if runs++; runs == 1 {
					set("p/{2}/limit", "1")
					err = firstResult
				}
				return cmp.Or(tx.Put(key, fmt.Append(nil, runs)), err)
			})
			if changes := history(t, c, key); err != nil || len(changes) != 1 || string(changes[0].Value) != "2" {
				t.Errorf("it made %v, %v", changes, err)
			}
		}
	})

	t.Run("a scan shows what the run has saved since it began", func(t *testing.T) {
		for _, name := range []string{"a", "b", "c"} {
			set("p/{4}/"+name, "1")
		}
		var shown []string
		_, err := c.Transact(ctx, func(tx *client.Tx) error {
			for record, err := range tx.Scan(client.ScanQuery{Prefix: "p/{4}/"}) {
				if shown = append(shown, string(record.Value)); record.Key == "p/{4}/a" {
					err = cmp.Or(tx.Patch("p/{4}/b", []byte("2")), tx.Delete("p/{4}/c"))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil || fmt.Sprint(shown) != "[1 2]" {
			t.Errorf("it showed %v, %v", shown, err)
		}
	})

	t.Run("creating and deleting a record needs it to be absent", func(t *testing.T) {
		set("p/{5}/a", "1")
		_, err := c.Transact(ctx, func(tx *client.Tx) error { return cmp.Or(tx.Put("p/{5}/a", []byte("2")), tx.Delete("p/{5}/a")) })
		wantCode(t, err, client.CodeExists)
	})

	t.Run("each of many stands alone", func(t *testing.T) {
		set("p/{m7}/b", "1")
		all := make([]client.Transaction, 300)
		for i := range all {
			for _, name := range []string{"a", "b"} {
				all[i].Writes = append(all[i].Writes, client.Write{Op: client.OpPut, Key: fmt.Sprintf("p/{m%d}/%s", i, name), Value: []byte("2")})
			}
		}
		all[9].Writes[1].Key, all[11].Writes[1].Key = "_elsewhere", "p/{m}/elsewhere"
		for i, result := range c.CommitEach(ctx, all) {
			wantCode(t, result.Err, map[int]client.Code{7: client.CodeExists, 9: client.CodeInvalid}[i])
		}
		if changes := collect(t, c.Audit(ctx, &recantpb.AuditRequest{Prefix: "p/{m", Limit: 7})); len(changes) != 1+2*298 {
			t.Errorf("there are %d changes", len(changes))
		}
	})

	t.Run("a repeat with a single-use key gets the first result", func(t *testing.T) {
		version := uint64(0)
		for n, overwrite := range []bool{false, false, true} {
			req := &recantpb.TransactRequest{
				IdempotencyKey: []byte(recantpb.SingleUsePrefix + strings.Repeat(fmt.Sprint(n), recantpb.SingleUseKeyBytes))[:recantpb.SingleUseKeyBytes],
				Writes: []*recantpb.Write{
					{Op: client.OpPut, Key: "p/{3}/b", Value: []byte("1"), Overwrite: overwrite},
					{Op: client.OpPut, Key: "p/{3}/a", Value: []byte("1"), Overwrite: true},
				},
			}
			if !overwrite {
				req.Writes[0].IfVersion = version
			}
			first, err := c.Service().Transact(ctx, req)
			wantCode(t, err, 0)
			if again, err := c.Service().Transact(ctx, req); !proto.Equal(again, first) {
				t.Errorf("after %v, the repeat got %v, %v", first, again, err)
			}
			version = first.Results[0].Version
		}
	})
}
