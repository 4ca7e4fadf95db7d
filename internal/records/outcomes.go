package records

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Outcome is the one answer that a request gets, however often it is sent.
type Outcome struct {
	// Version is the one at which the request left its record, or zero.
	Version hlc.Timestamp
	Refusal *recantpb.Error
	// Body is a digest of what was asked, which tells a repeat from another request with the same key.
	Body uint32
}

// A shelf holds the rows of one period of hlc.RetryWindow, and is dropped whole. It begins their keys.
type shelf uint32

const (
	// namesKeys marks a shelf whose rows end in their record's key. Those of release 0.1.0 end in 32 bits of its hash.
	namesKeys shelf = 1 << 31
	// shelvesRow lists the shelves that are kept, in order. A jump of the time leaves gaps between them.
	shelvesRow = "\xff\xff\xff\xff"
	// maxShelves bounds the table, and a look-up, if no leader ever runs for long enough to see a shelf expire.
	maxShelves = 8

	shelfBytes, requestIDBytes, outcomeBytes = 4, 8, 12
)

func shelfAt(t hlc.Timestamp) shelf { return namesKeys | shelf(t/hlc.Timestamp(hlc.RetryWindow)) }

func (s shelf) prefix() string { return string(binary.BigEndian.AppendUint32(nil, uint32(s))) }

func (s shelf) rowKey(key string, request uint64) string {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, 64), uint32(s))
	b = binary.BigEndian.AppendUint64(b, request)
	if s&namesKeys == 0 {
		return string(binary.BigEndian.AppendUint32(b, uint32(xxhash.Sum64String(key)>>32)))
	}
	return string(append(b, key...))
}

// KeyOfRetryRow returns the record that a row of store.Retries is about. When a group is divided, every heir needs the other rows.
func KeyOfRetryRow(row store.Row) (key string, ok bool) {
	if len(row.Key) <= shelfBytes+requestIDBytes || shelf(binary.BigEndian.Uint32([]byte(row.Key)))&namesKeys == 0 {
		return "", false
	}
	return row.Key[shelfBytes+requestIDBytes:], true
}

// Outcomes is a group's memory of the requests about its records, for one transaction. It keeps each for at least hlc.RetryWindow.
type Outcomes struct {
	writer *store.Writer
	group  *store.Group
	clock  *hlc.Clock
	// shelves is nil until it is needed.
	shelves []shelf
}

// Outcomes is for those who judge requests in transactions of their own.
func (s *Records) Outcomes(r *replica.Replica, w *store.Writer) *Outcomes {
	return &Outcomes{writer: w, group: r.Store(), clock: s.router.Clock()}
}

// Find returns what an earlier attempt at a request was answered, or nil.
func (t *Outcomes) Find(key string, request uint64) (*Outcome, error) {
	if err := t.load(); err != nil {
		return nil, err
	}
	for _, s := range slices.Backward(t.shelves) {
		if s&namesKeys == 0 {
			continue
		}
		row, err := t.writer.Row(store.Retries, s.rowKey(key, request))
		if err != nil {
			return nil, err
		}
		if row != nil {
			return parseOutcome(row)
		}
	}
	return nil, nil
}

func parseOutcome(row []byte) (*Outcome, error) {
	if len(row) < outcomeBytes {
		return nil, fmt.Errorf("the outcome of a request has only %d bytes", len(row))
	}
	o := &Outcome{Version: hlc.Timestamp(binary.BigEndian.Uint64(row)), Body: binary.BigEndian.Uint32(row[8:])}
	if len(row) == outcomeBytes {
		return o, nil
	}
	o.Refusal = new(recantpb.Error)
	return o, strict.Unmarshal(row[outcomeBytes:], o.Refusal)
}

// findOfRelease returns the row that release 0.1.0 left for a write, or nil. It may be another record's.
func (t *Outcomes) findOfRelease(key string, request uint64) ([]byte, error) {
	for _, s := range t.shelves {
		if s&namesKeys != 0 {
			break
		}
		if row, err := t.writer.Row(store.Retries, s.rowKey(key, request)); row != nil || err != nil {
			return row, err
		}
	}
	return nil, nil
}

// Add notes a request's outcome.
func (t *Outcomes) Add(key string, request uint64, o Outcome) error {
	if err := t.load(); err != nil {
		return err
	}
	if now := shelfAt(t.clock.Latest()); len(t.shelves) == 0 || t.shelves[len(t.shelves)-1] < now {
		t.keep(append(t.shelves, now))
	}
	refusal, err := o.Refusal.MarshalVT()
	row := binary.BigEndian.AppendUint64(make([]byte, 0, outcomeBytes+len(refusal)), uint64(o.Version))
	row = append(binary.BigEndian.AppendUint32(row, o.Body), refusal...)
	t.writer.SetRow(store.Retries, t.shelves[len(t.shelves)-1].rowKey(key, request), row)
	return err
}

