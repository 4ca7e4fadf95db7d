package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/locks"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxFetchedBytes is several times what one transaction reads, so one that is repeated finds all that it asked for before.
const maxFetchedBytes = 16 << 20

// unfetched is a Writer's error for a record that it would have to wait for. It holds its group's write lock,
// so every other write would wait too.
type unfetched struct {
	writer *Writer
	id     recordID
}

type recordID struct {
	column  int
	version hlc.Timestamp
}

func (u unfetched) Error() string { return u.Unwrap().Error() }

func (u unfetched) Unwrap() error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the change at %v has yet to be read from the archive", u.id.version)
}

// fetchedRecords are those that a Writer has asked for. A nil one is known not to exist.
type fetchedRecords struct {
	mu      sync.Mutex
	records map[recordID][]byte
	bytes   int
}

// storedRecord is Group.record, but never waits for the archive.
func (w *Writer) storedRecord(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	if w.group.columns[column].Near(version) {
		return w.group.record(dst, column, version)
	}
	w.fetched.mu.Lock()
	defer w.fetched.mu.Unlock()
	id := recordID{column, version}
	switch record, known := w.fetched.records[id]; {
	case !known:
		return dst, unfetched{w, id}
	case record == nil:
		return dst, noVersion(version)
	default:
		return append(dst, record...), nil
	}
}

func (u unfetched) fetch() error {
	record, err := u.writer.group.record([]byte{}, u.id.column, u.id.version)
	if errors.Is(err, ErrNoVersion) {
		record = nil
	} else if err != nil {
		return u.writer.group.notice(err)
	}
	f := &u.writer.fetched
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.records == nil || f.bytes > maxFetchedBytes {
		f.records, f.bytes = map[recordID][]byte{}, 0
	}
	f.records[u.id], f.bytes = record, f.bytes+cap(record)+64
	return nil
}

// Unfetched returns nil, unless a transaction has failed for want of an archived record. The result then
// fetches that, and must be called with no lock held. After it, the transaction can be run again.
func Unfetched(err error) (fetch func() error) {
	if wanted, ok := errors.AsType[unfetched](err); ok {
		return wanted.fetch
	}
	return nil
}

// Delayed reports whether a fragment has failed for something that Fetching waits for.
func Delayed(err error) bool {
	return IsLocked(err) || Unfetched(err) != nil
}

// Fetching runs a fragment until it has any archived history that it needs, as one that reverts an old change may, and finds
// none of its keys locked. No transaction gets a key that it has waited for before it does.
func Fetching(ctx context.Context, transact func() error) error {
	for {
		err := transact()
		if !Delayed(err) || ctx.Err() != nil {
			return err
		}
		if l, isLocked := errors.AsType[locked](err); isLocked {
			if stuck := l.keeper.Stuck(l.key); stuck != nil {
				return stuck
			}
			ticket := locks.Ticket{ID: rand.Uint64()}
			defer l.keeper.Leave(ticket)
			if _, err = l.keeper.Await(ctx, ticket, []locks.Entry{{Key: l.key}}, 0); ctx.Err() == nil {
				continue // if the key has become stuck, a batch can now fail that item alone
			}
		} else {
			err = Unfetched(err)()
		}
		if err != nil {
			return err
		}
	}
}
