package service

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/access/signin"
	"github.com/harbor-mutual/recant/recantpb"
)

// checkLaterHistory has a fenced node refuse a caller who is no operator in the history that has gone on without it.
func (s *Service) checkLaterHistory(ctx context.Context, c Caller, r rule) error {
	if r.cutOff == nil || r.leadsAway {
		return nil
	}
	policies, err := s.deps.Recoveries.LaterPolicies(ctx)
	if err != nil || len(policies) == 0 {
		return err
	}
	claims, void, err := signin.JudgeByNewest(s.deps.Signer, policies, c.token)
	switch {
	case err != nil:
	case void != nil && !r.recovers:
		err = void
	case !r.cutOff(claims) || claims.Limited() && !c.claims.Limited():
		err = forbiddenf("the identity provider's rules now allow it less")
	}
	if code := recantpb.CodeOf(err); code != recantpb.Code_CODE_UNAUTHENTICATED && code != recantpb.Code_CODE_FORBIDDEN {
		return err
	}
	return forbiddenf("this node is fenced, and the nodes that have gone on without it refuse your token: %s. To give their history up, stop them first",
		recantpb.AsError(err, recantpb.Code_CODE_FORBIDDEN).Message)
}

// checkNoneWentOn sends the caller of a fenced node on to the other region, if that has begun a later epoch. It would look down from here.
func (s *Service) checkNoneWentOn(status *recantpb.StatusResponse) error {
	layout, fenced := s.deps.Router.Layout(), s.deps.Recoveries.Fenced()
	i := slices.IndexFunc(status.GetNodes(), func(n *recantpb.NodeStatus) bool {
		return n.Standby != layout.IsStandby(s.deps.Recoveries.Self()) && n.Epoch > 0 && n.Fenced == "" && !n.Frozen
	})
	if fenced == nil || i < 0 {
		return nil
	}
	other, _ := layout.Named(status.Nodes[i].Name) // the status has it from there
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s. For the cluster's status, ask a node that has gone on, such as %s at %s",
		recantpb.AsError(fenced, recantpb.Code_CODE_UNAVAILABLE).Message, other.Name, other.URL())
}

// explainUnjudged says so if a token cannot be judged because the node is fenced. Anybody may have sent it, so it says no more.
func (s *Service) explainUnjudged(err error) error {
	if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || s.deps.Recoveries.Fenced() == nil {
		return err
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node is fenced, so ask another: %s. "+
		"To go back to its history, use a token from before it was fenced, or restart it with --rescue", recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
}
