package resolve

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// keysAtOnce bounds the work of one call to a group.
const keysAtOnce = 1000

// ExamineWrites gives a finding to each of some writes that name a rollback in `resolves`. A unit has a single write, or is
// a transaction. Without mayWrite, every key must have an open conflict. After an error none of them may be sent on.
//
// A refusal goes in the finding, as only the key's leader knows whether an earlier attempt has had another outcome.
func (s *Resolver) ExamineWrites(ctx context.Context, by records.Author, id string, units []*recantpb.TransactRequest, mayWrite bool) error {
	err := s.examineWrites(ctx, by, strings.Clone(id), units, mayWrite)
	refusal := records.FinalRefusal(err)
	if err == nil {
		return nil
	} else if refusal == nil {
		return system.BeforeWriting(err)
	}
	if refusal.Code == recantpb.Code_CODE_NOT_FOUND { // from a write, that would be about its record
		refusal = recantpb.Invalidf("resolves: %s", refusal.Message)
	}
	for _, unit := range units {
		for _, w := range unit.Writes {
			w.Finding = &recantpb.ConflictFinding{Refusal: refusal}
		}
	}
	return nil
}

func (s *Resolver) examineWrites(ctx context.Context, by records.Author, id string, units []*recantpb.TransactRequest, mayWrite bool) error {
	x := &examination{mayWrite: mayWrite, within: by.Prefixes, trace: s.trace, keys: map[string]*pb.Examined{}}
	var all []string
	for _, unit := range units {
		x.largestUnit = max(x.largestUnit, len(unit.Writes))
		for _, w := range unit.Writes {
			all, by.After = append(all, strings.Clone(w.Key)), max(by.After, records.NewestRead(w))
		}
		for _, check := range unit.Checks {
			all = append(all, strings.Clone(check.Key))
		}
	}
	slices.Sort(all)
	_, scope, err := s.traceToNow(ctx, id, by.After)
	if err != nil {
		return err
	}
	x.scope, scope.Caller = scope, by.Caller()
	x.source = s.linked.Source(&pb.ExamineRequest{Scope: scope, Action: keep, Purpose: pb.ExamineRequest_WRITE}, func(key string) bool {
		set := x.knownSet(key)
		return set != nil && set.TooLarge
	})
	for keys := range slices.Chunk(slices.Compact(all), keysAtOnce) {
		found, err := x.source.Examine(ctx, keys, 0)
		if err != nil {
			return err
		}
		for _, e := range found {
			x.keys[e.GetKey()] = e
		}
	}
	work, each := errgroup.WithContext(ctx)
	work.SetLimit(setsAtOnce)
	for _, unit := range units {
		work.Go(func() error { return x.giveFindings(each, unit.Writes) })
	}
	if err := work.Wait(); err != nil {
		return err
	}
	return x.checkSources(ctx, units)
}

// examination is what one call has learnt of a rollback's conflicts.
type examination struct {
	mayWrite bool
	// within has the caller's prefixes.
	within      []string
	largestUnit int

	trace  list.Trace
	scope  *pb.Scope
	source linked.Source
	keys   map[string]*pb.Examined
	// sets has a *linked.Set for each key that has been found in one.
	sets sync.Map
}

// giveFindings makes resolves of all a unit's writes if one settles a conflict. They all read the version
// that it replaces, so any that stayed an edit would become a new conflict.
func (x *examination) giveFindings(ctx context.Context, unit []*recantpb.Write) (err error) {
	settles := slices.ContainsFunc(unit, func(w *recantpb.Write) bool { return x.keys[w.Key].GetConflict() != nil })
	large, written := len(unit) > recantpb.MaxTransactionWrites, make(map[string]bool, len(unit))
	for _, w := range unit {
		written[w.Key] = true
	}
	for _, w := range unit {
		e := x.keys[w.Key]
		w.Finding = &recantpb.ConflictFinding{Head: e.GetHead(), Settles: settles, Reads: olderReads(e.GetDraft()), Onset: e.GetDraft().GetOnset(), Large: large}
		if large && !settles {
			w.Finding.Refusal = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "the transaction settles no conflict, so it may have only %d writes", recantpb.MaxTransactionWrites)
		} else if e.GetConflict() == nil && !x.mayWrite {
			w.Finding.Refusal = recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "rollback %s has no open conflict on %.100q, and any other write needs the writer role", w.Resolves, w.Key)
		} else if w.Finding.Refusal, err = x.checkWhole(ctx, e, written); err != nil {
			return err
		}
	}
	return nil
}

// checkWhole refuses a unit that leaves out a conflict which is linked to one of its own. It names no other key, as that may be beyond the token.
func (x *examination) checkWhole(ctx context.Context, e *pb.Examined, written map[string]bool) (_ *recantpb.Error, err error) {
	if len(e.GetMembers()) == 0 && !e.GetTooMuch() {
		return nil, nil
	}
	set := x.knownSet(e.GetKey())
	if set == nil {
		if set, err = linked.Find(ctx, x.source, e.GetKey(), recantpb.MaxUnitKeys); err != nil {
			return nil, err
		}
		for _, member := range set.Keys {
			x.sets.Store(member.GetKey(), set)
		}
	}
	if set.TooLarge || slices.ContainsFunc(set.Keys, func(other *pb.Examined) bool { return !written[other.GetKey()] }) {
		return recantpb.Invalidf("a transaction links %.100q to other conflicts; write them all in one transaction, "+
			"or use the action set with others (--others) or alone (--alone)", e.GetKey()), nil
	}
	return nil, nil
}

func (x *examination) knownSet(key string) *linked.Set {
	known, _ := x.sets.Load(key)
	set, _ := known.(*linked.Set)
	return set
}