// sweep drops expired shelves once in each period, in case no write looks for an outcome.
func (s *Records) sweep(g cluster.GroupID, t *Outcomes) error {
	if now := uint32(shelfAt(t.clock.Latest())); s.sweptPeriod[g].Swap(now) != now {
		return cmp.Or(t.load(), t.noteHorizon())
	}
	return nil
}

// ExpireOutcomes drops expired shelves while r leads, even if nobody writes. After a restart, nothing could tell their age.
func (s *Records) ExpireOutcomes(ctx context.Context, r *replica.Replica) {
	for wait.Sleep(ctx, hlc.RetryWindow/2) {
		row, err := r.Store().Row(store.Retries, shelvesRow)
		if err == nil && len(row) > shelfBytes && shelf(binary.BigEndian.Uint32(row[1:]))|namesKeys < shelfAt(s.router.Clock().Horizon()) {
			_ = r.Update(ctx, replica.Foreground, func(w *store.Writer) error { return s.Outcomes(r, w).load() }) // it is tried again
		}
	}
}

// noteHorizon tells later leaders what is old, as they cannot judge that for ten minutes after their start.
func (t *Outcomes) noteHorizon() error { return t.writer.RaiseRetryHorizon(t.clock.Horizon()) }

// expired reports whether a version is too old to be a repeated write's.
func (t *Outcomes) expired(version hlc.Timestamp) (bool, error) {
	noted, err := t.writer.RetryHorizon()
	return version < max(noted, t.clock.Horizon()), err
}

// load reads the list of shelves, and drops those that have expired.
func (t *Outcomes) load() error {
	if t.shelves != nil {
		return nil
	}
	row, err := t.writer.Row(store.Retries, shelvesRow)
	if err != nil {
		return err
	}
	shelves := make([]shelf, 0, maxShelves+1)
	if row == nil {
		if shelves, err = t.unlisted(shelves); err != nil {
			return err
		}
	}
	for i := 1; i+shelfBytes <= len(row); i += shelfBytes {
		shelves = append(shelves, shelf(binary.BigEndian.Uint32(row[i:])))
	}
	listed, oldest := len(shelves), shelfAt(t.clock.Horizon())
	if t.shelves = slices.DeleteFunc(shelves, func(s shelf) bool { return s|namesKeys < oldest }); row == nil || len(t.shelves) < listed {
		t.keep(t.shelves)
		return t.noteHorizon()
	}
	return nil
}

// unlisted appends the shelves of a table that has no list of them, as one from release 0.1.0 has not.
func (t *Outcomes) unlisted(shelves []shelf) ([]shelf, error) {
	for from, more := "", true; more; {
		more = false
		for row, err := range t.group.Rows(store.Retries, "", from) {
			if err != nil {
				return nil, err
			}
			if more = row.Key < shelvesRow; more {
				s := shelf(binary.BigEndian.Uint32([]byte(row.Key)))
				shelves, from = append(shelves, s), (s + 1).prefix()
			}
			break
		}
	}
	return shelves, nil
}

// keep lists the newest of some shelves, and drops all that are older.
func (t *Outcomes) keep(shelves []shelf) {
	t.shelves = shelves[max(0, len(shelves)-maxShelves):]
	row, before := []byte{byte(len(t.shelves))}, shelvesRow
	for _, s := range t.shelves {
		row, before = append(row, s.prefix()...), min(before, s.prefix())
	}
	t.writer.DropRows(store.Retries, before)
	t.writer.SetRow(store.Retries, shelvesRow, row)
}

// askAgain ends the refusals that a new key may lift. The console goes by these words.
const askAgain = "use a new key to ask again"

// RefusedBefore returns a remembered refusal for an operator, who may since have removed its cause.
func RefusedBefore(first *recantpb.Error) *recantpb.Error {
	return recantpb.Errorf(first.Code, "%s (that was the first answer to this idempotency key; %s)", first.Message, askAgain)
}

// ReusedAfterRefusal is for a request whose key has stood for another, which was refused.
func ReusedAfterRefusal(what, key string) *recantpb.Error {
	return recantpb.Invalidf("this idempotency key was already used for a different %s of %q, which was refused; %s", what, key, askAgain)
}

// FinalRefusal returns err if it answers a request for good. It returns nil for success, and for a failure to judge the request.
func FinalRefusal(err error) *recantpb.Error {
	switch recantpb.CodeOf(err) {
	case recantpb.Code_CODE_UNSPECIFIED, recantpb.Code_CODE_UNAVAILABLE, recantpb.Code_CODE_OVERLOADED, recantpb.Code_CODE_OUTCOME_UNKNOWN:
		return nil
	default:
		return recantpb.AsError(err, recantpb.Code_CODE_UNSPECIFIED)
	}
}
