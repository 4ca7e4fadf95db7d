package grpcapi

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/grpcserve"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// describe binds the service's calls. The generated handlers are not used, because they decode a
// request before anything can ask who sent it or how much memory it would take.
func (a *api) describe() *grpc.ServiceDesc {
	s := a.service
	return &grpc.ServiceDesc{
		ServiceName: recantpb.Recant_ServiceDesc.ServiceName,
		Metadata:    recantpb.Recant_ServiceDesc.Metadata,
		Streams:     []grpc.StreamDesc{{StreamName: "Stream", Handler: a.serveStream, ServerStreams: true, ClientStreams: true}},
		Methods: []grpc.MethodDesc{
			unary(a, "Get", s.Get),
			unary(a, "Write", s.Write),
			unary(a, "Transact", s.Transact),
			unary(a, "Read", s.Read),
			unary(a, "Scan", s.Scan),
			unary(a, "Query", s.Query),
			unary(a, "CreateIndex", s.CreateIndex),
			unary(a, "GetIndex", s.GetIndex),
			unary(a, "ListIndexes", s.ListIndexes),
			unary(a, "DeleteIndex", s.DeleteIndex),
			unary(a, "Audit", s.Audit),
			unary(a, "Feed", s.Feed),
			unary(a, "Summarize", s.Summarize),
			unary(a, "CreateRollback", meant(s, s.CreateRollback)),
			unary(a, "ControlRollback", s.ControlRollback),
			unary(a, "GetRollback", s.GetRollback),
			unary(a, "ListRollbacks", s.ListRollbacks),
			unary(a, "ListRollbackKeys", s.ListRollbackKeys),
			unary(a, "ListConflicts", s.ListConflicts),
			unary(a, "GetConflict", s.GetConflict),
			unary(a, "GroupConflicts", s.GroupConflicts),
			unary(a, "GetConflictPath", s.GetConflictPath),
			unary(a, "PreviewRollback", s.PreviewRollback),
			unary(a, "Resolve", s.Resolve),
			unary(a, "CreateResolution", meant(s, s.CreateResolution)),
			unary(a, "GetResolution", s.GetResolution),
			unary(a, "CancelResolution", s.CancelResolution),
			unary(a, "ListResolutions", s.ListResolutions),
			unary(a, "ListSkips", s.ListSkips),
			unary(a, "GetSecondOperator", s.GetSecondOperator),
			unary(a, "SetSecondOperator", s.SetSecondOperator),
			unary(a, "SetGuard", s.SetGuard),
			unary(a, "ListGuards", s.ListGuards),
			unary(a, "DeleteGuard", s.DeleteGuard),
			unary(a, "Replay", s.Replay),
			unary(a, "TryGuard", s.TryGuard),
			unary(a, "SetSuspension", s.SetSuspension),
			unary(a, "ListSuspensions", s.ListSuspensions),
			unary(a, "IssueToken", meant(s, s.IssueToken)),
			unary(a, "Revoke", s.Revoke),
			unary(a, "RotateKeys", s.RotateKeys),
			unary(a, "RetireKeys", s.RetireKeys),
			unary(a, "SetProvider", meant(s, s.SetProvider)),
			unary(a, "Routes", s.Routes),
			unary(a, "Status", s.Status),
			unary(a, "PlanRecovery", s.PlanRecovery),
			unary(a, "Recover", s.Recover),
			unary(a, "Vouch", s.Vouch),
			unary(a, "CreateJoinToken", s.CreateJoinToken),
			unary(a, "ChangeNode", s.ChangeNode),
			unary(a, "GetNode", s.GetNode),
			unary(a, "Configure", s.Configure),
			unary(a, "DeclarePartition", s.DeclarePartition),
			unary(a, "ListPartitions", s.ListPartitions),
			unary(a, "Finalize", s.Finalize),
		},
	}
}

// unary binds one call. Interceptors are not run.
func unary[Req any, PReq interface {
	*Req
	message
}, Resp any](a *api, name string, call func(context.Context, service.Caller, PReq) (*Resp, error)) grpc.MethodDesc {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		wire := ctx.(*grpcserve.Call)
		id := addRequestID(wire)
		var after hlc.Timestamp
		defer func() { a.addReplyHeader(wire, after) }()
		caller, err := a.service.Authenticate(wire.Metadata)
		if err != nil {
			return nil, a.service.Refuse(err)
		}
		req := PReq(new(Req))
		in := incoming{message: req, ticket: a.service.Ticket(caller, connOf(wire))}
		defer in.ticket.Release()
		if err := in.ticket.Hold(0); err != nil {
			return nil, a.service.Refuse(err)
		}
		if err := decode(&in); err != nil {
			return nil, err
		}
		if err := cmp.Or(in.err, in.ticket.HoldCall(in.size, req)); err != nil {
			return nil, a.service.Refuse(err)
		}
		caller.Ticket = &in.ticket
		resp, err := call(trail.Begin(ctx, id, 0), caller, req)
		if err == nil {
			after, err = a.service.AfterReply(caller, resp), in.ticket.HoldReply(resp)
		}
		return resp, err
	}
	return grpc.MethodDesc{MethodName: name, Handler: handler}
}

// meant guards a call in which no list stands for everything, as protobuf cannot tell that from an empty list.
func meant[Req, Resp any](s *service.Service, call func(context.Context, service.Caller, Req) (*Resp, error)) func(context.Context, service.Caller, Req) (*Resp, error) {
	return func(ctx context.Context, c service.Caller, req Req) (*Resp, error) {
		header := ctx.(*trail.Trail).Context.(*grpcserve.Call).Metadata
		if err := cmp.Or(s.CheckAllKeysMeant(req, header(recantpb.AllKeysHeader)), s.CheckOpenListsMeant(req, header(recantpb.AnyHeader))); err != nil {
			return nil, s.Refuse(err)
		}
		return call(ctx, c, req)
	}
}

// connOf returns nil if the call did not come through a gate.
func connOf(call *grpcserve.Call) *admit.Conn {
	conn, _ := call.Conn().(*admit.Conn)
	return conn
}

var afterHeader, requestIDHeader = strings.ToLower(service.HeaderAfter), strings.ToLower(service.HeaderRequestID)

func addRequestID(call *grpcserve.Call) string {
	id := trail.NewID(call.Metadata(service.HeaderTraceparent))
	call.AddHeader(requestIDHeader, id)
	return id
}

// addReplyHeader sends a causal token or, given none, the node's.
func (a *api) addReplyHeader(call *grpcserve.Call, after hlc.Timestamp) {
	if after == 0 {
		after = a.service.After()
	}
	call.AddHeader(afterHeader, after.String())
}
