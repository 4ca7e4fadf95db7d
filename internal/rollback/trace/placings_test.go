package trace

import (
	"fmt"
	"iter"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// numbered is a history in which each version has its own number in every field.
type numbered struct{ *world }

func placeAt(version hlc.Timestamp) string { return fmt.Sprintf(`"%0200d"`, uint64(version)) }

func (numbered) Value(version hlc.Timestamp) ([]byte, error) {
	return fmt.Appendf(nil, `{"a":%s,"b":%[1]s}`, placeAt(version)), nil
}

func (n numbered) VersionAt(key string, asOf hlc.Timestamp) (hlc.Timestamp, error) {
	return n.versionAt(key, asOf), nil
}

func (numbered) KeyVersions(string, store.Range) iter.Seq2[store.KeyVersion, error] {
	panic("one spell needs no history")
}

func (numbered) ChangeWithoutReads(hlc.Timestamp) (*change.Change, error) {
	panic("one spell needs no history")
}

func TestABusyKeysPlacesComeInManyReplies(t *testing.T) {
	const edits, share = 500, 80_000
	w := newWorld(1, plenty, 1)
	w.length, w.format = plenty, format.Newest
	w.add(&entry{change.Change{Key: "bad", Version: 10}, Target})
	for version := hlc.Timestamp(11); version <= 10+edits; version++ {
		w.add(&entry{change.Change{Key: "bad", Version: version, Prev: version - 1}, Edit})
	}
	// The last two look for a place that the key has never had.
	for i := range hlc.Timestamp(edits + 3) {
		lookup := change.Scan{Prefix: "b", Field: string("ab"[i%2]), Equals: placeAt(10 + i), AsOf: 900}
		w.add(&entry{change.Change{Key: fmt.Sprint("report/", i), Version: 1000 + i, Scans: []change.Scan{lookup}}, Overwrite})
	}
	placed := 0
	w.intercept = func(g *group, req *pb.StepRequest) {
		g.ownPart().History, req.ReadBytes = numbered{w}, share
		if placed += len(g.reply.GetPlacings()); g.reply.SizeVT() > share {
			t.Fatalf("a reply takes %d bytes", g.reply.SizeVT())
		}
	}
	if derived := w.saveThrough(t, 10_000).Progress().Derived; derived != edits+1+1 || placed < 2*share {
		t.Errorf("%d keys are flagged, by %d bytes of places", derived, placed)
	}
}

func TestLookupsThatAreLeftToTheGroupsFitAMessage(t *testing.T) {
	var j join
	var err error
	for i := 0; err == nil; i++ {
		lookup := change.Scan{Prefix: fmt.Sprintf("%01000d", i), Field: "n", From: placeAt(1), To: fmt.Sprintf("%03000d", 1), AsOf: 5}
		if err = j.hear(&pb.StepResponse{JoinedScans: appendScan(nil, lookup)}, func() {}); len(j.text) > maxSentBytes/2 {
			t.Fatalf("%d bytes of them are to be sent at once", len(j.text))
		}
	}
}
