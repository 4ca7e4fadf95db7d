package standby

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

const cut = recovery.CutEvery

// fragment has an empty change at each version, of which the last is its stamp.
func fragment(versions ...hlc.Timestamp) []byte {
	var body []byte
	for _, v := range versions {
		body = append(binary.LittleEndian.AppendUint64(append(body, 1), uint64(v)), 0, 0, 0)
	}
	header := binary.LittleEndian.AppendUint64([]byte{byte(format.Framing)}, uint64(versions[len(versions)-1]))
	return append(binary.LittleEndian.AppendUint32(header, uint32(len(body))), body...)
}

func entries(data ...[]byte) (all []*wire.LogEntry) {
	for i, d := range data {
		all = append(all, &wire.LogEntry{Index: 11 + uint64(i), Term: 2, Data: d})
	}
	return all
}

var start = store.Position{Index: 10, Term: 2, Stamp: cut}

func TestALineSaysWhereItEndsAtEachCut(t *testing.T) {
	l := newLine(0, start, entries(
		fragment(cut+1), slices.Concat(fragment(2*cut-1), fragment(2*cut+1)), nil, fragment(4*cut-1, 4*cut+1), fragment(9*cut),
	))
	locks, _ := store.NewLocksAhead(nil)
	h := l.holding(start, locks)
	end := func(from hlc.Timestamp, index uint64, partial bool) recovery.End {
		return recovery.End{From: from * cut, Entry: recovery.Entry{Term: 2, Index: index}, Partial: partial, Locked: hlc.Max}
	}
	if want := []recovery.End{end(1, 10, false), end(2, 12, true), end(3, 13, false), end(5, 14, false), end(9, 15, false)}; !slices.Equal(h.Ends, want) {
		t.Errorf("the ends are %v", h.Ends)
	}
	if h.Applied != cut || h.Received != 9*cut || !slices.Equal(h.Straddled, [][2]hlc.Timestamp{{4*cut - 1, 4 * cut}}) {
		t.Errorf("the holding is %+v", h)
	}
}

func TestALineGoesOnOnlyFromItsOwnEntries(t *testing.T) {
	taped := entries(fragment(cut+1), fragment(cut+2), fragment(cut+3), fragment(cut+4))
	if end, _ := newLine(0, start, taped[1:]).end(); end != start {
		t.Errorf("a tape that begins after the store has led to %v", end)
	}
	if later := (store.Position{Index: 10, Term: 1 << 48, Stamp: cut}); newLine(0, later, taped).last() != later {
		t.Error("it goes on with the tape of an earlier epoch")
	}
	l := newLine(0, start, taped)
	l.trim(12, 0)
	due, bytes := l.pending(12)
	if rest, ok := l.after(2, 12); !ok || len(rest) != 2 || due != cut+3 || bytes != 2*(entryOverheadBytes+len(taped[0].Data)) {
		t.Errorf("after a trim it has %v, %v", rest, ok)
	}
	for _, at := range [][2]uint64{{2, 11}, {3, 13}} {
		if _, ok := l.after(at[0], at[1]); ok {
			t.Errorf("it goes on from %v", at)
		}
	}
	l.fit(store.Position{Index: 13, Term: 2, Stamp: cut + 3})
	if end, _ := l.end(); end.Index != 14 {
		t.Errorf("a copy within it leaves it at %v", end)
	}
	copied := store.Position{Index: 20, Term: 3, Stamp: 2 * cut}
	if l.fit(copied); l.last() != copied {
		t.Errorf("a copy past it leaves it at %v", l.last())
	}
}
