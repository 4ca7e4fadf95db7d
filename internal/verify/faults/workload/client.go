package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// This file has the calls that only the Go client offers.

// errDeclined has the code of a failed condition, since that is what it is.
var errDeclined = pb.Errorf(pb.Code_CODE_VERSION_MISMATCH, "the update's function declined")

// updateTogether has several callers update a key at once, so that their writes travel as one chain. Two more
// take turns with them from another client, and one by gRPC alone. Plain writes come in between, so that chains break.
func (c *caller) updateTogether(ctx context.Context, key string) {
	var callers sync.WaitGroup
	for range 1 + c.IntN(5) {
		other := c.newCaller(c.doors.Load().byClient)
		callers.Go(func() { other.update(ctx, key) })
	}
	direct := c.newCaller(pick(c, c.doors.Load().byNode))
	direct.grpcOnly, direct.next.hasty = true, c.chance(30)
	c.loose.Go(func() { direct.takeTurn(ctx, key) })
	for range 2 {
		rival := c.newCaller(c.doors.Load().byRival)
		callers.Go(func() { rival.update(ctx, key) })
		c.next.hasty = true
		c.write(ctx, []*pb.Write{c.overwrite(key)}, false)
	}
	callers.Wait()
}

func (c *caller) update(ctx context.Context, key string) {
	req := c.newWrite(pb.Op_OP_PUT, key, c.staffActor(), 0)
	last, runs := &history.Update{Dropped: map[string][]byte{}}, 0
	change := func(value []byte) ([]byte, error) {
		// Each run has a value of its own, so that one that was dropped and yet saved is found out.
		if runs++; runs > 1 {
			last.Dropped[string(req.Value)] = last.Given
		}
		last.Given, req.Value = bytes.Clone(value), fmt.Appendf(nil, `{"z":%q,"pad":"%d","a":""}`, req.Reason, runs)
		if c.chance(20) {
			return nil, errDeclined
		}
		return req.Value, nil
	}
	c.next.hasty = c.chance(50)
	made, call, err := send(ctx, c, "update", func(_ api, ctx context.Context, w client.Write, _ ...grpc.CallOption) (client.Version, error) {
		made, err := c.door.client.Update(ctx, w, change)
		last.Declined = errors.Is(err, errDeclined)
		return made, err
	}, client.Write{Key: key, Actor: req.Actor, Reason: req.Reason})
	w := &history.Write{Request: req, Update: last, Attempts: []history.Attempt{{Call: call, Version: uint64(made), Err: err}}}
	c.note(func(h *history.History) { h.Writes = append(h.Writes, w) })
}

// writeInOrder sends one batch of writes to one key, of which some are refused.
func (c *caller) writeInOrder(ctx context.Context, key string) {
	var writes []*history.Write
	var last *history.Write
	for range 2 + c.IntN(3) {
		last = &history.Write{Request: c.overwrite(key), Follows: last}
		last.Request.Overwrite = c.chance(80)
		writes = append(writes, last)
	}
	other := c.newCaller(c.doors.Load().byClient)
	other.next.hasty = c.chance(50)
	other.attempt(ctx, writes)
	c.note(func(h *history.History) { h.Writes = append(h.Writes, writes...) })
}

// export reads an audit through the client's iterator. That does not tell its cut, so the query is given an end.
func (c *caller) export(ctx context.Context, q *pb.AuditRequest) {
	if q.To = c.past(100 * time.Millisecond); q.To <= q.From {
		return
	}
	c.door = c.doors.Load().byClient
	a := &history.Audit{Query: q, Pages: history.Pages{AsOf: []uint64{q.To}}}
	a.Partial, a.Call, _ = send(ctx, c, "export", func(_ api, ctx context.Context, q *pb.AuditRequest, _ ...grpc.CallOption) (partial bool, _ error) {
		for change, err := range c.door.client.Audit(ctx, q) {
			if err != nil || len(a.Rows) == 2*auditorPages*int(q.Limit) {
				return true, err
			}
			a.Rows = append(a.Rows, history.ChangeRow(change))
		}
		return false, nil
	}, q)
	c.note(func(h *history.History) { h.Audits = append(h.Audits, a) })
}
