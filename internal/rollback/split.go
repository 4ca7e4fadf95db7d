package rollback

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Splitter shares a group's rows of store.Rollbacks among its heirs, the groups that its keys are
// divided into. Cursors are versions or keys, and "all mine up to here are done" is as true of each
// heir as it was of the group. So whatever was under way carries on.
type Splitter struct {
	heirs  int
	heirOf func(key string) int
	give   func(heir int, row store.Row)
	// decided is by the rows of a pass.
	decided map[string]*decided
}

// decided counts each heir's outcomes in one pass, up to one of its rows of decisions. Those never change, and later ones sort later.
type decided struct {
	byHeir  map[int]*pb.Tally
	through string
}

func (s *Splitter) decidedIn(p *pb.Pass) *decided {
	d := partOf(s.decided, table.PassRows(p))
	if d.byHeir == nil {
		d.byHeir = map[int]*pb.Tally{}
	}
	return d
}

// NewSplitter returns a splitter that passes each heir's rows to give.
func NewSplitter(heirs int, heirOf func(key string) int, give func(heir int, row store.Row)) *Splitter {
	return &Splitter{heirs, heirOf, give, map[string]*decided{}}
}

// Split takes the group's rows in order, and then perhaps, in order again, those that were set meanwhile.
// It refuses one that it does not know, rather than lose it.
func (s *Splitter) Split(row store.Row) error {
	id, _, _ := strings.Cut(row.Key, "/")
	under := func(prefix string) bool { return strings.HasPrefix(row.Key, prefix) }
	switch {
	case under(term.RosterRows), under(system.DatedRows): // each heir makes its own
		return nil
	case under(table.SwayList):
		_, key := table.SwayOf(row.Key)
		s.give(s.heirOf(key), row)
		return nil
	case under(term.DeferredRows):
		s.give(s.heirOf(row.Key[len(term.DeferredRows):]), row)
		return nil
	case under(table.LinkingRow(id)) && strings.HasPrefix(id, idPrefix):
		s.give(s.heirOf(record.Prefix+id), row)
		return nil
	case under(table.LinkRows(id)) && strings.HasPrefix(id, idPrefix) && table.IsTieRow(row.Key):
		return s.splitTies(row)
	case under(table.SuspensionRow("")), under(table.LinkRows(id)), under(table.IndexList), row.Key == table.FenceRow(id), row.Key == table.CaughtUpRow(id),
		under(table.TargetRows(&pb.Pass{Id: id, Dry: true})), row.Key == table.MarkingRow, row.Key == table.MarkOrderRow(id):
		for heir := range s.heirs {
			s.give(heir, row)
		}
		return nil
	case under(table.UndoerRows(id)), row.Key == table.SwayedRow(id):
		s.give(s.heirOf(record.Prefix+id), row)
		return nil
	case under(table.ResolveRows(id)):
		s.give(s.heirOf(row.Key[len(table.ResolveRows(id)):]), row)
		return nil
	case row.Key == table.SettledRow(id):
		return s.splitSettled(row)
	case under(table.SkipRows(id)):
		return s.splitSkips(id, row)
	}
	p := &pb.Pass{Id: id, Dry: under(table.PassRows(&pb.Pass{Id: id, Dry: true})), Repairs: true, Again: true}
	if !under(table.TraceRows(p)) && !under(table.IndexRows(p)) {
		p.Repairs, p.Again = false, false
	}
	switch {
	case under(table.OldIndexRows(p)), row.Key == table.OldFiledRow(p):
		return nil
	case under(table.TraceRows(p)), under(table.OldTraceRows(p)):
		s.give(s.heirOf(record.Prefix+id), row)
		return nil
	case under(table.IndexRows(p)):
		prefix := table.IndexRows(p)
		return trace.Divide(store.Row{Key: row.Key[len(prefix):], Value: row.Value}, s.heirs, s.heirOf, func(heir int, part store.Row) {
			s.give(heir, store.Row{Key: prefix + part.Key, Value: part.Value})
		})
	case under(table.DecisionRows(p)):
		return s.splitDecisions(row, s.decidedIn(p))
	case row.Key == table.TallyRow(p):
		return s.splitTally(row, s.decidedIn(p))
	}
	return fmt.Errorf("this build cannot divide the rollback row %q", row.Key)
}

func (s *Splitter) giveMessage(heir int, name string, m interface{ MarshalVT() ([]byte, error) }) {
	if value, _ := m.MarshalVT(); len(value) > 0 { // none of these has a field that can fail
		s.give(heir, store.Row{Key: name, Value: value})
	}
}

