// Package settler settles a rollback's conflicts with the values in a file.
package settler

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	batchRows  = 1000
	batchBytes = 8 << 20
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
	// OnFailure is told of each row that fails.
	OnFailure func(intake.Row, error)
	Tally

	open map[string]bool
	// held are the rows that were refused by themselves, as those of linked conflicts are.
	held []intake.Row
}

// Run reads the rows twice: to check them all, and then to write.
func (s *Settler) Run(ctx context.Context, rows iter.Seq2[intake.Row, error]) error {
	if err := s.check(rows); err != nil {
		return err
	}
	list := &recantpb.ListConflictsRequest{Id: s.Rollback, State: recantpb.ConflictState_CONFLICT_STATE_OPEN, Limit: recantpb.MaxPageRows}
	for c, err := range s.Client.Conflicts(ctx, list) {
		if err != nil {
			return err
		}
		if _, inFile := s.open[c.Key]; inFile {
			s.open[c.Key] = true
		}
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

func isBlank(row intake.Row) bool { return row.Item == nil && row.Write.Value == nil }

func (s *Settler) check(rows iter.Seq2[intake.Row, error]) error {
	s.open = map[string]bool{}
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
	case len(s.open) == 0:
		return recantpb.Invalidf(`no row has a "value"; give one to each conflict that is to be settled`)
	}
	return nil
}

func (s *Settler) checkRow(row intake.Row) (err error) {
	w := row.Write
	switch _, again := s.open[w.Key]; {
	case row.Err != nil:
		return row.Err
	case again:
		return recantpb.Invalidf("%.100q has an earlier row too; keep one", w.Key)
	case w.IfVersion == 0:
		return recantpb.Invalidf(`the row needs "if_version"`)
	case w.Op != client.OpDelete:
		_, err = jsondoc.Compact(w.Value)
	}
	if s.open[w.Key] = false; err != nil {
		return err
	}
	return recantpb.CheckRequired("the key", w.Key, recantpb.MaxKeyBytes)
}

func (s *Settler) fail(row intake.Row, err error) {
	s.Failed++
	s.OnFailure(row, err)
}

// count returns the errors that are no fault of the rows, and so end the run.
func (s *Settler) count(err error, rows ...intake.Row) error {
	switch client.CodeOf(err) {
	case client.CodeUnavailable, client.CodeOverloaded, client.CodeOutcomeUnknown, client.CodeUnauthenticated:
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

func writesOf(rows []intake.Row) (writes []client.Write) {
	for _, row := range rows {
		writes = append(writes, row.Write)
	}
	return writes
}

func (s *Settler) write(ctx context.Context, rows []intake.Row) (fatal error) {
	var open []intake.Row
	for _, row := range rows {
		if s.open[row.Write.Key] {
			open = append(open, row)
		} else if err := s.checkSettled(ctx, row); err == nil {
			s.Unchanged++
		} else if err := s.count(err, row); err != nil {
			return err
		}
	}
	for i, result := range s.Client.Write(ctx, writesOf(open)) {
		if client.CodeOf(result.Err) == client.CodeInvalid {
			s.held = append(s.held, open[i])
		} else if err := s.count(result.Err, open[i]); err != nil && client.CodeOf(fatal) != client.CodeOutcomeUnknown {
			fatal = err
		}
	}
	return fatal
}

func (s *Settler) detail(ctx context.Context, row intake.Row) (*recantpb.ConflictDetail, error) {
	return s.Client.Conflict(ctx, &recantpb.GetConflictRequest{Id: s.Rollback, Key: row.Write.Key, Limit: 1})
}

// checkSettled is for a row whose key has no open conflict. It passes if an earlier run could have written it.
func (s *Settler) checkSettled(ctx context.Context, row intake.Row) error {
	d, err := s.detail(ctx, row)
	if err != nil {
		return err
	}
	var value []byte
	if row.Write.Op != client.OpDelete {
		value, _ = jsondoc.Compact(row.Write.Value) // it has been checked
	}
	if d.Conflict.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN || !bytes.Equal(value, d.Current.GetValue()) {
		return recantpb.Invalidf("the conflict on %.100q was already resolved; to change the record again, write to it", row.Write.Key)
	}
	return nil
}

// writeHeld commits each set of linked conflicts as one transaction.
func (s *Settler) writeHeld(ctx context.Context) error {
	left := map[string]intake.Row{}
	for _, row := range s.held {
		row.Write.IdempotencyKey = "" // it has had its refusal
		left[row.Write.Key] = row
	}
	for _, held := range s.held {
		row, isLeft := left[held.Write.Key]
		if !isLeft {
			continue
		}
		set, err := s.writeSet(ctx, row, left)
		if err := s.count(err, set...); err != nil {
			return err
		}
		for _, row := range set {
			delete(left, row.Write.Key)
		}
	}
	return nil
}

// writeSet returns the rows that share one's fate.
func (s *Settler) writeSet(ctx context.Context, row intake.Row, left map[string]intake.Row) ([]intake.Row, error) {
	set, w := []intake.Row{row}, row.Write
	d, err := s.detail(ctx, row)
	if err != nil {
		return set, err
	}
	missing := slices.IndexFunc(d.Linked, func(c *recantpb.LinkedConflict) bool { return left[c.Key].Write.Key == "" })
	switch tooMany := d.MoreLinked || len(d.Linked) >= recantpb.MaxTransactionWrites; {
	case missing < 0 && !tooMany:
		for _, c := range d.Linked {
			set = append(set, left[c.Key])
		}
		_, err = s.Client.Commit(ctx, client.Transaction{Writes: writesOf(set)})
	case s.Alone && row.Item == nil:
		_, err = s.Client.Resolve(ctx, &recantpb.ResolveRequest{
			Id: s.Rollback, Key: w.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, IfVersion: uint64(w.IfVersion), Value: w.Value, Reason: w.Reason, Alone: true,
		})
	case tooMany:
		err = recantpb.Invalidf("transactions link %.100q to more conflicts than one can write; %s", w.Key, orAlone)
	default:
		err = recantpb.Invalidf("a transaction links %.100q to %.100q, whose row is missing or has failed; %s", w.Key, d.Linked[missing].Key, orAlone)
	}
	return set, err
}

const orAlone = `--alone settles a row with no "op" by itself, after which records may not add up`
