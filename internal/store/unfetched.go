package store

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxFetchedBytes are kept beside the records that a fragment is still to be repeated with.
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

// valueColumn is the column of a recordID that stands for a version's value.
const valueColumn = -1

func (u unfetched) Error() string { return u.Unwrap().Error() }

func (u unfetched) Unwrap() error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the change at %v has yet to be read from the archive", u.id.version)
}

// fetchedRecords are those that a Writer has asked for. A nil one is known not to exist.
type fetchedRecords struct {
	mu      sync.Mutex
	records map[recordID][]byte
	// wanted counts, for a record, the calls of Fetching that have asked for it. bytes is the size of the other records.
	wanted map[recordID]int
	bytes  int
}

// want keeps a record, once it has been fetched, until release is called. A fragment that lost one could go on asking for ever.
func (f *fetchedRecords) want(id recordID) (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wanted == nil {
		f.wanted = map[recordID]int{}
	}
	f.wanted[id]++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.wanted[id]--; f.wanted[id] > 0 {
			return
		}
		delete(f.wanted, id)
		if f.bytes += cap(f.records[id]) + 64; f.bytes > maxFetchedBytes {
			maps.DeleteFunc(f.records, func(id recordID, _ []byte) bool { return f.wanted[id] == 0 })
			f.bytes = 0
		}
	}
}

// storedRecord is Group.record, but never waits for the archive.
func (w *Writer) storedRecord(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	if w.group.columns[column].Near(version) {
		return w.group.record(dst, column, version)
	}
	return w.fetchedRecord(dst, recordID{column, version})
}

func (w *Writer) fetchedRecord(dst []byte, id recordID) ([]byte, error) {
	w.fetched.mu.Lock()
	defer w.fetched.mu.Unlock()
	switch record, known := w.fetched.records[id]; {
	case !known:
		return dst, unfetched{w, id}
	case record == nil:
		return dst, noVersion(id.version)
	default:
		return append(dst, record...), nil
	}
}

// valueOf is the reader's, but asks the archive for the value and not for its records. A small one may be built from far larger ones.
func (w *Writer) valueOf(version hlc.Timestamp) ([]byte, error) {
	value, err := w.reader.valueOf(version)
	if _, lacking := errors.AsType[unfetched](err); !lacking {
		return value, err
	}
	id := recordID{valueColumn, version}
	if w.reader.value, err = w.fetchedRecord(w.reader.value[:0], id); err != nil || len(w.reader.value) == 0 {
		return nil, err
	}
	return w.reader.value, nil
}

func (u unfetched) read() ([]byte, error) {
	if u.id.column != valueColumn {
		return u.writer.group.record([]byte{}, u.id.column, u.id.version)
	}
	r := u.writer.group.borrowReader()
	defer r.giveBack()
	value, err := r.valueOf(u.id.version)
	return append([]byte{}, value...), err
}

func (u unfetched) fetch() error {
	record, err := u.read()
	if errors.Is(err, ErrNoVersion) {
		record = nil
	} else if err != nil {
		return u.writer.group.notice(err)
	}
	f := &u.writer.fetched
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.records == nil {
		f.records = map[recordID][]byte{}
	}
	f.records[u.id] = record
	return nil
}

// Delayed reports whether a fragment has failed for something that Fetching waits for.
func Delayed(err error) bool {
	_, lacking := errors.AsType[unfetched](err)
	return lacking || IsLocked(err) || IsHeld(err)
}

// Fetching runs a fragment until it has any archived history that it needs, as one that reverts an old change may, and finds
// none of its keys locked. It keeps its place at every key that it has waited for, or transactions would take the first again
// while it waited for the next. They wait meanwhile, so a fragment that can stop short of a locked key should.
func Fetching(ctx context.Context, transact func() error) error {
	var places places
	defer places.leave()
	for {
		tried := time.Now()
		err := transact()
		if !Delayed(err) || ctx.Err() != nil {
			return err
		}
		began := time.Now()
		if l, isLocked := errors.AsType[locked](err); isLocked {
			if stuck := l.keeper.Stuck(l.key); stuck != nil {
				return stuck
			}
			err = places.await(ctx, l, began.Sub(tried))
			if trail.Note(ctx, began, func() string { return "a transaction's lock" }); ctx.Err() == nil {
				continue // if the key has become stuck, a batch can now fail that item alone
			}
		} else if h, held := errors.AsType[*Hold](err); held {
			err = h.await(ctx)
		} else if u, lacking := errors.AsType[unfetched](err); lacking {
			defer u.writer.fetched.want(u.id)()
			err = u.fetch()
			trail.Note(ctx, began, func() string { return "old history" })
		}
		if err != nil {
			return err
		}
	}
}
