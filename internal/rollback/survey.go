package rollback

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxGroups, about 100 MB, bounds the groups that one request holds while it counts.
const maxGroups = 250_000

// GroupConflicts counts the conflicts that pass a filter, by some facets.
func (s *Rollbacks) GroupConflicts(ctx context.Context, by records.Author, req *recantpb.GroupConflictsRequest) (*recantpb.GroupConflictsResponse, error) {
	l, err := s.openTraced(ctx, by.After, req.GetId(), nil, "", hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	sum := review.Sum{}
	err = s.countConflicts(ctx, l.scope(req.GetFilter(), by), req.GetBy(), func(part *recantpb.ConflictGroup) error {
		if len(sum) > maxGroups {
			return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are more than %d groups; narrow the filter, or group by less", maxGroups)
		}
		return sum.Add(part)
	})
	if err != nil {
		return nil, err
	}
	resp := &recantpb.GroupConflictsResponse{AsOf: uint64(l.at.AsOf)}
	for _, g := range sum.Largest() {
		if resp.Total += g.GetCount(); len(resp.Groups) < int(pageRows(req.GetLimit())) {
			resp.Groups = append(resp.Groups, g)
		} else {
			resp.Other += g.GetCount()
		}
	}
	return resp, nil
}

func (l *list) scope(filter *recantpb.ConflictFilter, by records.Author) *pb.Scope {
	return &pb.Scope{Pass: l.pass, Targets: l.rec.targets(), AsOf: uint64(l.at.AsOf), Filter: filter, Caller: by.Subject}
}

// countConflicts calls add, from one goroutine at a time, with parts of the groups in a scope.
func (s *Rollbacks) countConflicts(ctx context.Context, scope *pb.Scope, by review.Facets, add func(*recantpb.ConflictGroup) error) error {
	if err := s.fileTo(ctx, scope.GetPass(), hlc.Timestamp(scope.GetAsOf())); err != nil {
		return err
	}
	return readThrough(ctx, s.rt.Layout().AllGroups(),
		func(ctx context.Context, g cluster.GroupID, from string) (*pb.SurveyResponse, error) {
			return s.survey.Call(ctx, g, &pb.SurveyRequest{Scope: scope, From: from, By: by})
		},
		func(resp *pb.SurveyResponse) (err error) {
			for _, part := range resp.GetGroups() {
				err = cmp.Or(err, add(part))
			}
			return err
		})
}

// partial is a group's reply about its keys up to one that it has not looked at, or to the end.
type partial interface{ GetNext() string }

// readThrough takes each group through all its keys, at its own pace. take gets one reply at a time.
func readThrough[Resp partial](ctx context.Context, groups []cluster.GroupID, fetch func(ctx context.Context, g cluster.GroupID, from string) (Resp, error), take func(Resp) error) error {
	var taking sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	for _, g := range groups {
		calls.Go(func() error {
			for from := ""; ; {
				resp, err := fetch(ctx, g, from)
				if err != nil {
					return err
				}
				taking.Lock()
				err = take(resp)
				taking.Unlock()
				if from = resp.GetNext(); from == "" || err != nil {
					return err
				}
			}
		})
	}
	return calls.Wait()
}

// pageOfDockets is fillPage for a filter that only the groups can apply.
func (s *Rollbacks) pageOfDockets(ctx context.Context, scope *pb.Scope, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
	if err := s.fileTo(ctx, scope.GetPass(), hlc.Timestamp(scope.GetAsOf())); err != nil {
		return nil, "", err
	}
	groups := s.rt.Layout().AllGroups()
	return fillPage(from, limit, func(from string, limit uint32) ([]*recantpb.Conflict, string, error) {
		resps, err := s.survey.CallAll(ctx, toEach(groups, &pb.SurveyRequest{Scope: scope, From: from, Limit: shareOf(limit, groups)}))
		conflicts, next := mergeByKey(resps, (*pb.SurveyResponse).GetConflicts)
		return conflicts, next, err
	})
}

func (s *Rollbacks) handleSurvey(ctx context.Context, r *replica.Replica, req *pb.SurveyRequest) (*pb.SurveyResponse, error) {
	d, err := s.openDocket(ctx, r, req.GetScope(), budget.Rollback)
	if err != nil {
		return nil, err
	}
	defer d.job.Pause()
	by, listing := review.Facets(req.GetBy()), req.GetLimit() > 0
	counter, withProfiles := review.NewCounter(by, d.filter.GetPrefix()), by.NeedProfile()
	resp, began, looked := &pb.SurveyResponse{}, time.Now(), false
	for h, err := range d.keys(req.GetFrom()) {
		if err != nil {
			return nil, err
		}
		if listing && len(resp.Conflicts) == int(req.GetLimit()) || looked && time.Since(began) > callWork {
			resp.Next = h.Key
			break
		}
		looked = true
		switch c, profile, err := d.admit(h, withProfiles); {
		case err != nil:
			return nil, err
		case c == nil:
		case listing:
			resp.Conflicts = append(resp.Conflicts, c)
		default:
			counter.Add(c, profile)
		}
	}
	resp.Groups = counter.Groups()
	return resp, nil
}
