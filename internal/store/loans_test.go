package store

import (
	"bytes"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestLoansStayWholeAndHoldUpNoOtherValue(t *testing.T) {
	d, cache := newDice(1), newValueCache(1<<20)
	hashes, records := make([]keyHash, 800), make([]Record, 800)
	for i := range hashes {
		hashes[i] = keyHash{d.Uint64(), d.Uint64()}
	}
	// The first of these are replaced at once, and the last outlast many laps.
	var loans [20]struct {
		entry     *valueEntry
		got, want Record
	}
	for version := range hlc.Timestamp(orShort(60_000, 10_000)) {
		i := d.IntN(1 + d.IntN(len(hashes)))
		records[i] = Record{Version: version + 1, Actor: "actor", Value: bytes.Repeat([]byte{byte(version), byte(i)}, 1+d.IntN(2000))}
		cache.put(hashes[i], records[i], 0)
		if !cache.has(hashes[i], version+1, 0) {
			t.Fatalf("version %d was not cached", version+1)
		}
		i = d.IntN(1 + d.IntN(len(hashes)))
		got, entry, ok := cache.borrow(bytes.Clone, nil, hashes[i], records[i].Version, 0)
		if ok && !bytes.Equal(got.Value, records[i].Value) {
			t.Fatalf("version %d has another value", got.Version)
		}
		if loan := &loans[min(int(2*d.ExpFloat64()), len(loans)-1)]; entry != nil {
			if !bytes.Equal(loan.got.Value, loan.want.Value) {
				t.Fatalf("version %d changed while it was lent", loan.want.Version)
			}
			if loan.entry != nil {
				loan.entry.giveBack()
			}
			loan.entry, loan.got, loan.want = entry, got, records[i]
		}
	}
}
