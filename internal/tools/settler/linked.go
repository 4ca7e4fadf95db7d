package settler

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

const orAlone = `failing that, --alone settles a row with no "op" by itself, after which records may not add up`

// heldRows are those that no set has taken yet, by key.
type heldRows map[string]intake.Row

// take removes a row's set if all of it is there and one transaction can write it. Otherwise it removes only the row, and says why.
func (left heldRows) take(row intake.Row, d *recantpb.ConflictDetail) ([]intake.Row, error) {
	set, key := []intake.Row{row}, row.Write.Key
	if delete(left, key); d.GetMoreLinked() {
		return set, recantpb.Invalidf("transactions link %.100q to more conflicts than one can write, so use an action; %s", key, orAlone)
	}
	for _, c := range d.GetLinked() {
		other, isLeft := left[c.Key]
		if set = append(set, other); !isLeft {
			return set[:1], recantpb.Invalidf("a transaction links %.100q to %.100q, so add or correct that row; %s", key, c.Key, orAlone)
		}
	}
	for _, row := range set {
		delete(left, row.Write.Key)
	}
	return set, nil
}

func (left heldRows) lacks(row intake.Row) bool {
	_, isLeft := left[row.Write.Key]
	return !isLeft
}

func (s *Settler) mayGoAlone(row intake.Row) bool { return s.Alone && row.Item == nil }

// writeHeld commits each set of linked conflicts as one transaction.
func (s *Settler) writeHeld(ctx context.Context) error {
	left := heldRows{}
	for i := range s.held {
		s.held[i].Write.IdempotencyKey = "" // it has had its refusal
		left[s.held[i].Write.Key] = s.held[i]
	}
	for rows := range slices.Chunk(s.held, 2*callsAtOnce) {
		if err := s.writeSets(ctx, slices.DeleteFunc(rows, left.lacks), left); err != nil {
			return err
		}
	}
	return nil
}

func (s *Settler) writeSets(ctx context.Context, rows []intake.Row, left heldRows) (fatal error) {
	details, sets, partial := make([]*recantpb.ConflictDetail, len(rows)), make([][]intake.Row, len(rows)), make([]error, len(rows))
	unread := sideBySide(rows, func(i int, row intake.Row) (err error) {
		details[i], err = s.detail(ctx, row)
		return err
	})
	if err := cmp.Or(unread...); err != nil { // to go on without that row would be to find its set incomplete
		return err
	}
	for i, row := range rows {
		if !left.lacks(row) {
			sets[i], partial[i] = left.take(row, details[i])
		}
	}
	if s.DryRun {
		return s.foresee(ctx, sets, details, partial)
	}
	for i, err := range sideBySide(rows, func(i int, row intake.Row) (err error) {
		switch w := row.Write; {
		case sets[i] == nil:
		case partial[i] == nil:
			_, err = s.Client.Commit(ctx, client.Transaction{Writes: writesOf(sets[i])})
		case s.mayGoAlone(row):
			_, err = s.Client.Resolve(ctx, &recantpb.ResolveRequest{
				Id: s.Rollback, Key: w.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_SET, IfVersion: uint64(w.IfVersion), Value: w.Value, Reason: w.Reason, Alone: true,
			})
		default:
			err = partial[i]
		}
		return err
	}) {
		fatal = graver(fatal, s.count(err, sets[i]...))
	}
	return fatal
}
