package workload

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// longTurn is long enough for a leader to be replaced while a turn is held.
const longTurn = 700 * time.Millisecond

// takeTurn updates a key by gRPC alone, as the Go client would. But it stays at one node, which may be
// cut off, and may dawdle until its turn has passed to others or its leader is gone.
func (c *caller) takeTurn(ctx context.Context, key string) {
	req, update := c.newWrite(pb.Op_OP_PUT, key, c.staffActor(), 16), new(history.Update)
	edit := func(a api, ctx context.Context, keys []string, _ ...grpc.CallOption) (uint64, error) {
		offer, err := getFirst(ctx, a, &pb.GetRequest{Keys: keys, ForUpdate: true})
		if err != nil {
			return 0, err
		}
		update.Given = offer.Value
		c.rest(ctx, pick(c, []time.Duration{0, 0, 20 * time.Millisecond, longTurn}))
		if c.chance(40) {
			_, err := getFirst(ctx, a, &pb.GetRequest{Keys: keys[:1], DeclinedTurn: offer.Turn})
			if update.Declined = err == nil; update.Declined {
				err = errDeclined
			}
			return 0, err
		}
		req.IfVersion, req.Turn = offer.Version, offer.Turn
		resp, err := a.Write(ctx, &pb.WriteRequest{Writes: []*pb.Write{req}})
		if err != nil {
			return 0, err
		} else if resp.Results[0].Error != nil {
			return 0, resp.Results[0].Error
		}
		return resp.Results[0].Version, nil
	}
	keys := []string{key}
	if other := c.sharedKey(); other != key && c.chance(25) {
		keys = append(keys, other) // its turn is left to run out
	}
	made, call, err := send(ctx, c, "turn", edit, keys)
	w := &history.Write{Request: req, Update: update, Attempts: []history.Attempt{{Call: call, Version: made, Err: err}}}
	c.note(func(h *history.History) { h.Writes = append(h.Writes, w) })
}

func getFirst(ctx context.Context, a api, req *pb.GetRequest) (*pb.Record, error) {
	resp, err := a.Get(ctx, req)
	if err != nil {
		return nil, err
	} else if resp.Records[0].Error != nil {
		return nil, resp.Records[0].Error
	}
	return resp.Records[0], nil
}
