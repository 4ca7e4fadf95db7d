package archiver_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// BenchmarkUndoOfRecentChanges times a plan, its start and its list, after a restart. The good values are
// older than a stretch of other history, and with an archive they have left the disks. Run it with -benchtime 1x.
func BenchmarkUndoOfRecentChanges(b *testing.B) {
	const records, others, jobs = 30_000, 300_000, 3
	for _, archived := range []bool{false, true} {
		var requests, bytes atomic.Int64
		s := start(b, 6, node.Init, func(o *node.Options) {
			o.CacheBytes, o.Store.SegmentBytes = 512<<20, 256<<10
			o.OpenShelf = func(location string) (shelf.Shelf, error) {
				folder, err := shelf.Open(location, shelf.S3Config{})
				return afar{folder, &requests, &bytes}, err
			}
		})
		write := func(folder, run string, n int) {
			writes := make([]client.Write, n)
			for i := range writes {
				writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint(folder, "/", i), Value: fmt.Appendf(nil, `{"n":%d,"by":%q}`, i, run), Run: run, Overwrite: true}
			}
			for some := range slices.Chunk(writes, 5000) {
				for _, result := range s.Write(b.Context(), some) {
					must(result.Version, result.Err)
				}
			}
		}
		for job := range jobs {
			write(fmt.Sprint("job", job), "import", records)
		}
		write("other", "import", others)
		if archived {
			s.archiveTo(b.TempDir(), "[md][ea]ta-00000[0-1]-*.seg")
			must(s.Service().Configure(b.Context(), &recantpb.ConfigureRequest{KeepLocalS: 1e6}))
		}
		for job := range jobs {
			run := fmt.Sprint("job", job)
			write(run, run, records)
			write(run, "clerk", records/5)
			s.restart()
			time.Sleep(5 * time.Second)
			b.Run(fmt.Sprint("archived=", archived), func(b *testing.B) {
				requests.Store(0)
				id := must(s.CreateRollback(b.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run}, DryRun: true})).GetId()
				s.awaitState(id, recantpb.RollbackState_ROLLBACK_STATE_PLANNED)
				must(s.ControlRollback(b.Context(), id, recantpb.RollbackAction_ROLLBACK_ACTION_START))
				s.awaitState(id, recantpb.RollbackState_ROLLBACK_STATE_COMPLETE)
				if page := must(s.ConflictsPage(b.Context(), &recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows})); len(page.GetConflicts()) != records/5 {
					b.Fatalf("%d conflicts", len(page.GetConflicts()))
				}
				b.ReportMetric(float64(requests.Load()), "requests")
			})
		}
		for i := range 3 {
			s.Stop(i)
		}
	}
}

func (s *site) awaitState(id string, state recantpb.RollbackState) {
	s.await(state.String(), func() bool { return must(s.Rollback(s.t.Context(), id)).GetState() == state })
}
