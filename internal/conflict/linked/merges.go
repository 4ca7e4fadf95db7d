package linked

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/recantpb"
)

// A review meets a set once for each of its keys, in many groups and calls. What it finds as of a moment does not change, so a node keeps that.
const (
	// keepVerdicts is how long, and verdictBytes how much. To forget them costs one more search of each set.
	keepVerdicts, verdictBytes = time.Minute, 16 << 20
	bytesPerVerdict            = 160
	// Sets of over fewKeys are searched one at a time, so that the node's groups do not each search the same one.
	fewKeys = 32
)

// verdicts are those of a node.
type verdicts struct {
	// turn holds a token for the search of a large set.
	turn chan struct{}

	mu    sync.Mutex
	of    map[subject]verdict
	bytes int
}

// subject is a key or a transaction, in one review. Only a recovery changes the past, and that makes a new layout.
type subject struct {
	trace        string
	asOf, layout uint64
	key          string
	txn          change.TxnID
}

type verdict struct {
	why   string
	large bool
}

func (v *verdicts) find(s subject) (verdict, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	found, known := v.of[s]
	return found, known
}

func (v *verdicts) keep(subjects []subject, found verdict) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.of == nil {
		time.AfterFunc(keepVerdicts, v.forget)
	}
	if v.of == nil || v.bytes > verdictBytes {
		v.of, v.bytes = map[subject]verdict{}, 0
	}
	for _, s := range subjects {
		v.of[s], v.bytes = found, v.bytes+bytesPerVerdict+len(s.key)
	}
}

func (v *verdicts) forget() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.of = nil
}

// Merges returns a judge of whether sets can be merged.
func (f *Finder) Merges(scope *pb.Scope) index.Merges {
	m := &merges{verdicts: &f.verdicts, review: subject{trace: table.IndexRows(scope.GetPass()), asOf: scope.GetAsOf(), layout: f.rt.Layout().Version}}
	m.source = f.Source(&pb.ExamineRequest{Scope: scope, Action: recantpb.ResolveAction_RESOLVE_ACTION_MERGE, Purpose: pb.ExamineRequest_REVIEW}, m.knownLarge)
	return m
}

type merges struct {
	*verdicts
	review subject
	source Source
}

func (m *merges) about(key string, txn change.TxnID) subject {
	s := m.review
	s.key, s.txn = key, txn
	return s
}

func (m *merges) knownLarge(key string) bool {
	found, _ := m.find(m.about(key, change.TxnID{}))
	return found.large
}

func (m *merges) known(key string, members []review.Member) (why string, known bool) {
	found, known := m.find(m.about(key, change.TxnID{}))
	for i := 0; i < len(members) && !known; i++ {
		found, known = m.find(m.about("", members[i].Txn))
	}
	return found.why, known
}

// NoMerge names no other key, as its caller may not be allowed to know of it.
func (m *merges) NoMerge(ctx context.Context, key string, members []review.Member) (string, error) {
	if why, known := m.known(key, members); known {
		return why, nil
	}
	set, err := Find(ctx, m.source, key, fewKeys)
	if err != nil {
		return "", err
	} else if !set.TooLarge {
		return m.judge(set), nil
	}
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if why, known := m.known(key, members); known {
		return why, nil
	}
	if set, err = Find(ctx, m.source, key, recantpb.MaxUnitKeys); err != nil {
		return "", err
	}
	return m.judge(set), nil
}

func (m *merges) judge(set *Set) string {
	why := set.Obstacle()
	if why == "" && slices.ContainsFunc(set.Keys, func(e *pb.Examined) bool { return e.GetNoMerge() != "" }) {
		why = "a transaction links it to a conflict that cannot be merged"
	}
	var subjects []subject
	for _, e := range set.Keys {
		for _, member := range e.GetMembers() {
			subjects = append(subjects, m.about("", lookup.TxnOf(member)))
		}
		if len(set.Keys) > 1 || set.TooLarge {
			subjects = append(subjects, m.about(e.GetKey(), change.TxnID{}))
		}
	}
	m.keep(subjects, verdict{why, set.TooLarge})
	return why
}
