package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// Cluster reports on the nodes and acts on them.
type Cluster interface {
	Status(ctx context.Context) (*recantpb.StatusResponse, error)
	// Ready returns nil if this node should be sent traffic.
	Ready() error
}

// Routes returns where each shard's replicas are.
func (s *Service) Routes(ctx context.Context, c Caller, req *recantpb.RoutesRequest) (*recantpb.RoutesResponse, error) {
	return serve(ctx, s, c, rule{name: "routes", unordered: true, cutOff: anyone, recovers: true, leadsAway: true}, func() (*recantpb.RoutesResponse, error) {
		if req.GetProbe() {
			return &recantpb.RoutesResponse{}, nil
		}
		routes := s.deps.Router.Routes()
		routes.Partitions = c.partitionsInReach(routes.Partitions)
		routes.CallerPrefixes, routes.KeepsDeleted = c.claims.Prefixes, s.deps.Router.Layout().Has(format.KeptDeletions)
		if s.deps.Router.Layout().Has(format.Guards) {
			routes.CallerSubject, routes.CallerActor = c.claims.Subject, c.actor
		}
		for _, role := range c.claims.Roles {
			routes.CallerRoles = append(routes.CallerRoles, string(role))
		}
		return routes, nil
	})
}

// Status describes the nodes and the shards.
func (s *Service) Status(ctx context.Context, c Caller, _ *recantpb.StatusRequest) (*recantpb.StatusResponse, error) {
	return serve(ctx, s, c, rule{name: "status", unordered: true, cutOff: anOperator}, func() (*recantpb.StatusResponse, error) {
		status, err := s.deps.Cluster.Status(ctx)
		if err = cmp.Or(err, s.checkNoneWentOn(status)); err != nil {
			return nil, err
		}
		status.Now = uint64(s.deps.Clock.Now())
		return status, nil
	})
}

const (
	// How long an operation tries to be recorded before it acts, and after.
	recordBeforeFor = 2 * time.Second
	recordAfterFor  = 20 * time.Second
	recordRetryGap  = 200 * time.Millisecond
)

// recorded makes the writes and then acts. But a shard that would hold them may be waiting for this
// very act. Then it acts first, and reports success only once that is recorded.
// among has the nodes that the act needs, and that could take a copy of the record.
func recorded[Resp any](ctx context.Context, s *Service, c Caller, writes []*recantpb.Write, what string, among []cluster.NodeID, act func() (*Resp, error)) (*Resp, error) {
	return recordedWithin(ctx, s, c, recordBeforeFor, writes, what, among, act)
}

// recordedWithin is recorded with a limit on the first try.
func recordedWithin[Resp any](ctx context.Context, s *Service, c Caller, limit time.Duration, writes []*recantpb.Write, what string, among []cluster.NodeID, act func() (*Resp, error)) (*Resp, error) {
	writes, err := s.recordWithin(ctx, c, writes, limit)
	if err != nil && !isTransient(err) {
		return nil, err
	}
	if err := s.owe(ctx, c, writes, among); err != nil {
		return nil, about(what+" was not carried out", err)
	}
	resp, err := act()
	if err != nil {
		return resp, err
	}
	if _, err := s.recordWithin(ctx, c, writes, recordAfterFor); err != nil {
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

// recordWithin repeats each write until it is applied, one is refused, or the time is up. It returns those that are left.
func (s *Service) recordWithin(ctx context.Context, c Caller, writes []*recantpb.Write, limit time.Duration) ([]*recantpb.Write, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for len(writes) > 0 {
		err := s.record(ctx, c, writes[0])
		if !isTransient(err) {
			s.settle(writes[0])
		}
		if err == nil {
			writes = writes[1:]
		} else if !isTransient(err) || !wait.Sleep(ctx, recordRetryGap) {
			return writes, err
		}
	}
	return nil, nil
}

func isTransient(err error) bool {
	code := recantpb.CodeOf(err)
	return code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN || code == recantpb.Code_CODE_OVERLOADED
}
