package system

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// If a repeat took its own first attempt for a rival, its caller would pause or suspend a second
// time, over a resume or a lift, or report a failure that denies the first.
func TestARepeatedPutFindsItsFirstAttempt(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{0}, store.Options{CacheBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	w := s.Group(0).NewWriter()
	put := func(call uint64, replaces hlc.Timestamp) hlc.Timestamp {
		t.Helper()
		w.Begin(1)
		version, err := putRecord(w, &pb.PutRequest{Key: "_rollback/a", Value: []byte("{}"), Replaces: uint64(replaces), Call: call})
		if err != nil {
			t.Fatal(err)
		}
		w.Commit()
		return version
	}
	created := put(1, 0)
	paused := put(2, created)
	resumed := put(3, paused)
	if created == 0 || paused <= created || resumed <= paused {
		t.Fatalf("three writes in a row made %v, %v and %v", created, paused, resumed)
	}
	if a, b := put(1, 0), put(2, created); a != created || b != paused {
		t.Errorf("the repeats got %v and %v, want %v and %v", a, b, created, paused)
	}
	if a, b := put(4, 0), put(5, created); a != 0 || b != 0 {
		t.Errorf("rivals got %v and %v", a, b)
	}
	if head, err := w.VersionAt("_rollback/a", hlc.Max); head != resumed || err != nil {
		t.Errorf("the record is at %v, %v; want %v", head, err, resumed)
	}
}
