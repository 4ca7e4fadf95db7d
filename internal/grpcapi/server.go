// Package grpcapi serves the service layer over gRPC, with the standard health and reflection
// services beside it. It decides nothing about a request but whether it can be decoded.
package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/service"
	"github.com/harbor-mutual/recant/internal/vtcodec"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// Fixed windows spare the pings that size them. A stream's holds 16 ms of writes at 500 MB/s.
	streamWindowBytes = 8 << 20
	connWindowBytes   = 32 << 20
	// One system call moves up to this much.
	socketBufferBytes = 256 << 10
	maxCallsPerConn   = 1024
	maxHeaderBytes    = 32 << 10
)

// Server is a gRPC server whose streams can be brought to a clean end.
type Server struct {
	*grpc.Server
	drain context.CancelFunc
}

// NewServer returns a server for s. The options, such as credentials, apply after its own.
func NewServer(s *service.Service, opts ...grpc.ServerOption) *Server {
	server := grpc.NewServer(append([]grpc.ServerOption{
		grpc.ForceServerCodecV2(vtcodec.Codec{}),
		experimental.BufferPool(vtcodec.Pool),
		grpc.MaxRecvMsgSize(recantpb.MaxMessageBytes),
		grpc.ConnectionTimeout(10 * time.Second),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConn),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.ReadBufferSize(socketBufferBytes),
		grpc.WriteBufferSize(socketBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}, opts...)...)
	draining, drain := context.WithCancel(context.Background())
	a := &api{service: s, draining: draining}
	server.RegisterService(a.describe(), nil)
	server.RegisterService(a.describeEvidence(), nil)
	server.RegisterService(a.describeBackups(), nil)
	grpc_health_v1.RegisterHealthServer(server, health{api: a, server: server})
	reflection.Register(server)
	return &Server{Server: server, drain: drain}
}

// GracefulStop takes no new requests, answers those under way, and ends each stream with the code
// "unavailable". It waits for as long as a client leaves its replies unread; Shutdown does not.
func (s *Server) GracefulStop() {
	s.drain()
	s.Server.GracefulStop()
}

// Shutdown is GracefulStop, but cuts off whatever is left when ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	defer context.AfterFunc(ctx, s.Stop)()
	s.GracefulStop()
}

type api struct {
	service *service.Service
	// draining ends when the server begins to stop.
	draining context.Context
}

// health answers as /readyz does. It has no Watch, which would hold up GracefulStop.
type health struct {
	grpc_health_v1.UnimplementedHealthServer
	api    *api
	server *grpc.Server
}

func (h health) Check(_ context.Context, req *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if _, served := h.server.GetServiceInfo()[req.Service]; req.Service != "" && !served {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	state := grpc_health_v1.HealthCheckResponse_SERVING
	if h.api.service.Ready() != nil {
		state = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return &grpc_health_v1.HealthCheckResponse{Status: state}, nil
}
