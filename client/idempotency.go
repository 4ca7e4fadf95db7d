package client

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

type idempotencyKey struct{}

// WithIdempotencyKey returns a context that makes it safe to repeat a call that changes something, such
// as [Client.Commit] or [Client.ControlRollback], for ten minutes: the same request with the same
// key takes effect once. So use a new key to pause a second time. An empty key is none.
//
// A write's or a transaction's own IdempotencyKey takes its place. In [Client.Write] and [Client.CommitEach],
// an item without one is CodeInvalid. So is any [Client.Edit], [Client.Update] or [Client.Transact].
func WithIdempotencyKey(ctx context.Context, key string) context.Context {
	return context.WithValue(ctx, idempotencyKey{}, key)
}

func contextKey(ctx context.Context) string {
	key, _ := ctx.Value(idempotencyKey{}).(string)
	return key
}

// refuseContextKey is for the calls that run a function. A repeat of one reads afresh, and so sends another request.
func refuseContextKey(ctx context.Context, call string) error {
	if contextKey(ctx) == "" {
		return nil
	}
	return recantpb.Invalidf("an idempotency key cannot make %s safe to repeat; have its function save a mark of its work, and look for that first", call)
}

var errNeedsOwnKey = recantpb.Errorf(CodeInvalid, "the context's idempotency key cannot cover a batch; give each item its own IdempotencyKey")
