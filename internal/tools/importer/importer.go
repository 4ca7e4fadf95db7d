// Package importer writes a file's rows to a cluster, once they have all passed, so that running it again adds no versions.
//
// It keeps no record of its progress. A row is skipped if it would leave its key
// as it is, so the cluster is the record, whenever and wherever the import is run again. That
// needs each key to come only once, so a second row for a key is refused.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/tools/foresight"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// At most batchesInFlight+2 batches are in memory: about 100 MiB.
const (
	batchRows       = 2000
	batchBytes      = 8 << 20
	batchesInFlight = 8
)

// Options say how to treat the rows.
type Options struct {
	// Replay sends every row as it is, in order, even several for one key. It is not safe to repeat.
	Replay bool
	// DryRun checks the rows against their records, and writes nothing.
	DryRun bool
	// Recreate lets a row bring back a record that was deleted.
	Recreate bool
	// Checked, if set, is told how many rows have been checked, before any is written.
	Checked func(rows int)

	grant service.Grant
	// keepsDeleted says that the cluster can refuse an overwrite of a deleted record.
	keepsDeleted bool
	// guards has the counts of one pass.
	guards *foresight.Guards
	// replayChecked says that every row of a replay has passed. The records may from then on be of its own making.
	replayChecked bool
}

// Outcome is what became of a row. If it has no Err and is not Unchanged, it was written.
type Outcome struct {
	intake.Row
	Unchanged bool
	// Deleted says that the row failed because its record was deleted.
	Deleted bool
	// found is the row's record, if that was read.
	found client.Record
	// breach is a guard's refusal of an unchanged row, should its set write it.
	breach error
}

// ErrRefused says that nothing was written, because of the rows that were reported.
var ErrRefused = errors.New("some rows failed, so nothing was written")

// Run checks every row as a dry run does. If any fails, it reports just those and returns ErrRefused, unless the file
// is read with Skipping. Then it writes the rows, and reports their outcomes in the file's order, a batch at a time,
// with the sets that go together last.
// It stops at a failure that the rows to come would share. Rows after the last that it reported may have been written.
func Run(ctx context.Context, c *client.Client, file *intake.File, o Options, report func([]Outcome)) (err error) {
	if o.grant, err = service.AskGrant(ctx, c.Service()); err != nil {
		return err
	}
	routes, err := c.Service().Routes(ctx, &recantpb.RoutesRequest{})
	if err != nil {
		return err
	}
	o.keepsDeleted = routes.KeepsDeleted
	if !o.DryRun {
		if err := o.check(ctx, c, file, report); err != nil {
			return err
		}
		o.replayChecked = o.Replay && !file.Skipping()
	}
	return o.pass(ctx, c, file.Rows, report)
}

func (o Options) check(ctx context.Context, c *client.Client, file *intake.File, report func([]Outcome)) error {
	o.DryRun = true
	o.Replay = o.Replay || file.Skipping() // the file must be readable to its end, and the next pass judges its rows
	var refused error
	rows := 0
	err := o.pass(ctx, c, file.Rows, func(batch []Outcome) {
		rows += len(batch)
		if failed := slices.DeleteFunc(batch, func(row Outcome) bool { return row.Err == nil }); len(failed) > 0 && !file.Skipping() {
			refused = ErrRefused
			report(failed)
		}
		if o.Checked != nil {
			o.Checked(rows)
		}
	})
	return cmp.Or(err, refused)
}

