package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"path/filepath"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// Membership changes which nodes the cluster has.
type Membership interface {
	JoinToken(id [10]byte, expires time.Time) *recantpb.JoinToken
	Node(ctx context.Context, name string) (*recantpb.NodeProgress, error)
	ChangeNode(ctx context.Context, request, name string, action recantpb.NodeAction) (*recantpb.NodeProgress, error)
	RefuseChange(ctx context.Context, request, name string, action recantpb.NodeAction, why error) (*recantpb.NodeProgress, error)
	Configure(ctx context.Context, request string, req *recantpb.ConfigureRequest, marker string) (*recantpb.Settings, error)
	RefuseSettings(ctx context.Context, request string, req *recantpb.ConfigureRequest, why error) (*recantpb.Settings, error)
	// MarkArchive checks that this node can use a location, and returns the marker that it has left there.
	MarkArchive(ctx context.Context, location string) (string, error)
	Finalize(ctx context.Context, format cluster.Format, layoutVersion uint64) error
	// AwaitSpread waits, for a few seconds at most, until every member has this node's layout.
	AwaitSpread(ctx context.Context)
	DeclarePartition(ctx context.Context, prefix string) (recantpb.Partitions, error)
	Partitions(ctx context.Context) (recantpb.Partitions, error)
}

const (
	clusterKeyPrefix = recantpb.SystemPrefix + "cluster/"

	defaultJoinTokenTTLS = 60 * 60
	maxJoinTokenTTLS     = 30 * 24 * 60 * 60
	// A shorter delay would take an election for a death.
	minReplaceAfterS = 5
	maxReplaceAfterS = 366 * 24 * 60 * 60
	maxKeepLocalS    = 50 * 366 * 24 * 60 * 60
	maxLocationBytes = 1024
)

// CreateJoinToken returns a token with which nodes can join, but only once history holds a record of it.
func (s *Service) CreateJoinToken(ctx context.Context, c Caller, req *recantpb.CreateJoinTokenRequest) (*recantpb.JoinToken, error) {
	return serve(ctx, s, c, rule{name: "create_join_token", anyOf: operators, changes: true}, func() (*recantpb.JoinToken, error) {
		ttl := cmp.Or(req.TtlS, defaultJoinTokenTTLS)
		if err := cmp.Or(c.checkUnlimited("a join token"), checkReason(req.Reason), checkSeconds("ttl_s", ttl, 1, maxJoinTokenTTLS)); err != nil {
			return nil, err
		}
		request := orRandom(c.author().Request("join token", strconv.FormatUint(ttl, 10)))
		id, now := [joinTokenIDBytes]byte(request[:]), s.deps.Signer.Now()
		origin, err := s.deps.Signer.OriginOf(c.claims)
		if err != nil {
			return nil, err
		}
		record := s.newJoinTokenRecord(now, time.Duration(ttl)*time.Second, origin)
		first, err := recordFirst(ctx, s, c, joinTokenKeyPrefix+hex.EncodeToString(id[:]), record, req.Reason)
		switch {
		case err != nil:
			return nil, about("no join token was made, because it could not be recorded", err)
		case first == nil:
			return s.deps.Membership.JoinToken(id, record.Expires), nil
		case !now.Before(first.Expires) || now.Before(first.NotBefore) || s.deps.Signer.HasRunOut(first.UntilRunS),
			first.MadeWith != nil && s.deps.Signer.CheckJoinToken(hex.EncodeToString(id[:]), *first.MadeWith) != nil:
			return nil, recantpb.Invalidf("this idempotency key made the join token %x, which has since expired or been revoked; use a new key", id)
		}
		return s.deps.Membership.JoinToken(id, first.Expires), nil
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
			return s.deps.Membership.RefuseChange(ctx, c.request(), req.Node, req.Action, err)
		}
		w, err := c.systemWrite(clusterKeyPrefix+"request/"+req.Node, map[string]string{"action": action}, req.Reason)
		if err != nil {
			return nil, err
		}
		return recorded(ctx, s, c, []*recantpb.Write{w}, "the request to "+action+" "+req.Node, s.deps.Router.Layout().Control, func() (*recantpb.NodeProgress, error) {
			return s.deps.Membership.ChangeNode(ctx, c.request(), req.Node, req.Action)
		})
	})
}

