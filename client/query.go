package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/recantpb"
)

// Query selects records by the value of an indexed field.
type Query struct {
	Index string
	// Give Equals, or either or both of From (inclusive) and To (exclusive). Each is encoded by [json.Marshal],
	// so a [json.Number] keeps its digits, and json.RawMessage("null") looks for null.
	Equals, From, To any
	// The rest are as in a [ScanQuery].
	AsOf   Version
	Permit string
	Limit  uint32
	Cursor string
	Fields []string
}

// QueryPage returns one page of records, in the order of the field and then of their keys.
func (c *Client) QueryPage(ctx context.Context, q Query) (Snapshot, error) {
	req, err := q.request()
	if err != nil {
		return Snapshot{}, err
	}
	return pageOf(c.service.Query(ctx, req))
}

func (q Query) request() (*recantpb.QueryRequest, error) {
	var failure error
	encode := func(value any) []byte {
		if value == nil {
			return nil
		}
		text, err := json.Marshal(value)
		failure = errors.Join(failure, err)
		return text
	}
	req := &recantpb.QueryRequest{
		Index: q.Index, Equals: encode(q.Equals), From: fieldrange.Bound(encode(q.From)), To: fieldrange.Bound(encode(q.To)),
		AsOf: uint64(q.AsOf), Permit: q.Permit, Limit: q.Limit, Cursor: q.Cursor, Fields: q.Fields,
	}
	if failure != nil {
		return nil, recantpb.Invalidf("a query's value is not JSON: %v", failure)
	}
	return req, nil
}

// Query yields every matching record from one snapshot. An error is its last item.
func (c *Client) Query(ctx context.Context, q Query) iter.Seq2[Record, error] {
	return paged(q.Cursor, q.Limit, func(cursor string, limit uint32) ([]Record, string, error) {
		q := q
		q.Limit, q.Cursor = limit, cursor
		page, err := c.QueryPage(ctx, q)
		return page.Records, page.Cursor, err
	})
}

// CreateIndex indexes a field of the records under a prefix, and waits until that is ready. It needs the role operator.
func (c *Client) CreateIndex(ctx context.Context, name, prefix, field string) (*recantpb.Index, error) {
	if _, err := c.service.CreateIndex(ctx, &recantpb.CreateIndexRequest{Name: name, Prefix: prefix, Field: field}); err != nil {
		return nil, err
	}
	index, err := c.WaitIndex(ctx, name)
	if err != nil { // its own code would say that nothing was applied
		err = fmt.Errorf("%w: %w", recantpb.Errorf(CodeOutcomeUnknown, "the index %s was created, but the wait for it failed", name), err)
	}
	return index, err
}

// WaitIndex returns an index once it is ready.
func (c *Client) WaitIndex(ctx context.Context, name string) (*recantpb.Index, error) {
	return await(ctx, c, "the index "+name, nil, func() (*recantpb.Index, bool, error) {
		index, err := c.service.GetIndex(ctx, &recantpb.GetIndexRequest{Name: name})
		return index, index.GetState() != recantpb.IndexState_INDEX_STATE_READY, err
	})
}

// Indexes returns all the indexes, with their states.
func (c *Client) Indexes(ctx context.Context) ([]*recantpb.Index, error) {
	list, err := c.service.ListIndexes(ctx, &recantpb.ListIndexesRequest{})
	return list.GetIndexes(), err
}

// DeleteIndex deletes an index. It needs the role operator.
func (c *Client) DeleteIndex(ctx context.Context, name string) error {
	_, err := c.service.DeleteIndex(ctx, &recantpb.DeleteIndexRequest{Name: name})
	return err
}
