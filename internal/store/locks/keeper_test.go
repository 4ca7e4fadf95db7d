package locks

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

var writing, checking = []Entry{{Key: "a", Body: "1"}}, []Entry{{Key: "a", Shared: true}}

func TestChecksShareAKeyAndKeepOnlyWritersOut(t *testing.T) {
	k, late := NewKeeper(&Table{}), Ticket{Since: 9}
	k.Put(&Lock{Attempt: 1, Stamp: 5, Entries: checking})
	k.Put(&Lock{Attempt: 2, Stamp: 6, Entries: checking})
	k.Put(&Lock{Attempt: 1})
	if k.Busy(late, checking) != nil || k.Oldest(Scope{}) <= 6 || k.Busy(late, writing) == nil || !k.Holds("a") {
		t.Error("a check must stop writes, and nothing else")
	}
	undo := k.Put(&Lock{Attempt: 2})
	if k.Holds("a") {
		t.Error("the key is held after its last check")
	}
	if undo(); !k.Holds("a") {
		t.Error("a fragment that was discarded has freed the key")
	}
}

func TestAKeyGoesToTheOldestThatStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, old, young := NewKeeper(&Table{}), Ticket{Since: 1}, Ticket{Since: 2}
		k.Put(&Lock{Attempt: 1, Stamp: 5, Entries: writing})
		for _, ticket := range []Ticket{young, old} {
			if free, err := k.Await(t.Context(), ticket, writing, 0); free || err != nil {
				t.Fatalf("a wait for a locked key gave %v, %v", free, err)
			}
		}
		if k.Put(&Lock{Attempt: 1}); k.Busy(young, writing) == nil || k.Busy(old, writing) != nil || k.Holds("a") {
			t.Error("the key must be kept for the oldest, and for plain writes")
		}
		if time.Sleep(keepPlaceFor); k.Busy(young, writing) != nil {
			t.Error("the key is still kept for one that has gone")
		}
	})
}

func TestEachHeirGetsItsOwnKeysOfALock(t *testing.T) {
	whole := &Lock{Attempt: 7, Stamp: 5, Note: "note", Entries: []Entry{writing[0], {Key: "bb", Shared: true}}}
	given := 0
	err := Divide(RowKey(7), whole.Row(), func(key string) int { return len(key) - 1 }, func(heir int, row []byte) {
		given++
		if got, err := Parse([]byte(RowKey(7)), row); !reflect.DeepEqual(got, &Lock{7, 5, "note", whole.Entries[heir:][:1]}) {
			t.Errorf("heir %d has %v, %v", heir, got, err)
		}
	})
	if err != nil || given != 2 {
		t.Errorf("%d heirs have a part, and the error is %v", given, err)
	}
}
