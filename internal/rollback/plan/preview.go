package plan

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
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
	// sampleBytes is the room for one sample's differences.
	sampleBytes  = 32 << 10
	previewNames = 100
	// talliedBytes of names are counted apart, in a group's reply and in all of them together.
	talliedBytes = 2 << 20
	// nearChanges is how far back from the cut a key's newest target is sought. Failing that, its first will do.
	nearChanges = 1000
)

// Preview fills in the samples and counts of p, which has its status, as of a position's moment.
func (s *Planner) Preview(ctx context.Context, by records.Author, l *list.Position, p *recantpb.Preview) error {
	if err := s.sampleTargets(ctx, l, by.Subject, p); err != nil {
		return err
	}
	var actors, fields tally
	facets := review.Facets{recantpb.Facet_FACET_ACTORS, recantpb.Facet_FACET_FIELDS, recantpb.Facet_FACET_MERGEABLE}
	err := s.lists.Count(ctx, l.Scope(nil, by), facets, func(bucket *recantpb.ConflictGroup) error {
		for _, actor := range bucket.GetActors() {
			actors.add(actor, bucket.GetCount())
		}
		for _, field := range bucket.GetFields() {
			fields.add(field, bucket.GetCount())
		}
		if bucket.GetMergeable() {
			p.Mergeable += bucket.GetCount()
		}
		return nil
	})
	p.LaterActors, p.LaterFields = actors.commonest(), fields.commonest()
	return err
}

// tally counts names in bounded space. The zero tally is empty.
type tally struct {
	counts map[string]uint64
	bytes  int
}

func (t *tally) add(name string, n uint64) {
	const bytesPerName = 32
	if t.counts == nil {
		t.counts = map[string]uint64{}
	}
	if _, known := t.counts[name]; !known {
		if t.bytes += bytesPerName + len(name); t.bytes > talliedBytes {
			name = review.Unread
		}
	}
	t.counts[name] += n
}

func (t *tally) commonest() (names []*recantpb.NameCount) {
	for name, count := range t.counts {
		names = append(names, &recantpb.NameCount{Name: name, Count: count})
	}
	slices.SortFunc(names, func(a, b *recantpb.NameCount) int {
		return cmp.Or(cmp.Compare(b.GetCount(), a.GetCount()), strings.Compare(a.GetName(), b.GetName()))
	})
	return names[:min(len(names), previewNames)]
}

func (s *Planner) sampleTargets(ctx context.Context, l *list.Position, caller string, p *recantpb.Preview) error {
	stride, fields := max(1, p.GetRollback().GetCounts().GetKeys()/sampledKeys), tally{}
	var samples []*recantpb.Sample
	err := fanout.ReadThrough(ctx, s.rollbacks.TargetGroups(l.Record.Targets()),
		func(ctx context.Context, g cluster.GroupID, from string) (*pb.SampleResponse, error) {
			return s.sample.Call(ctx, g, &pb.SampleRequest{Pass: l.Pass, Targets: l.Record.Targets(), Stride: stride, From: from, Caller: caller})
		},
		func(resp *pb.SampleResponse) error {
			samples, p.Sampled = append(samples, resp.GetSamples()...), p.Sampled+resp.GetSampled()
			for _, key := range resp.GetDeleted() {
				p.DeletedKeys = amongFirst(p.DeletedKeys, key)
			}
			for field, count := range resp.GetFields() {
				fields.add(field, count)
			}
			return nil
		})
	slices.SortFunc(samples, func(a, b *recantpb.Sample) int {
		return cmp.Or(cmp.Compare(a.GetOutcome(), b.GetOutcome()), strings.Compare(a.GetKey(), b.GetKey()))
	})
	shown := map[recantpb.Outcome]int{}
	for _, sample := range samples {
		if shown[sample.GetOutcome()]++; shown[sample.GetOutcome()] <= samplesPerOutcome {
			sample.Deleted = slices.Contains(p.DeletedKeys, sample.GetKey()) // it is no later among those than among the reverted
			p.Samples = append(p.Samples, sample)
		}
	}
	p.TargetFields = fields.commonest()
	return err
}

// amongFirst keeps the lowest few of some sorted keys and one more.
func amongFirst(keys []string, key string) []string {
	if i, _ := slices.BinarySearch(keys, key); i < samplesPerOutcome {
		return slices.Insert(keys[:min(len(keys), samplesPerOutcome-1)], i, key)
	}
	return keys
}

