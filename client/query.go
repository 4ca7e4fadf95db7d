package client

import (
	"context"
	"encoding/json"
	"errors"
	"iter"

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
	Limit  uint32
	Cursor string
	Fields []string
}

// QueryPage returns one page of records, in the order of the field and then of their keys.
func (c *Client) QueryPage(ctx context.Context, q Query) (Snapshot, error) {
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
		Index: q.Index, Equals: encode(q.Equals), From: encode(q.From), To: encode(q.To), AsOf: uint64(q.AsOf), Limit: q.Limit, Cursor: q.Cursor, Fields: q.Fields,
	}
	if failure != nil {
		return Snapshot{}, recantpb.Invalidf("a query's value is not JSON: %v", failure)
	}
	return pageOf(c.service.Query(ctx, req))
}

// Query yields every matching record from one snapshot. An error is its last item.
func (c *Client) Query(ctx context.Context, q Query) iter.Seq2[Record, error] {
	return q.all(func(q Query) (Snapshot, error) { return c.QueryPage(ctx, q) })
}

func (q Query) all(fetch func(Query) (Snapshot, error)) iter.Seq2[Record, error] {
	return paged(q.Cursor, q.Limit, func(cursor string, limit uint32) ([]Record, string, error) {
		q := q
		q.Limit, q.Cursor = limit, cursor
		page, err := fetch(q)
		return page.Records, page.Cursor, err
	})
}

// QueryPage is [Client.QueryPage]. It declares the page, and so also the records that a bad change has kept out of it.
// With an AsOf it is like [Editor.GetAsOf].
func (e *Editor) QueryPage(q Query) (Snapshot, error) {
	if err := e.proveOffer(); err != nil {
		return Snapshot{}, err
	}
	page, err := e.client.QueryPage(e.ctx, q)
	if err != nil {
		return Snapshot{}, err
	}
	if q.AsOf == 0 && q.Cursor == "" {
		e.read.moments[page.AsOf] = true
	}
	e.read.addScan(*page.Range, page.Records...)
	return page, nil
}

// Query is [Client.Query]. It counts as one read, of all the pages that it has fetched.
func (e *Editor) Query(q Query) iter.Seq2[Record, error] { return q.all(e.QueryPage) }

// Query is to [Editor.Query] what [Tx.Scan] is to [Editor.Scan]. It must begin before any save under the index's prefix.
func (tx *Tx) Query(q Query) iter.Seq2[Record, error] {
	return tx.withSaves(q.all(func(next Query) (Snapshot, error) {
		page, err := tx.reader.QueryPage(next)
		if err == nil && next.Cursor == q.Cursor {
			err = tx.checkUnsaved(page.Range.scan())
		}
		return page, err
	}))
}

// CreateIndex indexes a field of the records under a prefix, and waits until that is ready. It needs the role operator.
func (c *Client) CreateIndex(ctx context.Context, name, prefix, field string) (*recantpb.Index, error) {
	if _, err := c.service.CreateIndex(ctx, &recantpb.CreateIndexRequest{Name: name, Prefix: prefix, Field: field}); err != nil {
		return nil, err
	}
	return c.WaitIndex(ctx, name)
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