// Configure changes some of the cluster's settings.
func (s *Service) Configure(ctx context.Context, c Caller, req *recantpb.ConfigureRequest) (*recantpb.Settings, error) {
	return serve(ctx, s, c, rule{name: "configure", anyOf: operators, changes: true}, func() (*recantpb.Settings, error) {
		if err := cmp.Or(c.checkUnlimited("changing the settings"), checkReason(req.Reason), checkSettings(req)); err != nil {
			return nil, err
		}
		var marker string
		if req.Archive != "" && req.Archive != cluster.ArchiveOff {
			var err error
			if marker, err = s.deps.Membership.MarkArchive(ctx, req.Archive); err != nil && c.IdempotencyKey != "" {
				return s.deps.Membership.RefuseSettings(ctx, c.request(), req, err)
			} else if err != nil {
				return nil, err
			}
		}
		w, err := c.systemWrite(clusterKeyPrefix+"request/_settings", settingsRecord{req.ReplaceAfterS, req.Archive, req.KeepLocalS, req.LeastGroups}, req.Reason)
		if err != nil {
			return nil, err
		}
		// No setting soon mends the shard that would hold the record, so the caller is not kept waiting for that.
		recording, giveUp := context.WithCancel(ctx)
		defer giveUp()
		return recorded(recording, s, c, []*recantpb.Write{w}, "the change of settings", s.deps.Router.Layout().Control, func() (*recantpb.Settings, error) {
			defer time.AfterFunc(2*recordBeforeFor, giveUp)
			return s.deps.Membership.Configure(ctx, c.request(), req, marker)
		})
	})
}

// settingsRecord has the settings that one request asked for. The control group records those that are in force.
type settingsRecord struct {
	ReplaceAfterS uint64 `json:"replace_after_s,omitzero"`
	Archive       string `json:"archive,omitzero"`
	KeepLocalS    uint64 `json:"keep_local_s,omitzero"`
	LeastGroups   uint32 `json:"least_groups,omitzero"`
}

func checkSettings(req *recantpb.ConfigureRequest) error {
	switch at := req.Archive; {
	case req.ReplaceAfterS == 0 && at == "" && req.KeepLocalS == 0 && req.LeastGroups == 0:
		return recantpb.Invalidf("give at least one of replace_after_s, archive, keep_local_s and least_groups")
	case len(at) > maxLocationBytes || !utf8.ValidString(at) || strings.ContainsFunc(at, unicode.IsControl):
		return recantpb.Invalidf("archive must be plain text of at most %d bytes", maxLocationBytes)
	case at != "" && at != cluster.ArchiveOff && !strings.HasPrefix(at, "s3://") && !filepath.IsAbs(at):
		return recantpb.Invalidf("archive is %q, and must be an absolute path, s3://BUCKET/PREFIX or %q", at, cluster.ArchiveOff)
	}
	return cmp.Or(checkSeconds("replace_after_s", cmp.Or(req.ReplaceAfterS, minReplaceAfterS), minReplaceAfterS, maxReplaceAfterS),
		checkSeconds("keep_local_s", cmp.Or(req.KeepLocalS, 1), 1, maxKeepLocalS))
}

// Finalize ends an upgrade. It changes nothing if the nodes' builds have no newer format.
func (s *Service) Finalize(ctx context.Context, c Caller, req *recantpb.FinalizeRequest) (*recantpb.FinalizeResponse, error) {
	return serve(ctx, s, c, rule{name: "finalize", anyOf: operators, changes: true}, func() (*recantpb.FinalizeResponse, error) {
		if err := cmp.Or(c.checkUnlimited("finalizing an upgrade"), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		status, err := s.deps.Cluster.Status(ctx)
		if err != nil {
			return nil, err
		}
		format, err := cluster.CommonFormat(status)
		if err != nil {
			return nil, err
		}
		if err := s.revokeUntraced(ctx, c); err != nil { // even if a recovery has raised the format
			return nil, err
		}
		defer s.deps.Membership.AwaitSpread(ctx) // an earlier attempt's too
		if uint32(format) <= status.Format {
			return &recantpb.FinalizeResponse{Format: status.Format}, nil
		}
		w, err := c.systemWrite(clusterKeyPrefix+"format", map[string]cluster.Format{"format": format}, req.Reason)
		if err != nil {
			return nil, err
		}
		return recorded(ctx, s, c, []*recantpb.Write{w}, "the end of the upgrade", s.deps.Router.Layout().Control, func() (*recantpb.FinalizeResponse, error) {
			return &recantpb.FinalizeResponse{Format: uint32(format)}, s.deps.Membership.Finalize(ctx, format, status.LayoutVersion)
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
