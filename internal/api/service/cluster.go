package service

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Cluster reports on the nodes and acts on them.
type Cluster interface {
	Status(ctx context.Context) (*recantpb.StatusResponse, error)
	// Vouch acts on the order's node alone, and once for its request. With All it leaves contradicted replicas as they are.
	Vouch(ctx context.Context, order *wire.VouchOrder) (*recantpb.VouchResponse, error)
	// Ready returns nil if this node should be sent traffic.
	Ready() error
}

// Routes returns where each shard's replicas are.
func (s *Service) Routes(ctx context.Context, c Caller, req *recantpb.RoutesRequest) (*recantpb.RoutesResponse, error) {
	return serve(ctx, s, c, rule{name: "routes", unordered: true, cutOff: anyone}, func() (*recantpb.RoutesResponse, error) {
		if req.GetProbe() {
			return &recantpb.RoutesResponse{}, nil
		}
		return s.deps.Router.Routes(), nil
	})
}

// Status describes the nodes and the shards.
func (s *Service) Status(ctx context.Context, c Caller, _ *recantpb.StatusRequest) (*recantpb.StatusResponse, error) {
	return serve(ctx, s, c, rule{name: "status", unordered: true, cutOff: anOperator}, func() (*recantpb.StatusResponse, error) {
		return s.deps.Cluster.Status(ctx)
	})
}

const (
	// How long an operation tries to be recorded before it acts, and after.
	recordBeforeFor = 2 * time.Second
	recordAfterFor  = 20 * time.Second
	recordRetryGap  = 200 * time.Millisecond
)

// recorded writes w and then acts. But the shard that would hold the record may be waiting for this
// very act. Then it acts first, and reports success only once that is recorded.
func recorded[Resp any](ctx context.Context, s *Service, c Caller, w *recantpb.Write, what string, act func() (*Resp, error)) (*Resp, error) {
	unrecorded := s.recordWithin(ctx, c, w, recordBeforeFor)
	if unrecorded != nil && !isTransient(unrecorded) {
		return nil, unrecorded
	} else if unrecorded != nil {
		s.owe(c, w)
	}
	resp, err := act()
	if err != nil || unrecorded == nil {
		return resp, err
	}
	if err := s.recordWithin(ctx, c, w, recordAfterFor); err != nil {
		return nil, errUnrecorded(what, err)
	}
	return resp, nil
}

func errUnrecorded(what string, cause error) error {
	return recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "%s took effect, but is not yet in history; this node records it once it can, and it is safe to send again (%v)", what, cause)
}

func (s *Service) checkNode(name string) error {
	if !slices.ContainsFunc(s.deps.Router.Routes().Nodes, func(n *recantpb.NodeAddress) bool { return n.Name == name }) {
		return recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no node named %.100q", name)
	}
	return nil
}

// recordWithin repeats w until it is applied or refused, or the time is up.
func (s *Service) recordWithin(ctx context.Context, c Caller, w *recantpb.Write, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := s.record(ctx, c, w)
		if !isTransient(err) {
			s.settle(w)
			return err
		}
		if !wait.Sleep(ctx, recordRetryGap) {
			return err
		}
	}
}

func isTransient(err error) bool {
	code := recantpb.CodeOf(err)
	return code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN || code == recantpb.Code_CODE_OVERLOADED
}
