package workload

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// setGuard needs a door that takes gRPC.
func setGuard(a api, ctx context.Context, req *pb.SetGuardRequest, opts ...grpc.CallOption) (*pb.Guard, error) { //nolint:revive // it has a method's order
	return a.(pb.RecantClient).SetGuard(ctx, req, opts...)
}

// actAsWarden has its guard allow just one new run, and then writes in that run and in the one that it allowed before.
// It leaves attempts behind at nodes that may be stalled.
func (c *caller) actAsWarden(ctx context.Context) {
	area, actor := fmt.Sprint("guarded", c.id), c.actor("guarded", c.id)
	former, r := c.allowedRun, &history.Ruling{Run: fmt.Sprintf("%s-g%d", c.name, c.writes.Add(1))}
	req := &pb.SetGuardRequest{Guard: &pb.Guard{Name: actor, Prefix: new(c.h.Prefix + area + "/"), Rule: fmt.Sprintf("run == %q && has(after.z)", r.Run)}}
	if c.chance(50) {
		early := c.newCaller(pick(c, c.doors.Load().byNode))
		early.grpcOnly, early.next.idempotencyKey = true, r.Run
		c.loose.Go(func() { _, _, _ = send(ctx, early, "guard", setGuard, req) }) // a failure is in the history
	}
	c.grpcOnly = true
	c.move()
	c.next = options{idempotencyKey: r.Run, hasty: true}
	if _, _, err := insist(ctx, c, "guard", setGuard, req); err != nil {
		return
	}
	c.grpcOnly, c.allowedRun = false, r.Run
	defer c.note(func(h *history.History) { h.Rulings, r.Ended = append(h.Rulings, r), c.now() })
	for _, run := range []string{former, r.Run, pick(c, []string{former, r.Run})} {
		w := &history.Write{Request: c.newWrite(pb.Op_OP_PUT, c.key(area, c.IntN(totalKeys)), actor, 0)}
		w.Request.Overwrite, w.Request.Run = true, run
		c.move()
		c.next.hasty = true
		c.writeAll(ctx, []*history.Write{w}, c.chance(50))
		if r.Trials = append(r.Trials, w); !c.rest(ctx, retryPause) {
			return
		}
	}
}
