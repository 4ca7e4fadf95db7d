package list

import (
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cursor"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Position is a position in one of a rollback's lists. Its cursors name their pass, so a plan's list
// can be read to its end after the plan has been started.
type Position struct {
	Record *record.Record
	Pass   *pb.Pass
	At     cursor.Cursor

	query []byte
}

// The first byte of a cursor's key.
const (
	dryTag  = "p"
	realTag = "r"
)

// Open returns the position that a cursor names, or the start. The cursor holds only for the same filter.
func (s *Lists) Open(ctx context.Context, id string, filter []byte, text string) (*Position, error) {
	rec, err := s.rollbacks.LoadLinked(ctx, id)
	if err != nil {
		return nil, err
	}
	l := &Position{Record: rec, Pass: s.rollbacks.Traced(rec), query: fmt.Appendf(filter, " %q", id)}
	if text == "" {
		return l, nil
	}
	if l.At, err = cursor.Decode(text, l.query); err != nil {
		return nil, err
	}
	if key := l.At.Key; key != "" {
		l.Pass.Dry, l.At.Key = key[:1] == dryTag, key[1:]
	}
	return l, s.rt.Clock().Admit(ctx, l.At.AsOf)
}

// OpenTraced is Open for a list that is read from the trace. The first page fixes its moment,
// which is asOf or, given zero, the present. Its pass is the rollback's at that moment, so a plan's list never changes.
func (s *Lists) OpenTraced(ctx context.Context, after hlc.Timestamp, id string, filter []byte, text string, asOf hlc.Timestamp) (*Position, error) {
	l, err := s.Open(ctx, id, filter, text)
	if err == nil && l.At.AsOf == 0 {
		err = s.fixMoment(ctx, l, after, asOf)
	}
	if err != nil {
		return nil, err
	}
	if l.IsEmpty() {
		return l, nil
	}
	return l, s.trace.AwaitReadable(ctx, l.Pass, l.At.AsOf)
}

func (s *Lists) fixMoment(ctx context.Context, l *Position, after, asOf hlc.Timestamp) (err error) {
	switch {
	case asOf != 0:
		l.At.AsOf, err = asOf, s.rt.Clock().Admit(ctx, asOf)
	case l.IsEmpty():
		l.At.AsOf = l.Record.Version
	default:
		if _, err = s.rollbacks.RulesSince(ctx, l.Pass); err == nil { // so that a job can be given this moment
			l.At.AsOf, err = s.trace.Now(ctx, l.Record, after)
		}
	}
	if err != nil || asOf == 0 && !l.Pass.GetDry() {
		return err
	}
	then, err := s.rollbacks.StateAt(ctx, l.Record, l.At.AsOf)
	if then != 0 {
		l.Pass.Dry = then == record.Planning || then == record.Planned
	}
	if err == nil && !l.Pass.GetDry() && l.Record.Pass().GetDry() { // the plan has been started or cancelled since it was loaded
		l.Record, err = s.rollbacks.Load(ctx, l.Record.ID)
	}
	return err
}

// IsEmpty reports whether the list is an abandoned plan's, whose trace must not be begun.
func (l *Position) IsEmpty() bool {
	return l.Record.Abandoned && (!l.Pass.GetDry() || l.Record.Linking())
}

func (l *Position) cursor() string {
	at, tag := l.At, realTag
	if l.Pass.GetDry() {
		tag = dryTag
	}
	at.Key = tag + at.Key
	return cursor.Encode(at, l.query)
}

// CursorAt returns the cursor for the page that starts at a key. An empty key is the end of the list.
func (l *Position) CursorAt(next string) string {
	if l.At.Key = next; next == "" {
		return ""
	}
	return l.cursor()
}

// Scope returns the conflicts that pass a filter, as of the position's moment.
func (l *Position) Scope(filter *recantpb.ConflictFilter, by records.Author) *pb.Scope {
	return &pb.Scope{Pass: l.Pass, Targets: l.Record.Targets(), AsOf: uint64(l.At.AsOf), Filter: filter, Caller: by.Caller()}
}
