package service

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// partitionsKey has each request on record before it is tried. A read-only cluster refuses that, as a restore goes by the partitions.
const partitionsKey = recantpb.SystemPrefix + "partitions"

// DeclarePartition partitions a prefix under which there has never been a key.
func (s *Service) DeclarePartition(ctx context.Context, c Caller, req *recantpb.DeclarePartitionRequest) (*recantpb.PartitionList, error) {
	return serve(ctx, s, c, rule{name: "declare_partition", anyOf: operators, changes: true}, func() (*recantpb.PartitionList, error) {
		if err := cmp.Or(
			recantpb.CheckRequired("the prefix", req.Prefix, recantpb.MaxKeyBytes), c.checkUnlimited("adding a partition"), checkReason(req.Reason),
			require(!recantpb.IsSystemKey(req.Prefix), "the system's keys cannot be partitioned"),
			require(!strings.Contains(req.Prefix, "}"), `the prefix must end before the braced part, as "policy/" does for "policy/{c42}/7"`),
		); err != nil {
			return nil, err
		}
		w, err := c.systemWrite(partitionsKey, map[string]string{"prefix": req.Prefix}, req.Reason)
		if err != nil {
			return nil, err
		}
		if err := s.record(ctx, c, w); err != nil {
			return nil, err
		}
		all, err := s.deps.Membership.DeclarePartition(ctx, req.Prefix)
		return &recantpb.PartitionList{Prefixes: c.partitionsInReach(all)}, err
	})
}

// ListPartitions returns the partitioned prefixes.
func (s *Service) ListPartitions(ctx context.Context, c Caller, _ *recantpb.ListPartitionsRequest) (*recantpb.PartitionList, error) {
	return serve(ctx, s, c, rule{name: "list_partitions"}, func() (*recantpb.PartitionList, error) {
		all, err := s.deps.Membership.Partitions(ctx)
		return &recantpb.PartitionList{Prefixes: c.partitionsInReach(all)}, err
	})
}

// partitionsInReach returns those under which the caller may have a key.
func (c Caller) partitionsInReach(all []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(prefix string) bool {
		return c.checkReach(prefix) != nil && !slices.ContainsFunc(c.claims.Prefixes, func(own string) bool { return strings.HasPrefix(own, prefix) })
	})
}
