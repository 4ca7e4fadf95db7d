package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/store/packed"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// pagesInFlight of a long audit keep several nodes, the network and the caller busy at once.
	pagesInFlight = 8
	// lookEvery pages, an audit that was not told where its next pages begin asks again.
	lookEvery = 16
)

// AuditPage returns one page of changes, in history's order.
func (c *Client) AuditPage(ctx context.Context, q *recantpb.AuditRequest) (*recantpb.AuditResponse, error) {
	if err := checkLists(q); err != nil { // a copy has no empty lists
		return nil, err
	}
	if c.routes.Load().packsValues && q != nil && !q.Packed {
		q = proto.CloneOf(q)
		q.Packed = true
	}
	page, err := c.service.Audit(ctx, q)
	if err != nil {
		return nil, err
	}
	var unpacker packed.Unpacker
	for _, row := range page.Changes {
		if len(row.PackedValue) > 0 {
			if row.Value, err = unpacker.Unpack(row.PackedValue); err != nil {
				return nil, damagedValue(row.Key, row.Version, err)
			}
			row.PackedValue = nil
		}
	}
	return page, nil
}

// Audit yields every matching change up to one cut, in history's order. q.Limit is the page size.
func (c *Client) Audit(ctx context.Context, q *recantpb.AuditRequest) iter.Seq2[*recantpb.Change, error] {
	return func(yield func(*recantpb.Change, error) bool) {
		for page, err := range c.AuditPages(ctx, q) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, change := range page.Changes {
				if !yield(change, nil) {
					return
				}
			}
		}
	}
}

// pageFetch is one request for a part of an audit.
type pageFetch struct {
	cursor string
	// rows is how many there are until the next part begins. It is zero for the last part, which runs to the end.
	rows uint32
	done chan struct{} // nil until the request is sent
	page *recantpb.AuditResponse
	err  error
	// followed says that the parts after this one are known.
	followed bool
}

func (f *pageFetch) succeeded() bool {
	select {
	case <-f.done:
		return f.err == nil
	default:
		return false
	}
}

// following returns the parts that take the place of one whose page has come.
func (f *pageFetch) following() (parts []*pageFetch) {
	got := uint32(len(f.page.Changes))
	switch {
	case f.followed || f.page.Cursor == "" || f.rows > 0 && got == f.rows:
		return nil
	case f.rows > 0:
		return []*pageFetch{{cursor: f.page.Cursor, rows: f.rows - got}}
	}
	cursor := f.page.Cursor
	for _, next := range f.page.Ahead {
		parts, cursor = append(parts, &pageFetch{cursor: cursor, rows: f.page.AheadRows}), next
	}
	return append(parts, &pageFetch{cursor: cursor})
}

// AuditPages is Audit, a page at a time. From the second page on, it fetches up to eight at once.
func (c *Client) AuditPages(ctx context.Context, q *recantpb.AuditRequest) iter.Seq2[*recantpb.AuditResponse, error] {
	return func(yield func(*recantpb.AuditResponse, error) bool) {
		if err := checkLists(q); err != nil {
			yield(nil, err)
			return
		}
		var fetching sync.WaitGroup
		defer fetching.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		parts, sent, lookAt := []*pageFetch{{cursor: q.Cursor}}, 0, 1
		send := func() {
			for _, f := range parts[:min(len(parts), pagesInFlight)] {
				if f.done != nil {
					continue
				}
				req := proto.CloneOf(q)
				req.Cursor, req.Limit = f.cursor, cmp.Or(f.rows, q.Limit, iteratorPageRows)
				if req.LookAhead = f.rows == 0 && sent >= lookAt; req.LookAhead {
					lookAt = sent + lookEvery
				}
				f.done, sent = make(chan struct{}), sent+1
				fetching.Go(func() {
					defer close(f.done)
					f.page, f.err = c.AuditPage(ctx, req)
				})
			}
		}
		for len(parts) > 0 {
			send()
			f := parts[0]
			if <-f.done; f.err != nil {
				yield(nil, f.err)
				return
			}
			// The last part names the next ones. Waiting for its turn would let the others run out.
			if last := parts[len(parts)-1]; last.succeeded() && !last.followed {
				if len(last.page.Ahead) > 0 {
					lookAt = 0
				}
				parts, last.followed = append(parts, last.following()...), true
			}
			if parts = slices.Concat(f.following(), parts[1:]); sent > 1 {
				send()
			}
			if !yield(f.page, nil) {
				return
			}
		}
	}
}
