// Package grpcapi serves the service layer over gRPC, with the standard health and reflection
// services beside it. It decides nothing about a request but whether it can be decoded.
package grpcapi

import (
	"context"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/grpcserve"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	"github.com/harbor-mutual/recant/recantpb"
)

// Server is a gRPC server whose streams can be brought to a clean end.
type Server struct {
	*grpcserve.Server
	drain context.CancelFunc
}

// NewServer returns a server for s. With nil credentials, its connections are plain.
func NewServer(s *service.Service, security credentials.TransportCredentials) *Server {
	server := grpcserve.New(grpcserve.Config{Codec: vtcodec.Codec{}, MaxMessageBytes: recantpb.MaxMessageBytes, Credentials: security})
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
