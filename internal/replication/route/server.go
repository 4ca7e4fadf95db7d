package route

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// sendPatience ends the count of a reply whose connection has failed. gRPC drops those without a word.
const sendPatience = 5 * time.Second

// reply answers another node. Its memory counts until it has been sent, which over a slow link is
// long after its call has returned.
type reply struct {
	wire.Bundle
	// repeatable says that the call changed nothing.
	repeatable bool
	meter      *admit.Meter
	giveUp     *time.Timer
}

// Sent is called by the codec.
func (r *reply) Sent() {
	if r.giveUp != nil {
		r.giveUp.Stop()
		r.meter.Release()
	}
}

// describe binds wire.RoutingServer's calls. The generated handler could return only a bare Bundle.
func (rt *Router) describe() *grpc.ServiceDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		return rt.answer(ctx, decode)
	}
	return &grpc.ServiceDesc{
		ServiceName: wire.Routing_ServiceDesc.ServiceName,
		Methods:     []grpc.MethodDesc{{MethodName: "Call", Handler: handler}},
		Streams:     []grpc.StreamDesc{{StreamName: "Brief", Handler: rt.serveBrief, ServerStreams: true, ClientStreams: true}},
	}
}

func (rt *Router) answer(ctx context.Context, decode func(any) error) (*reply, error) {
	call := new(wire.Bundle)
	if err := decode(call); err != nil {
		return nil, err
	}
	serve := rt.methods[call.Method]
	if serve == nil {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node has no method %q", call.Method)
	}
	reply := rt.run(ctx, serve, call)
	if err := ctx.Err(); err != nil {
		reply.meter.Release()
		return nil, err
	}
	if reply.meter.Holds() {
		reply.giveUp = time.AfterFunc(sendPatience, reply.meter.Release)
	}
	return reply, nil
}

// run serves a call, and exchanges clocks and formats with its caller.
func (rt *Router) run(ctx context.Context, serve func(context.Context, *wire.Bundle) *reply, call *wire.Bundle) *reply {
	rt.hear(call)
	reply := serve(ctx, call)
	rt.tell(&reply.Bundle)
	reply.LayoutVersion = rt.Layout().Version
	return reply
}
