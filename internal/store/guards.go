package store

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// The rows of guards among the Suspensions, since format 5. Package gate has their meaning.
const (
	GuardsRow          = "\xffguards"
	GuardsVersionRow   = "\xffguards-version"
	OwedSuspensionsRow = "\xffowed"
)

// GuardCounts counts changes and breaches for guards. A count of changes begins with some record's key, whose heir gets it.
const GuardCounts Table = 18

// BreachRows begins the rows of breaches, which sort after every day's counts. The first heir gets
// them, as a transaction's breach is noted in its anchor's group, and may be of another group's key.
const BreachRows = "\xff"

func divideGuardCounts(_ int, heirOf func(string) int, give func(int, Table, Row)) RowDivider {
	return func(t Table, row Row) error {
		heir := 0
		if !strings.HasPrefix(row.Key, BreachRows) {
			r := codec.NewReader(row.Value)
			heir = heirOf(string(r.Bytes()))
		}
		give(heir, t, row)
		return nil
	}
}

// Spend counts work that the Writer does not see, as if it had read so many bytes.
func (w *Writer) Spend(bytes int) { w.work += bytes }

// Hold says that a change cannot be judged until something has been learnt with no lock held. Nothing has been written for it.
type Hold struct {
	Why *recantpb.Error
	// Until is closed when it is worth asking again. If it is nil, the change fails with Why.
	Until <-chan struct{}
	// AtMost, unless it is zero, is when to ask again in any case.
	AtMost time.Duration
}

func (h *Hold) Error() string { return h.Why.Error() }

func (h *Hold) Unwrap() error { return h.Why }

// IsHeld reports whether an error is a Hold.
func IsHeld(err error) bool {
	_, is := errors.AsType[*Hold](err)
	return is
}

func (h *Hold) await(ctx context.Context) error {
	if h.Until == nil {
		return h.Why
	}
	var enough <-chan time.Time
	if h.AtMost > 0 {
		enough = time.After(h.AtMost)
	}
	select {
	case <-enough:
		return nil
	case <-h.Until:
		return nil
	case <-ctx.Done():
		return h.Why
	}
}
