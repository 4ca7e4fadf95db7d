package client

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// Gap is a span of some shards' history from which a recovery may have lost acknowledged changes.
type Gap = recantpb.Gap

type onGapKey struct{}

// OnGap returns a context whose calls pass note each gap in each of their replies, from any goroutine. Through it those
// who use an iterator of rows, such as [Client.Audit] or [Client.Scan], learn that some may be missing.
func OnGap(ctx context.Context, note func(*Gap)) context.Context {
	return context.WithValue(ctx, onGapKey{}, note)
}

func noteGaps(ctx context.Context, reply any) {
	if overlapping, ok := reply.(interface{ GetGaps() []*Gap }); ok {
		for _, gap := range overlapping.GetGaps() {
			if note, ok := ctx.Value(onGapKey{}).(func(*Gap)); ok {
				note(gap)
			}
		}
	}
}
