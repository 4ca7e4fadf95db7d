package client

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// FeedPage returns the changes after q's cursor, in history's order, and always the cursor to go on
// from. Following the cursors gives each matching change exactly once, but what is left of a
// gap that the feed had passed comes again, after the page that first names the gap or in it. With FromNow, the
// start is fixed by the time that the first call returns, which in an outage may be long after it was made.
func (c *Client) FeedPage(ctx context.Context, q *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	return c.service.Feed(ctx, q)
}

// Summarize counts an audit's changes by actor, run, hour and field.
func (c *Client) Summarize(ctx context.Context, q *recantpb.SummarizeRequest) (*recantpb.Summary, error) {
	return c.service.Summarize(ctx, q)
}
