package service

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Replay takes one turn of a replay. Its functions are shown the past.
func (s *Service) Replay(ctx context.Context, c Caller, req *recantpb.ReplayRequest) (*recantpb.ReplayResponse, error) {
	return serve(ctx, s, c, rule{name: "replay", anyOf: resolvers, changes: true}, func() (*recantpb.ReplayResponse, error) {
		if !c.claims.Has(auth.Auditor) || !req.DryRun && !c.claims.Has(auth.Writer) {
			return nil, forbiddenf("a replay needs the roles resolver and auditor, and writer too unless it is a dry run")
		}
		if err := cmp.Or(
			checkRollbackID(req.Id), checkReason(req.Reason), checkCount("results", len(req.Results), recantpb.MaxPageRows), s.openPage(new(uint32), &req.Cursor),
			require(s.deps.Router.Layout().Has(format.Intents), "a replay needs the upgrade to be finalized"),
		); err != nil {
			return nil, err
		}
		req = proto.CloneOf(req) // the replay keeps it
		for i, result := range req.Results {
			if err := prepareResult(result); err != nil {
				req.Results[i] = &recantpb.ReplayResult{Failure: err.Error()}
			}
		}
		resp, err := s.deps.Replays.Turn(ctx, c.author(), req)
		if err == nil {
			s.seal(&resp.Cursor)
		}
		return resp, err
	})
}

// prepareResult returns what a function would have been refused, and compacts its values. The replay itself keeps to the token's prefixes, and limits the counts.
func prepareResult(r *recantpb.ReplayResult) error {
	checkOwn := func(key string) error {
		return cmp.Or(checkKey(key), require(!recantpb.IsSystemKey(key), "a replay takes no system records"))
	}
	err := cmp.Or(
		checkEach("keys", r.NeedsKeys, len(r.NeedsKeys), checkOwn), recantpb.CheckText("the failure", r.Failure, recantpb.MaxReasonBytes))
	if q := r.NeedsList; q != nil {
		err = cmp.Or(err, Caller{claims: &auth.Claims{}}.checkRange(q.Prefix, q.After, q.Through), require(!recantpb.IsSystemKey(q.Prefix), "a replay takes no system records"))
	}
	for _, save := range r.Saves {
		err = cmp.Or(err, checkOwn(save.Key), require(len(save.Value) == 0 || len(save.Patch) == 0, "a save has a value or a patch, and not both"))
		for _, text := range []*[]byte{&save.Value, &save.Patch} {
			if err == nil && len(*text) > 0 {
				*text, err = jsondoc.Compact(*text)
			}
		}
	}
	return err
}
