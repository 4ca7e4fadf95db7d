package budget

import "context"

// sharedTurn is a turn in which several batches run, one after another.
type sharedTurn struct{ ended bool }

type sharedTurnKey struct{}

// Together is Bulk for several small batches. Until work returns, a Bulk with the context that it is given runs at once, in
// this turn. So work must not pass that context to another goroutine before then.
func (b *Budget) Together(ctx context.Context, work func(ctx context.Context)) error {
	return b.Bulk(ctx, func() error {
		turn := new(sharedTurn)
		work(context.WithValue(ctx, sharedTurnKey{}, turn))
		turn.ended = true
		return nil
	})
}

func hasTurn(ctx context.Context) bool {
	turn, _ := ctx.Value(sharedTurnKey{}).(*sharedTurn)
	return turn != nil && !turn.ended
}