// partOf returns an element of parts, which it makes if need be.
func partOf[K comparable, T any](parts map[K]*T, name K) *T {
	if parts[name] == nil {
		parts[name] = new(T)
	}
	return parts[name]
}

func (s *Splitter) splitDecisions(row store.Row, sum *decided) error {
	if row.Key <= sum.through {
		return nil
	}
	sum.through = strings.Clone(row.Key)
	whole, parts := &pb.Decisions{}, map[int]*pb.Decisions{}
	if err := strict.Unmarshal(row.Value, whole); err != nil {
		return err
	}
	listsOf := func(d *pb.Decisions) [6]*[]string {
		return [...]*[]string{&d.Edited, &d.Overtaken, &d.Reverted, &d.AlreadyUndone, &d.Deleted, &d.Linked}
	}
	for i, keys := range listsOf(whole) {
		for _, key := range *keys {
			into := listsOf(partOf(parts, s.heirOf(key)))[i]
			*into = append(*into, key)
		}
	}
	for heir, part := range parts {
		decide.Count(partOf(sum.byHeir, heir), part)
		s.giveMessage(heir, row.Key, part)
	}
	return nil
}

// splitTally comes after its pass's decisions. Those do not say how many targets each key had, so the
// targets are shared in proportion to the keys. Their sum stays exact.
func (s *Splitter) splitTally(row store.Row, sum *decided) error {
	whole := &pb.Tally{}
	if err := strict.Unmarshal(row.Value, whole); err != nil {
		return err
	}
	targetsLeft, keysLeft := whole.GetTargets(), keysIn(whole)
	for heir := range s.heirs {
		part := partOf(sum.byHeir, heir)
		part.Cursor, part.Done, part.DecidedAt, part.First = whole.GetCursor(), whole.GetDone(), whole.GetDecidedAt(), whole.GetFirst()
		if part.Listed, part.Batch, part.BatchKey, part.Large = whole.GetListed(), whole.GetBatch(), whole.GetBatchKey(), whole.GetLarge(); heir == 0 {
			part.InLargeUnits, part.Shared = whole.GetInLargeUnits(), whole.GetShared()
		}
		if keys := keysIn(part); keys > keysLeft {
			return fmt.Errorf("the rollback row %q counts fewer keys than were decided", row.Key)
		} else if keys > 0 {
			high, low := bits.Mul64(targetsLeft, keys)
			part.Targets, _ = bits.Div64(high, low, keysLeft)
			targetsLeft, keysLeft = targetsLeft-part.Targets, keysLeft-keys
		}
		s.giveMessage(heir, row.Key, part)
	}
	if keysLeft > 0 {
		return fmt.Errorf("the rollback row %q counts more keys than were decided", row.Key)
	}
	return nil
}

func (s *Splitter) splitTies(row store.Row) error {
	whole, parts := &pb.Ties{}, map[int]*pb.Ties{}
	if err := strict.Unmarshal(row.Value, whole); err != nil {
		return err
	}
	for _, tie := range whole.GetTies() {
		part := partOf(parts, s.heirOf(tie.GetKey()))
		part.Ties = append(part.Ties, tie)
	}
	for heir, part := range parts {
		s.giveMessage(heir, row.Key, part)
	}
	return nil
}

func keysIn(t *pb.Tally) uint64 { return t.GetReverted() + t.GetConflict() + t.GetAlreadyUndone() }

// splitSettled leaves the counts with the first heir, as only their sums over all groups are ever read.
func (s *Splitter) splitSettled(row store.Row) error {
	whole := &pb.Settled{}
	if err := strict.Unmarshal(row.Value, whole); err != nil {
		return err
	}
	s.give(0, row)
	for heir := 1; heir < s.heirs; heir++ {
		s.giveMessage(heir, row.Key, &pb.Settled{Next: whole.GetNext(), Done: whole.GetDone(), SettledAt: whole.GetSettledAt()})
	}
	return nil
}

func (s *Splitter) splitSkips(job string, row store.Row) error {
	whole, parts := &pb.Skips{}, map[int]*pb.Skips{}
	if err := strict.Unmarshal(row.Value, whole); err != nil {
		return err
	}
	for _, skip := range whole.GetKeys() {
		part := partOf(parts, s.heirOf(skip.GetKey()))
		part.Keys = append(part.Keys, skip)
	}
	for heir, part := range parts {
		s.giveMessage(heir, table.SkipRows(job)+part.Keys[len(part.Keys)-1].GetKey(), part)
	}
	return nil
}
