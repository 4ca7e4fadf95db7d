package replay

import (
	"context"
	"iter"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A survey goes by the list of one moment, and a batch loads the present. So a batch may have a step that comes after one which nothing
// has looked at. It then takes in all the work since the survey, or else leaves such steps open.

func (g *graph) outrunsSurvey(s *step) bool { return s.commit > g.surveyedTo }

// addRecent has the batch go on with the conflicts that have had work with an intent since the survey.
func (g *graph) addRecent(ctx context.Context) error {
	if !g.deps.Router.Layout().Has(format.RecentSteps) {
		g.askedRecent = true
		return nil
	}
	resps, err := g.recent.CallEvery(ctx, &pb.RecentRequest{Scope: g.scope, After: g.surveyedTo})
	if err != nil {
		return err
	}
	g.askedRecent = true
	for _, resp := range resps {
		if resp.TooLarge {
			return nil
		}
	}
	for _, resp := range resps {
		for _, key := range resp.Keys {
			if recantpb.Within(g.by.Prefixes, key) {
				g.line(key)
			}
		}
	}
	g.finished, g.hasRecent = false, true
	return nil
}

func (s *Replays) handleRecent(ctx context.Context, r *replica.Replica, req *pb.RecentRequest) (*pb.Keys, error) {
	resp := &pb.Keys{}
	return resp, s.view(ctx, r, req.Scope, func(v *index.View) error {
		left, seen := s.newRoom(), map[string]bool{}
		for _, changes := range []iter.Seq2[*change.Change, error]{v.Group.Skim(store.Range{After: hlc.Timestamp(req.After), UpTo: v.AsOf.At}), v.Group.Late(v.AsOf.At)} {
			for c, err := range changes {
				if err == nil {
					err = v.Job.Step(ctx)
				}
				if err != nil {
					return err
				} else if c.Intent.Name == "" || c.Op == change.Resolve || seen[c.Key] {
					continue
				}
				key := strings.Clone(c.Key)
				if seen[key] = true; left.fullAfter(len(key)) {
					resp.Keys, resp.TooLarge = nil, true
					return nil
				}
				h, err := v.History(key)
				if err != nil {
					return err
				} else if h.Open(v.AsOf.For(key)) {
					resp.Keys = append(resp.Keys, key)
				}
			}
		}
		return nil
	})
}
