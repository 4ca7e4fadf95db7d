package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"strconv"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Membership changes which nodes the cluster has.
type Membership interface {
	JoinToken(life time.Duration) *recantpb.JoinToken
	Node(ctx context.Context, name string) (*recantpb.NodeProgress, error)
	ChangeNode(ctx context.Context, request, name string, action recantpb.NodeAction) (*recantpb.NodeProgress, error)
	SetReplaceAfter(ctx context.Context, request string, delay time.Duration) error
}

const (
	clusterKeyPrefix = recantpb.SystemPrefix + "cluster/"

	defaultJoinTokenTTLS = 60 * 60
	maxJoinTokenTTLS     = 30 * 24 * 60 * 60
	// A shorter delay would take an election for a death.
	minReplaceAfterS = 5
	maxReplaceAfterS = 366 * 24 * 60 * 60
)

// CreateJoinToken returns a token with which nodes can join, but only once history holds a record of it.
func (s *Service) CreateJoinToken(ctx context.Context, c Caller, req *recantpb.CreateJoinTokenRequest) (*recantpb.JoinToken, error) {
	return serve(ctx, s, c, rule{name: "create_join_token", anyOf: operators, changes: true}, func() (*recantpb.JoinToken, error) {
		ttl := cmp.Or(req.TtlS, defaultJoinTokenTTLS)
		if err := cmp.Or(c.checkUnlimited("a join token"), checkReason(req.Reason), checkSeconds("ttl_s", ttl, 1, maxJoinTokenTTLS)); err != nil {
			return nil, err
		}
		token := s.deps.Membership.JoinToken(time.Duration(ttl) * time.Second)
		record := map[string]time.Time{"expires": time.Unix(token.ExpiresUnixS, 0).UTC()}
		w, err := c.systemWrite(clusterKeyPrefix+"join-token/"+token.Id, record, req.Reason)
		if err != nil {
			return nil, err
		}
		if err := s.record(ctx, c, w); err != nil {
			return nil, about("no join token was made, because it could not be recorded", err)
		}
		return token, nil
	})
}

// GetNode says how far a drain or a removal has come.
func (s *Service) GetNode(ctx context.Context, c Caller, req *recantpb.GetNodeRequest) (*recantpb.NodeProgress, error) {
	return serve(ctx, s, c, rule{name: "get_node", unordered: true}, func() (*recantpb.NodeProgress, error) {
		return s.deps.Membership.Node(ctx, req.Node)
	})
}

// ChangeNode starts or calls off a drain or a removal, and does not wait for it.
func (s *Service) ChangeNode(ctx context.Context, c Caller, req *recantpb.ChangeNodeRequest) (*recantpb.NodeProgress, error) {
	return serve(ctx, s, c, rule{name: "change_node", anyOf: operators, changes: true}, func() (*recantpb.NodeProgress, error) {
		if err := cmp.Or(c.checkUnlimited("changing a node"), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		action := strings.ToLower(strings.TrimPrefix(recantpb.NodeAction_name[int32(req.Action)], "NODE_ACTION_"))
		if req.Action == 0 || action == "" {
			return nil, recantpb.Invalidf("the action must be drain, undrain or remove")
		}
		if _, err := s.deps.Membership.Node(ctx, req.Node); err != nil {
			return nil, err
		}
		w, err := c.systemWrite(clusterKeyPrefix+"request/"+req.Node, map[string]string{"action": action}, req.Reason)
		if err != nil {
			return nil, err
		}
		return recorded(ctx, s, c, w, "the request to "+action+" "+req.Node, func() (*recantpb.NodeProgress, error) {
			return s.deps.Membership.ChangeNode(ctx, c.request(), req.Node, req.Action)
		})
	})
}

// Configure changes the cluster's settings.
func (s *Service) Configure(ctx context.Context, c Caller, req *recantpb.ConfigureRequest) (*recantpb.Settings, error) {
	return serve(ctx, s, c, rule{name: "configure", anyOf: operators, changes: true}, func() (*recantpb.Settings, error) {
		err := cmp.Or(c.checkUnlimited("changing the settings"), checkReason(req.Reason),
			checkSeconds("replace_after_s", req.ReplaceAfterS, minReplaceAfterS, maxReplaceAfterS))
		if err != nil {
			return nil, err
		}
		w, err := c.systemWrite(clusterKeyPrefix+"settings", map[string]uint64{"replace_after_s": req.ReplaceAfterS}, req.Reason)
		if err != nil {
			return nil, err
		}
		return recorded(ctx, s, c, w, "the change of settings", func() (*recantpb.Settings, error) {
			err := s.deps.Membership.SetReplaceAfter(ctx, c.request(), time.Duration(req.ReplaceAfterS)*time.Second)
			return &recantpb.Settings{ReplaceAfterS: req.ReplaceAfterS}, err
		})
	})
}

// request is the same for calls that the caller means as one.
func (c Caller) request() string {
	return strconv.Quote(c.claims.Subject) + cmp.Or(c.IdempotencyKey, rand.Text())
}

func checkSeconds(field string, seconds, least, most uint64) error {
	if seconds < least || seconds > most {
		return recantpb.Invalidf("%s is %d, and must be from %d to %d", field, seconds, least, most)
	}
	return nil
}
