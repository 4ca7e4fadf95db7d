// Package locks holds the keys that transactions across groups have prepared and not yet finished. Every replica has a
// Table of them, and a leader's Keeper also has those who wait for them. Package txn says when they are taken and freed.
package locks

import (
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Lock is the hold of one attempt at a transaction on its keys in one group. It never changes.
type Lock struct {
	Attempt uint64
	// Stamp is when it was taken. If the attempt commits, it does so above that.
	Stamp hlc.Timestamp
	// Note is what anybody needs to finish the attempt.
	Note    string
	Entries []Entry
}

// Entry is one key of a lock.
type Entry struct {
	Key string
	// Shared says that the key is only checked. Others may check it too, and no reader waits for it.
	Shared bool
	// Body says what is to be written.
	Body string
}

// Freed is the value with which a fragment ends a lock.
const Freed = "\x00"

// RowKey returns the key of the row of an attempt's lock.
func RowKey(attempt uint64) string { return string(binary.BigEndian.AppendUint64(nil, attempt)) }

// Row returns the value of the lock's row.
func (l *Lock) Row() []byte {
	size := 2*binary.MaxVarintLen64 + len(l.Note)
	for _, e := range l.Entries {
		size += len(e.Key) + len(e.Body) + binary.MaxVarintLen32 + 1
	}
	row := codec.AppendBytes(binary.AppendUvarint(make([]byte, 0, size), uint64(l.Stamp)), l.Note)
	for _, e := range l.Entries {
		if row = append(codec.AppendBytes(codec.AppendBytes(row, e.Key), e.Body), 0); e.Shared {
			row[len(row)-1] = 1
		}
	}
	return row
}

// Parse decodes a row. That of a lock that is freed has no entries.
func Parse(key, value []byte) (*Lock, error) {
	if len(key) != 8 {
		return nil, codec.Damaged("the key %q is not a lock's", key)
	}
	l := &Lock{Attempt: binary.BigEndian.Uint64(key)}
	if string(value) == Freed {
		return l, nil
	}
	r, own := codec.NewReader(value), string(value)
	text := func() string {
		length := len(r.Bytes())
		return own[len(own)-r.Len()-length:][:length]
	}
	l.Stamp, l.Note = hlc.Timestamp(r.Uvarint()), text()
	count := 0
	for ahead := r; ahead.More(); count++ {
		_, _, _ = ahead.Bytes(), ahead.Bytes(), ahead.Byte()
	}
	for l.Entries = make([]Entry, 0, count); r.More(); {
		l.Entries = append(l.Entries, Entry{Key: text(), Body: text(), Shared: r.Byte() == 1})
	}
	if r.Failed() || len(l.Entries) == 0 {
		return nil, codec.Damaged("the lock %x is malformed", l.Attempt)
	}
	return l, nil
}

// Divide gives each heir of a group its part of a lock's row, if it has one.
func Divide(key string, value []byte, heirOf func(key string) int, give func(heir int, value []byte)) error {
	whole, err := Parse([]byte(key), value)
	if err != nil {
		return err
	}
	parts := map[int][]Entry{}
	for _, e := range whole.Entries {
		heir := heirOf(e.Key)
		parts[heir] = append(parts[heir], e)
	}
	for heir, entries := range parts {
		give(heir, (&Lock{Stamp: whole.Stamp, Note: whole.Note, Entries: entries}).Row())
	}
	return nil
}
