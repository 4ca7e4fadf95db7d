package client

import (
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

// Get reads a key's newest version. If the key is absent it fails with CodeNotFound, and the
// record has the deletion's version, if there was one.
func (c *Client) Get(ctx context.Context, key string) (Record, error) {
	record, err := c.getOne(ctx, purpose{}, key)
	if err != nil {
		return Record{}, err
	}
	return present(recordOf(record))
}

func (c *Client) getOne(ctx context.Context, why purpose, key string) (*recantpb.Record, error) {
	var records [1]*recantpb.Record
	err := c.get(ctx, interactive, why, []string{key}, records[:])
	return records[0], err
}

// GetAsOf is Get for a moment in the past.
func (c *Client) GetAsOf(ctx context.Context, key string, asOf Version) (Record, error) {
	reply, err := c.service.Get(ctx, &recantpb.GetRequest{Keys: []string{key}, AsOf: uint64(asOf)})
	switch {
	case err != nil:
		return Record{}, err
	case len(reply.Records) != 1:
		return Record{}, recantpb.Errorf(CodeUnavailable, "the reply has %d records for one key", len(reply.Records))
	case reply.Records[0].Error != nil:
		return Record{}, reply.Records[0].Error
	}
	return present(recordOf(reply.Records[0]))
}

func present(record Record) (Record, error) {
	if record.Value == nil {
		return record, recantpb.Errorf(CodeNotFound, "there is no record %q", record.Key)
	}
	return record, nil
}

// GetMany reads any number of keys, each as Get would, and returns their records in order. An
// absent key has a nil Value. The records are not one snapshot; [Client.Read] gives that.
func (c *Client) GetMany(ctx context.Context, keys []string) ([]Record, error) {
	records := make([]*recantpb.Record, len(keys))
	for start := 0; start < len(keys); start += recantpb.MaxBatchItems {
		end := min(start+recantpb.MaxBatchItems, len(keys))
		if err := c.get(ctx, laneFor(len(keys)), purpose{}, keys[start:end], records[start:end]); err != nil {
			return nil, err
		}
	}
	return recordsOf(records), nil
}

func (c *Client) get(ctx context.Context, which lane, why purpose, keys []string, records []*recantpb.Record) error {
	todo := make([]int, len(keys))
	for i, key := range keys {
		if err := checkKeySize(key); err != nil {
			return err
		}
		todo[i] = i
	}
	retry := c.newRetrier()
	for {
		split := c.newSplitter(len(todo))
		for _, i := range todo {
			p := split.add(i, keys[i])
			p.purpose = why
			p.keys = append(slices.Grow(p.keys, cap(p.index)-len(p.keys)), keys[i])
		}
		todo = todo[:0]
		var failure *Error
		exchange(ctx, which, split.parts, func(a answer) {
			for j, i := range a.part.index {
				e := a.err
				if e == nil {
					e = a.records[j].Error
				}
				if e == nil {
					records[i] = a.records[j]
					continue
				}
				todo = append(todo, i)
				if e.Code == CodeTooLarge && a.err == nil { // the reply was full
					if a.records[0].Error == nil {
						continue // This call made progress, so it asks for the rest at once.
					}
					e = recantpb.Errorf(CodeOverloaded, "%s", e.Message)
				}
				c.blame(ctx, keys[i], a.part.node, e)
				retry.note(e)
				if failure == nil || transient(failure) {
					failure = e
				}
			}
		})
		if len(todo) == 0 {
			return nil
		}
		if failure != nil && (!transient(failure) || !retry.wait(ctx)) {
			return readError(ctx, failure)
		}
	}
}

// checkKeySize keeps a huge key from failing a request that other callers share.
func checkKeySize(key string) *Error {
	if len(key) > recantpb.MaxKeyBytes {
		return recantpb.Errorf(CodeTooLarge, "the key has %d bytes; the most is %d", len(key), recantpb.MaxKeyBytes)
	}
	return nil
}

// Snapshot is some records as they stood at one moment.
type Snapshot struct {
	AsOf    Version
	Records []Record
	// Cursor continues a scan. It is empty on the last page.
	Cursor string
}

// Read reads the keys from one snapshot: at asOf, or now if that is zero.
func (c *Client) Read(ctx context.Context, keys []string, asOf Version) (Snapshot, error) {
	reply, err := c.service.Read(ctx, &recantpb.ReadRequest{Keys: keys, AsOf: uint64(asOf)})
	if err != nil {
		return Snapshot{}, err
	}
	return Snapshot{AsOf: Version(reply.AsOf), Records: recordsOf(reply.Records)}, nil
}

// ScanQuery selects records by the start of their keys.
type ScanQuery struct {
	Prefix string
	// AsOf is zero for now.
	AsOf Version
	// Limit is the size of a page. Zero leaves it to the node.
	Limit  uint32
	Cursor string
}

// ScanPage returns one page of records, in key order.
func (c *Client) ScanPage(ctx context.Context, q ScanQuery) (Snapshot, error) {
	reply, err := c.service.Scan(ctx, &recantpb.ScanRequest{Prefix: q.Prefix, AsOf: uint64(q.AsOf), Limit: q.Limit, Cursor: q.Cursor})
	if err != nil {
		return Snapshot{}, err
	}
	return Snapshot{AsOf: Version(reply.AsOf), Records: recordsOf(reply.Records), Cursor: reply.Cursor}, nil
}

// Scan yields every matching record from one snapshot, in key order. An error is its last item.
func (c *Client) Scan(ctx context.Context, q ScanQuery) iter.Seq2[Record, error] {
	return paged(q.Cursor, q.Limit, func(cursor string, limit uint32) ([]Record, string, error) {
		page, err := c.ScanPage(ctx, ScanQuery{Prefix: q.Prefix, AsOf: q.AsOf, Limit: limit, Cursor: cursor})
		return page.Records, page.Cursor, err
	})
}
