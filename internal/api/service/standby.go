package service

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Standby is the other region.
type Standby interface {
	// Confirm asks the leader of a key whether a takeover would keep all up to a version. It returns "" if there is no standby.
	Confirm(ctx context.Context, key string, version hlc.Timestamp) string
}

// confirmWithStandby is for an order that already holds here.
func (s *Service) confirmWithStandby(ctx context.Context, key string, version uint64) string {
	if s.deps.Standby == nil {
		return ""
	}
	return s.deps.Standby.Confirm(ctx, key, hlc.Timestamp(version))
}

func (s *Service) checkShift(shift string) error {
	switch {
	case shift == "":
		return nil
	case shift != recantpb.ShiftTakeover && shift != recantpb.ShiftSwitch:
		return recantpb.Invalidf("shift must be %s or %s, not %.40q", recantpb.ShiftTakeover, recantpb.ShiftSwitch, shift)
	}
	return require(len(s.deps.Router.Layout().Standby()) > 0, "the cluster has no standby")
}

func checkTokens(req *recantpb.RecoverRequest) error {
	if req.Shift != recantpb.ShiftTakeover {
		return require(req.Tokens == "", "only a takeover has a choice of tokens")
	}
	return require(req.Tokens == recantpb.TokensKeep || req.Tokens == recantpb.TokensVoid,
		"a revocation after the cut may be lost, so choose whether earlier tokens stay good: tokens must be keep or void")
}

func addressesOf(nodes []cluster.Node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.GRPC)
	}
	return addresses
}
