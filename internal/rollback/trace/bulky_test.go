package trace

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// Every window between a transaction's commit time and its versions holds all its members, whether or not they fit.
func TestALargeTransactionTakesFewWindowsToPass(t *testing.T) {
	const commit, stored, members, mostWindows = 100, 1_000_000, 80, 8
	for windowEvents := 10; windowEvents < 20_000; windowEvents += windowEvents / 8 {
		w, windows := newWorld(1, windowEvents, 1), 0
		w.lag = stored
		w.add(&entry{change.Change{Key: "bad", Version: 10}, Target})
		for i := range hlc.Timestamp(members) {
			e := &entry{change.Change{Key: fmt.Sprint("member/", i), Version: stored + i}, Overwrite}
			e.Txn.Commit, e.Scans = commit, []change.Scan{{Prefix: "a", AsOf: 50}, {Prefix: "b", AsOf: 50}, {Prefix: "c", AsOf: 50}}
			w.add(e)
		}
		w.intercept = func(_ *group, req *pb.StepRequest) {
			if req.GetDo() != pb.StepRequest_READ {
				return
			}
			if windows++; windows > mostWindows {
				t.Fatalf("with room for %d events, window %d begins at %d", windowEvents, windows, req.GetAfter())
			}
		}
		w.saveThrough(t, 2*commit)
		if derived := w.saveThrough(t, 2*stored).Progress().Derived; derived != members {
			t.Fatalf("with room for %d events, %d members are flagged", windowEvents, derived)
		}
	}
}

// manyScanners has one bad record, and so many changes that each read it in a scan of their own.
func manyScanners(scanners int) *world {
	w := newWorld(1, plenty, 1)
	w.add(&entry{change.Change{Key: "bad", Version: 10}, Target})
	for i := range hlc.Timestamp(scanners) {
		w.add(&entry{change.Change{Key: fmt.Sprint("total/", i), Version: 100 + i, Scans: []change.Scan{{Prefix: "b", AsOf: 99 + i}}}, Overwrite})
	}
	return w
}

func TestScansCountTowardsWhatAWindowMaySend(t *testing.T) {
	const scanners, room = 1000, 10 * bytesPerScan
	w, window := manyScanners(scanners), NewWindow()
	if err := window.fillFrom(t.Context(), w.groups[0], w, store.Range{After: 1, UpTo: 10_000}, plenty, room); err != nil {
		t.Fatal(err)
	}
	if size := (&pb.StepResponse{Scans: window.scansUpTo(window.UpTo)}).SizeVT(); size == 0 || size > room/2 {
		t.Errorf("the window's scans take %d bytes to send", size)
	}
}

func TestAGroupsScansAndVerdictsKeepToItsShareOfAMessage(t *testing.T) {
	const scanners, share = 300, 1000
	for _, bounded := range []pb.StepRequest_Do{pb.StepRequest_SEARCH, pb.StepRequest_ROUND} {
		w, met := manyScanners(scanners), false
		w.length = plenty
		w.intercept = func(g *group, req *pb.StepRequest) {
			if g.asked.GetDo() == bounded {
				if met = true; g.reply.SizeVT() > share+100 {
					t.Fatalf("the reply to a %v takes %d bytes", bounded, g.reply.SizeVT())
				}
			}
			if req.GetDo() == bounded {
				req.ReadBytes = share
			}
		}
		if derived := w.saveThrough(t, 10_000).Progress().Derived; derived != scanners || !met {
			t.Errorf("%d totals are flagged; a %v was met: %v", derived, bounded, met)
		}
	}
}
