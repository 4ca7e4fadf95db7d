// Package settler settles a rollback's conflicts with the values in a file.
package settler

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/tools/foresight"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	batchRows   = 1000
	batchBytes  = 8 << 20
	readRows    = 250
	callsAtOnce = 16
)

// ErrRefused says that some rows could not be read, and so nothing was written.
var ErrRefused = errors.New("the file has rows that cannot be read")

// Tally counts rows.
type Tally struct {
	Resolved int `json:"resolved"`
	// Unchanged rows have no open conflict, and their records have their values already.
	Unchanged int `json:"unchanged"`
	// Blank rows have no value.
	Blank  int `json:"blank"`
	Failed int `json:"failed"`
}

// Settler is one run through a file.
type Settler struct {
	Client   *client.Client
	Rollback string
	// Alone settles a linked conflict by itself, if its set cannot be settled whole.
	Alone bool
	// DryRun writes nothing, and counts as resolved the rows that would be. OnForeseen, if set, is told what each would do to its record.
	DryRun     bool
	OnForeseen func(row intake.Row, before, after []byte)
	// OnFailure is told of each row that fails.
	OnFailure func(intake.Row, error)
	Tally

	grant service.Grant
	// guards is set in a dry run.
	guards *foresight.Guards
	// states has each row's key. One with no conflict has no state.
	states map[string]recantpb.ConflictState
	// bare has the rows that must be compared with their records before any is written, by key.
	bare map[string]intake.Row
	// held are the rows that were refused by themselves, as those of linked conflicts are.
	held []intake.Row
}