// pass goes through the file once.
func (o Options) pass(ctx context.Context, c *client.Client, rows iter.Seq2[intake.Row, error], report func([]Outcome)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	if o.guards, err = foresight.AskGuards(ctx, c); err != nil {
		return err
	}
	inFlight := batchesInFlight
	if o.Replay && !o.DryRun {
		inFlight = 1
	}
	// The reader is not waited for, since nothing can interrupt a read from a pipe.
	started, readErr := make(chan chan []Outcome, inFlight-1), error(nil)
	go func() {
		defer close(started)
		readErr = inBatches(rows, !o.Replay, func(batch []Outcome) bool {
			done := make(chan []Outcome, 1)
			select {
			case started <- done:
				go func() {
					if batch[0].Together == "" {
						o.apply(ctx, c, batch)
					} else {
						o.applyTogether(ctx, c, batch)
					}
					done <- batch
				}()
				return true
			case <-ctx.Done():
				return false
			}
		})
	}()
	for {
		select {
		case <-ctx.Done():
			return errInterrupted
		case done, more := <-started:
			if !more && ctx.Err() != nil {
				return errInterrupted
			} else if !more {
				return readErr
			}
			batch := <-done
			if ctx.Err() != nil {
				return errInterrupted
			}
			batch, err := untilStop(batch)
			if report(batch); err != nil {
				return err
			}
		}
	}
}

var errInterrupted = recantpb.Errorf(client.CodeOutcomeUnknown, "the import was interrupted")

// stopsAll reports whether a failure is not the row's own.
func stopsAll(err error) bool {
	switch client.CodeOf(err) {
	case client.CodeUnauthenticated, client.CodeActorSuspended, client.CodeOverloaded, client.CodeUnavailable, client.CodeOutcomeUnknown:
		return true
	}
	return false
}

func untilStop(batch []Outcome) ([]Outcome, error) {
	for i, row := range batch {
		if stopsAll(row.Err) {
			return batch[:i], fmt.Errorf("line %d: %w", row.Line, row.Err)
		}
	}
	return batch, nil
}

// inBatches passes on batches that are not empty, until the rows end or send reports false.
// Each set of rows that go together is a batch of its own, and is held until the file has been read to its end.
func inBatches(rows iter.Seq2[intake.Row, error], keysOnce bool, send func([]Outcome) bool) (err error) {
	// Hashes take about 30 bytes a key. Should two collide, the row is refused, and a rerun has another seed.
	seed, lines := maphash.MakeSeed(), map[uint64]int{}
	batch, size := make([]Outcome, 0, batchRows), 0
	var sets [][]Outcome
	placeOfSet, unreadLine := map[string]int{}, 0
	var row intake.Row
	for row, err = range rows {
		if err != nil {
			break
		}
		if row.Err == nil && row.Write.Key != "" {
			hash := maphash.String(seed, row.Write.Key)
			if first, repeated := lines[hash]; repeated && keysOnce {
				row.Err = recantpb.Invalidf("%.100q is on line %d too; to apply several rows to a key, use --replay", row.Write.Key, first)
			} else if repeated {
				row.Err = recantpb.Invalidf("%.100q is in a set on line %d, which is written last, so no later row may have it", row.Write.Key, first)
			} else if keysOnce || row.Together != "" {
				lines[hash] = row.Line
			}
		}
		if row.Together != "" {
			place, begun := placeOfSet[row.Together]
			if !begun {
				place, sets = len(sets), append(sets, nil)
			}
			placeOfSet[row.Together], sets[place] = place, append(sets[place], Outcome{Row: row})
			continue
		}
		if row.Err != nil && row.Item == nil {
			unreadLine = row.Line
		}
		batch, size = append(batch, Outcome{Row: row}), size+len(row.Write.Key)+len(row.Write.Value)
		if len(batch) == batchRows || size >= batchBytes {
			if !send(batch) {
				return nil
			}
			batch, size = make([]Outcome, 0, batchRows), 0
		}
	}
	if len(batch) > 0 && !send(batch) || err != nil {
		return err
	}
	for _, set := range sets {
		if unreadLine != 0 && set[0].Err == nil {
			set[0].Err = recantpb.Invalidf("line %d cannot be read, and may belong together with this row; mend it or remove it", unreadLine)
		}
		if !send(set) {
			break
		}
	}
	return nil
}