var outcomeOf = map[trace.Kind]recantpb.Outcome{
	trace.Conflict:      recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Overtaken:     recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Linked:        recantpb.Outcome_OUTCOME_CONFLICT,
	trace.Revertible:    recantpb.Outcome_OUTCOME_REVERTED,
	trace.AlreadyUndone: recantpb.Outcome_OUTCOME_ALREADY_UNDONE,
}

// handleSample shows the first keys of each outcome, and counts the fields of one key in a stride.
func (s *Planner) handleSample(ctx context.Context, r *replica.Replica, req *pb.SampleRequest) (*pb.SampleResponse, error) {
	rows, cut, err := s.lists.Index().Rows(ctx, r, req.GetPass(), hlc.Timestamp(req.GetTargets().GetCut()))
	if err != nil {
		return nil, err
	}
	e, err := review.NewReader(ctx, s.budget.Start(budget.Rollback, req.GetCaller()), s.rt, s.rollbacks, r, req.GetTargets())
	if err != nil {
		return nil, err
	}
	defer e.Job.Pause()
	var after hlc.Timestamp
	if req.GetFrom() != "" {
		if after, err = hlc.Parse(req.GetFrom()); err != nil {
			return nil, err
		}
	}
	resp, began, fields := &pb.SampleResponse{}, time.Now(), tally{}
	targets := sampler{e, rows, cut}
	firstKeys := map[recantpb.Outcome][]string{}
	for d, err := range decide.DecisionsAfter(r.Store(), req.GetPass(), after) {
		if err := cmp.Or(err, e.Job.Step(ctx)); err != nil {
			return nil, err
		}
		for _, key := range d.Keys.GetDeleted() {
			resp.Deleted = amongFirst(resp.Deleted, key)
		}
		for kind, key := range d.All() {
			firstKeys[outcomeOf[kind]] = amongFirst(firstKeys[outcomeOf[kind]], key)
			// The prefix keeps this hash apart from the one that chose the key's group.
			if xxhash.Sum64String("#"+key)%req.GetStride() == 0 {
				if err := targets.countFields(key, &fields); err != nil {
					return nil, err
				}
				resp.Sampled++
			}
		}
		if time.Since(began) > fanout.CallWork {
			resp.Next = d.Stamp.String()
			break
		}
	}
	for outcome, keys := range firstKeys {
		for _, key := range keys {
			sample, err := targets.sample(key)
			if err != nil {
				return nil, err
			}
			sample.Outcome = outcome
			resp.Samples = append(resp.Samples, sample)
		}
	}
	resp.Fields = fields.counts
	return resp, nil
}

// sampler reads what one target of a key changed. The key must have one, and the trace be saved through the cut.
type sampler struct {
	review.Reader
	traced trace.Rows
	cut    trace.Moment
}

func (s sampler) target(key string) (*change.Change, error) {
	version, err := s.Group.VersionAt(key, s.cut.For(key))
	if err != nil {
		return nil, err
	}
	for range nearChanges {
		c, err := s.Change(version)
		if err != nil || s.Targets.Contains(c) {
			return c, err
		}
		version = c.Prev
	}
	h, err := trace.HistoryOf(s.traced, key, s.cut)
	if err != nil {
		return nil, err
	}
	return s.Change(h.FirstTarget())
}

func (s sampler) leaves(key string) (*change.Change, iter.Seq[jsondoc.FieldChange], error) {
	c, err := s.target(key)
	if err != nil {
		return nil, nil, err
	}
	before, beforeErr := s.Value(c.Prev)
	after, afterErr := s.Value(c.Version)
	return c, jsondoc.EachLeaf(before, after), cmp.Or(beforeErr, afterErr)
}

func (s sampler) countFields(key string, fields *tally) error {
	_, leaves, err := s.leaves(key)
	if err != nil {
		return err
	}
	for _, name := range review.FieldNames(leaves) {
		fields.add(name, 1)
	}
	return nil
}

func (s sampler) sample(key string) (*recantpb.Sample, error) {
	c, leaves, err := s.leaves(key)
	if err != nil {
		return nil, err
	}
	sample := &recantpb.Sample{Key: key, Version: uint64(c.Version), Actor: c.Actor}
	if s.Group.Format().Has(format.MoreCommitTimes) {
		sample.Commit = uint64(c.Commit())
	}
	sample.Differences, _ = review.Differences(leaves, sampleBytes)
	return sample, nil
}
