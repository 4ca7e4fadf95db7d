package client_test

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAContextsKeyIsObeyedOrRefused(t *testing.T) {
	t.Parallel()
	c, ctx := nodetest.Start(t, 1).Dial(), client.WithIdempotencyKey(t.Context(), "once")
	transaction := func(key, own string) client.Transaction {
		return client.Transaction{Writes: []client.Write{overwrite(key, "1"), overwrite(key+"/2", "1")}, IdempotencyKey: own}
	}
	for key, test := range map[string]struct {
		changes int
		call    func(key string) error
	}{
		"Put":        {1, func(key string) error { return saveError(c.Put(ctx, overwrite(key, "1"))) }},
		"Commit":     {1, func(key string) error { _, err := c.Commit(ctx, transaction(key, "")); return err }},
		"own key":    {1, func(key string) error { return c.CommitEach(ctx, []client.Transaction{transaction(key, "own")})[0].Err }},
		"CommitEach": {0, func(key string) error { return c.CommitEach(ctx, []client.Transaction{transaction(key, "")})[0].Err }},
		"Write":      {0, func(key string) error { return c.Write(ctx, []client.Write{overwrite(key, "1")})[0].Err }},
		"Update":     {0, func(key string) error { return saveError(c.Update(ctx, client.Write{Key: key}, addOne)) }},
		"Edit":       {0, func(key string) error { return c.Edit(ctx, func(e *client.Editor) error { return increment(e, key) }) }},
		"Transact": {0, func(key string) error {
			_, err := c.Transact(ctx, func(tx *client.Tx) error { return tx.Put(key, []byte("1")) })
			return err
		}},
	} {
		t.Run(key, func(t *testing.T) {
			for range 2 {
				wantCode(t, test.call(key), []client.Code{client.CodeInvalid, 0}[test.changes])
			}
			if changes := history(t, c, key); len(changes) != test.changes {
				t.Errorf("it made %v", changes)
			}
		})
	}
}

func TestAnUpdateIsNoPatch(t *testing.T) {
	c := dial(t, startFake(t).config())
	wantCode(t, saveError(c.Update(t.Context(), client.Write{Op: client.OpPatch, Key: "k"}, addOne)), client.CodeInvalid)
}

func TestAFailedWaitDoesNotDenyAnIndex(t *testing.T) {
	t.Parallel()
	nodes := nodetest.Start(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	endsAtTheWait := grpc.WithUnaryInterceptor(
		func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			if method == recantpb.Recant_GetIndex_FullMethodName {
				cancel()
				<-ctx.Done()
			}
			return invoke(ctx, method, req, reply, conn, opts...)
		})
	c := dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: nodes.Token, DialOptions: []grpc.DialOption{endsAtTheWait}})
	_, err := c.CreateIndex(ctx, "days", "claim/", "day")
	wantCode(t, err, client.CodeOutcomeUnknown)
}
