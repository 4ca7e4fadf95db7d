package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/base/grpcserve"
)

const watchEvery = 250 * time.Millisecond

// health answers as /readyz does.
type health struct {
	grpc_health_v1.UnimplementedHealthServer
	api    *api
	server *grpcserve.Server
}

func (h health) state(service string) grpc_health_v1.HealthCheckResponse_ServingStatus {
	switch _, served := h.server.GetServiceInfo()[service]; {
	case service != "" && !served:
		return grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN
	case h.api.draining.Err() != nil || h.api.service.Ready() != nil:
		return grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return grpc_health_v1.HealthCheckResponse_SERVING
}

func (h health) Check(_ context.Context, req *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	state := h.state(req.Service)
	if state == grpc_health_v1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return &grpc_health_v1.HealthCheckResponse{Status: state}, nil
}

// Watch sends each change. It ends when the server begins to stop, which it would otherwise hold up.
func (h health) Watch(req *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	for last := grpc_health_v1.HealthCheckResponse_UNKNOWN; ; {
		if state := h.state(req.Service); state != last {
			if err := stream.Send(&grpc_health_v1.HealthCheckResponse{Status: state}); err != nil {
				return err
			}
			last = state
		}
		select {
		case <-time.After(watchEvery):
		case <-stream.Context().Done():
			return stream.Context().Err()
		case <-h.api.draining.Done():
			return errDraining
		}
	}
}