// Run reads the rows twice: to check them all, and then to write.
func (s *Settler) Run(ctx context.Context, rows iter.Seq2[intake.Row, error]) (err error) {
	if s.grant, err = service.AskGrant(ctx, s.Client.Service()); err != nil {
		return err
	}
	if s.DryRun {
		if s.guards, err = foresight.AskGuards(ctx, s.Client); err != nil {
			return err
		}
	}
	if err := s.check(rows); err != nil {
		return err
	}
	if err := s.checkConflicts(ctx); err != nil {
		return err
	}
	var batch []intake.Row
	size := 0
	for row, err := range rows {
		if err != nil {
			return err
		}
		if !isBlank(row) {
			batch, size = append(batch, row), size+len(row.Write.Value)
		}
		if len(batch) == batchRows || size > batchBytes {
			if err := s.write(ctx, batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	if err := s.write(ctx, batch); err != nil {
		return err
	}
	return s.writeHeld(ctx)
}

// checkConflicts finds each row's conflict.
func (s *Settler) checkConflicts(ctx context.Context) error {
	list := &recantpb.ListConflictsRequest{Id: s.Rollback, Limit: recantpb.MaxPageRows, Values: len(s.bare) > 0}
	for c, err := range s.Client.Conflicts(ctx, list) {
		if err != nil {
			return err
		}
		if _, inFile := s.states[c.Key]; inFile {
			s.states[c.Key] = c.State
		}
		if row, isBare := s.bare[c.Key]; isBare && c.State == recantpb.ConflictState_CONFLICT_STATE_OPEN {
			before := c.Before.GetValue()
			if len(before) == 0 && len(c.Current.GetValue()) == 0 {
				before = c.Bad.GetValue() // nothing else shows the record's form
			}
			if err := row.CheckReplaces(before, c.Current.GetValue()); err != nil {
				s.fail(row, err)
			}
		}
	}
	if s.bare = nil; s.Failed > 0 {
		return ErrRefused
	}
	return nil
}

func isBlank(row intake.Row) bool { return row.Item == nil && row.Write.Value == nil }

func (s *Settler) check(rows iter.Seq2[intake.Row, error]) error {
	s.states, s.bare = map[string]recantpb.ConflictState{}, map[string]intake.Row{}
	for row, err := range rows {
		if err != nil {
			return err
		}
		if row.Err == nil && isBlank(row) {
			s.Blank++
		} else if err := s.checkRow(row); err != nil {
			s.fail(row, err)
		}
	}
	switch {
	case s.Failed > 0:
		return ErrRefused
	case len(s.states) == 0:
		return recantpb.Invalidf(`no row has a "value"; give one to each conflict that is to be settled`)
	}
	return nil
}

func (s *Settler) checkRow(row intake.Row) error {
	w := row.Write
	switch _, again := s.states[w.Key]; {
	case row.Err != nil:
		return row.Err
	case again:
		return recantpb.Invalidf("%.100q has an earlier row too; keep one", w.Key)
	case row.Together != "":
		return recantpb.Invalidf(`rows are settled together only as their conflicts are linked; to obey "together", import the rows with "resolves"`)
	case w.IfVersion == 0:
		return recantpb.Invalidf(`the row needs "if_version"`)
	}
	if s.states[w.Key] = 0; row.Bare {
		s.bare[w.Key] = row
	}
	return s.grant.CheckWrite(&recantpb.Write{
		Resolves: s.Rollback, Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: uint64(w.IfVersion), Overwrite: w.Overwrite, Unconditional: w.Unconditional,
		Actor: w.Actor, Run: w.Run, Reason: w.Reason, IdempotencyKey: []byte(w.IdempotencyKey),
		Reads: row.Item.GetReads(), Scans: row.Item.GetScans(), ReadSets: row.Item.GetReadSets(),
	})
}

func (s *Settler) fail(row intake.Row, err error) {
	s.Failed++
	s.OnFailure(row, err)
}

// count returns the errors that are no fault of the rows, and so end the run.
func (s *Settler) count(err error, rows ...intake.Row) error {
	switch client.CodeOf(err) {
	case client.CodeUnavailable, client.CodeOverloaded, client.CodeOutcomeUnknown, client.CodeUnauthenticated, client.CodeForbidden:
		return err
	default:
	}
	for _, row := range rows {
		if err != nil {
			s.fail(row, err)
		} else {
			s.Resolved++
		}
	}
	return nil
}

// graver prefers an error that leaves an outcome unknown.
func graver(a, b error) error {
	if client.CodeOf(b) == client.CodeOutcomeUnknown {
		return b
	}
	return cmp.Or(a, b)
}

func writesOf(rows []intake.Row) (writes []client.Write) {
	for _, row := range rows {
		writes = append(writes, row.Write)
	}
	return writes
}

func (s *Settler) write(ctx context.Context, rows []intake.Row) (fatal error) {
	var open, settled []intake.Row
	for _, row := range rows {
		switch s.states[row.Write.Key] {
		case recantpb.ConflictState_CONFLICT_STATE_OPEN:
			open = append(open, row)
		case recantpb.ConflictState_CONFLICT_STATE_RESOLVED:
			settled = append(settled, row)
		default:
			s.fail(row, recantpb.Errorf(client.CodeNotFound, "%.100q is not among the conflicts of rollback %s that this token may see", row.Write.Key, s.Rollback))
		}
	}
	for some := range slices.Chunk(settled, readRows) {
		if err := s.checkSettled(ctx, some); err != nil {
			return err
		}
	}
	if s.DryRun { // only a conflict's detail tells whether it is linked
		s.held = append(s.held, open...)
		return nil
	}
	for i, result := range s.Client.Write(ctx, writesOf(open)) {
		if client.CodeOf(result.Err) == client.CodeInvalid {
			s.held = append(s.held, open[i])
		} else {
			fatal = graver(fatal, s.count(result.Err, open[i]))
		}
	}
	return fatal
}

func (s *Settler) detail(ctx context.Context, row intake.Row) (*recantpb.ConflictDetail, error) {
	return s.Client.Conflict(ctx, &recantpb.GetConflictRequest{Id: s.Rollback, Key: row.Write.Key, Limit: 1})
}

// sideBySide makes a call for each row, and returns their errors.
func sideBySide(rows []intake.Row, call func(int, intake.Row) error) []error {
	errs := make([]error, len(rows))
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for i, row := range rows {
		calls.Go(func() error {
			errs[i] = call(i, row)
			return nil
		})
	}
	_ = calls.Wait() // none returns an error
	return errs
}

// checkSettled is for rows whose conflicts are resolved. One passes if an earlier run could have written it.
func (s *Settler) checkSettled(ctx context.Context, rows []intake.Row) error {
	var keys []string
	for _, row := range rows {
		keys = append(keys, row.Write.Key)
	}
	found, err := s.Client.GetMany(ctx, keys)
	if client.CodeOf(err) == client.CodeForbidden { // a resolver need not be a reader
		found = make([]client.Record, len(rows))
		err = cmp.Or(sideBySide(rows, func(i int, row intake.Row) error {
			d, err := s.detail(ctx, row)
			found[i].Value = d.GetCurrent().GetValue()
			return err
		})...)
	}
	if err != nil {
		return err
	}
	for i, row := range rows {
		if leavesAsIs(row.Write, found[i].Value) {
			s.Unchanged++
		} else {
			s.fail(row, recantpb.Invalidf("the conflict on %.100q was already resolved; to change the record again, write to it", row.Write.Key))
		}
	}
	return nil
}

func leavesAsIs(w client.Write, current []byte) bool {
	if w.Op == client.OpDelete || len(current) == 0 {
		return w.Op == client.OpDelete && len(current) == 0
	}
	value, err := valueAfter(w, current)
	return err == nil && bytes.Equal(value, current)
}

// valueAfter returns what a write would make of a value.
func valueAfter(w client.Write, current []byte) ([]byte, error) {
	if w.Op == client.OpDelete {
		return nil, nil
	}
	value, err := jsondoc.Compact(w.Value)
	switch {
	case err != nil || w.Op != client.OpPatch:
		return value, err
	case len(current) == 0:
		return nil, recantpb.Errorf(client.CodeNotFound, "%.100q is deleted, so it cannot be patched", w.Key)
	}
	return delta.Apply(nil, current, jsondoc.Patch(nil, current, value))
}
