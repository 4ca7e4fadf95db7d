package plan

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// sampledKeys will nearly always show a field that one target in a thousand changed.
	sampledKeys       = 5000
	samplesPerOutcome = 5
	// A sample has at most this many differences, and those that fit in sampleBytes.
	sampleDifferences = 20
	sampleBytes       = 32 << 10
	previewNames      = 100
)

// Preview fills in the samples and counts of p, which has its status, as of a position's moment.
func (s *Planner) Preview(ctx context.Context, by records.Author, l *list.Position, p *recantpb.Preview) error {
	if err := s.sampleTargets(ctx, l, by.Subject, p); err != nil {
		return err
	}
	actors, fields := map[string]uint64{}, map[string]uint64{}
	facets := review.Facets{recantpb.Facet_FACET_ACTORS, recantpb.Facet_FACET_FIELDS, recantpb.Facet_FACET_MERGEABLE}
	err := s.lists.Count(ctx, l.Scope(nil, by), facets, func(bucket *recantpb.ConflictGroup) error {
		for _, actor := range bucket.GetActors() {
			actors[actor] += bucket.GetCount()
		}
		for _, field := range bucket.GetFields() {
			fields[field] += bucket.GetCount()
		}
		if bucket.GetMergeable() {
			p.Mergeable += bucket.GetCount()
		}
		return nil
	})
	p.LaterActors, p.LaterFields = commonest(actors), commonest(fields)
	return err
}

func commonest(counts map[string]uint64) (names []*recantpb.NameCount) {
	for name, count := range counts {
		names = append(names, &recantpb.NameCount{Name: name, Count: count})
	}
	slices.SortFunc(names, func(a, b *recantpb.NameCount) int {
		return cmp.Or(cmp.Compare(b.GetCount(), a.GetCount()), strings.Compare(a.GetName(), b.GetName()))
	})
	return names[:min(len(names), previewNames)]
}

func (s *Planner) sampleTargets(ctx context.Context, l *list.Position, caller string, p *recantpb.Preview) error {
	stride, fields := max(1, p.GetRollback().GetCounts().GetKeys()/sampledKeys), map[string]uint64{}
	var samples []*recantpb.Sample
	err := fanout.ReadThrough(ctx, s.rollbacks.TargetGroups(l.Record.Targets()),
		func(ctx context.Context, g cluster.GroupID, from string) (*pb.SampleResponse, error) {
			return s.sample.Call(ctx, g, &pb.SampleRequest{Pass: l.Pass, Targets: l.Record.Targets(), Stride: stride, From: from, Caller: caller})
		},
		func(resp *pb.SampleResponse) error {
			samples, p.Sampled = append(samples, resp.GetSamples()...), p.Sampled+resp.GetSampled()
			for field, count := range resp.GetFields() {
				fields[field] += count
			}
			return nil
		})
	slices.SortFunc(samples, func(a, b *recantpb.Sample) int {
		return cmp.Or(cmp.Compare(a.GetOutcome(), b.GetOutcome()), strings.Compare(a.GetKey(), b.GetKey()))
	})
	shown := map[recantpb.Outcome]int{}
	for _, sample := range samples {
		if shown[sample.GetOutcome()]++; shown[sample.GetOutcome()] <= samplesPerOutcome {
			p.Samples = append(p.Samples, sample)
		}
	}
	p.TargetFields = commonest(fields)
	return err
}

var outcomeOf = map[trace.Kind]recantpb.Outcome{
	trace.Conflict:      recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Overtaken:     recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Revertible:    recantpb.Outcome_OUTCOME_REVERTED,
	trace.AlreadyUndone: recantpb.Outcome_OUTCOME_ALREADY_UNDONE,
}

// handleSample shows the first keys of each outcome, and counts the fields of one key in a stride.
func (s *Planner) handleSample(ctx context.Context, r *replica.Replica, req *pb.SampleRequest) (*pb.SampleResponse, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	e := review.NewReader(ctx, s.budget.Start(budget.Rollback, req.GetCaller()), r.Store(), req.GetTargets())
	defer e.Job.Pause()
	var after hlc.Timestamp
	var err error
	if req.GetFrom() != "" {
		if after, err = hlc.Parse(req.GetFrom()); err != nil {
			return nil, err
		}
	}
	resp, began, cut := &pb.SampleResponse{Fields: map[string]uint64{}}, time.Now(), hlc.Timestamp(req.GetTargets().GetCut())
	firstKeys := map[recantpb.Outcome][]string{}
	for d, err := range decide.DecisionsAfter(r.Store(), req.GetPass(), after) {
		if err := cmp.Or(err, e.Job.Step(ctx)); err != nil {
			return nil, err
		}
		for kind, key := range d.All() {
			keys := firstKeys[outcomeOf[kind]]
			if i, _ := slices.BinarySearch(keys, key); i < samplesPerOutcome {
				firstKeys[outcomeOf[kind]] = slices.Insert(keys[:min(len(keys), samplesPerOutcome-1)], i, key)
			}
			// The prefix keeps this hash apart from the one that chose the key's group.
			if xxhash.Sum64String("#"+key)%req.GetStride() == 0 {
				if err := countFields(e, resp, key, cut); err != nil {
					return nil, err
				}
			}
		}
		if time.Since(began) > fanout.CallWork {
			resp.Next = d.Stamp.String()
			break
		}
	}
	for outcome, keys := range firstKeys {
		for _, key := range keys {
			sample, err := newestTarget(e, key, cut)
			if err != nil {
				return nil, err
			}
			sample.Outcome, sample.Differences = outcome, abridge(sample.GetDifferences())
			resp.Samples = append(resp.Samples, sample)
		}
	}
	return resp, nil
}

func countFields(e review.Reader, resp *pb.SampleResponse, key string, cut hlc.Timestamp) error {
	sample, err := newestTarget(e, key, cut)
	resp.Sampled++
	for _, d := range sample.GetDifferences() {
		resp.Fields[d.GetField()]++
	}
	return err
}

// newestTarget is for a key that has one.
func newestTarget(e review.Reader, key string, cut hlc.Timestamp) (*recantpb.Sample, error) {
	version, err := e.Group.VersionAt(key, cut)
	if err != nil {
		return nil, err
	}
	c, err := e.Change(version)
	for err == nil && !e.Targets.Contains(c) {
		c, err = e.Change(c.Prev)
	}
	if err != nil {
		return nil, err
	}
	before, beforeErr := e.Value(c.Prev)
	after, afterErr := e.Value(c.Version)
	sample := &recantpb.Sample{Key: key, Version: uint64(c.Version), Actor: c.Actor}
	for leaf := range jsondoc.EachLeaf(before, after) {
		sample.Differences = append(sample.Differences, &recantpb.Difference{Field: leaf.Name(), Before: leaf.Before, After: leaf.After})
	}
	return sample, cmp.Or(beforeErr, afterErr)
}

func abridge(all []*recantpb.Difference) (kept []*recantpb.Difference) {
	room := sampleBytes
	for _, d := range all {
		if size := d.SizeVT(); size <= room && len(kept) < sampleDifferences {
			kept, room = append(kept, d), room-size
		}
	}
	return kept
}
