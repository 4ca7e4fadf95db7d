package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnOpenConflictCostsASnapshotNoRoundTrip(t *testing.T) {
	sh := oneGroup(3)
	sh.latency = 50 * time.Millisecond
	simulate(t, sh, func(w *world) {
		readEverywhere := func(marks ...string) time.Duration {
			began := time.Now()
			for _, m := range w.machines {
				record := mustCall(m, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{"invoice"}}).Records[0]
				if !slices.Equal(record.OpenConflicts, marks) {
					t.Fatalf("%v should have the marks %v", record, marks)
				}
			}
			return time.Since(began) / time.Duration(len(w.machines))
		}
		via := w.machines[0]
		via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
		readEverywhere() // to connect
		before := readEverywhere()
		id := via.undoJob()
		via.awaitMark("invoice", id)
		if after := readEverywhere(id); after > before+sh.latency {
			t.Fatalf("a snapshot took %v, and takes %v with an open conflict", before, after)
		}
	})
}
