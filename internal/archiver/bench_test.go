package archiver_test

import (
	"context"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

var benchPolicies = flag.Int("policies", 20_000, "how many records BenchmarkAuditFromAfar edits, 24 times each")

// afar is a shelf whose reads take 30 ms longer.
type afar struct {
	shelf.Shelf
	requests, bytes *atomic.Int64
}

func (a afar) ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error {
	a.requests.Add(1)
	a.bytes.Add(length)
	time.Sleep(30 * time.Millisecond)
	return a.Shelf.ReadPart(ctx, name, offset, length, w)
}

// BenchmarkAuditFromAfar times the first page of what one actor did to 100 policies in one of 24 "months", with empty caches.
func BenchmarkAuditFromAfar(b *testing.B) {
	var requests, bytes atomic.Int64
	s := start(b, 6, node.Init, func(o *node.Options) {
		o.CacheBytes, o.Store.SegmentBytes = 512<<20, 512<<10
		o.OpenShelf = func(location string) (shelf.Shelf, error) {
			folder, err := shelf.Open(location, shelf.S3Config{})
			return afar{folder, &requests, &bytes}, err
		}
	})
	random := rand.NewChaCha8([32]byte{})
	rng, text := rand.New(random), func(bytes int) string {
		noise := make([]byte, bytes/2)
		must(random.Read(noise))
		return hex.EncodeToString(noise)
	}
	for month := range 24 {
		var last client.Version
		for order := rng.Perm(*benchPolicies); len(order) > 0; order = order[min(len(order), 500):] {
			var writes []client.Write
			for _, i := range order[:min(len(order), 500)] {
				w := client.Write{Op: client.OpPatch, Key: fmt.Sprint("policy/", i), Value: fmt.Appendf(nil, `{"note%d":%q}`, month%4, text(80)), Actor: fmt.Sprint("clerk-", i%2), Unconditional: month > 0}
				if month == 0 {
					w.Op, w.Overwrite, w.Value = client.OpPut, true, fmt.Appendf(nil, `{"terms":%q}`, text(2000))
				}
				writes = append(writes, w)
			}
			for _, result := range s.Write(b.Context(), writes) {
				last = max(last, must(result.Version, result.Err))
			}
		}
		s.versions = append(s.versions, last)
	}
	stored := func() (local, archived float64) {
		for _, n := range s.status().Nodes {
			local, archived = local+float64(n.StoredBytes)/3e6, archived+float64(n.ArchivedBytes)/1e6
		}
		return local, archived
	}
	before, _ := stored()
	s.archiveTo(b.TempDir(), "[md][ea]ta-00000[0-3]-*.seg")
	for last, now := 0.0, before; now != last; now, _ = stored() {
		last = now
		time.Sleep(3 * time.Second)
	}
	must(s.Service().Configure(b.Context(), &recantpb.ConfigureRequest{KeepLocalS: 1e6})) // the scrub rests
	time.Sleep(10 * time.Second)
	var asked, fetched int64
	for b.Loop() {
		b.StopTimer()
		s.restart()
		time.Sleep(2 * time.Second)
		req := &recantpb.AuditRequest{Actors: []string{"clerk-0"}, From: uint64(s.versions[6]) + 1, To: uint64(s.versions[7]) + 1, Limit: 100, Before: true}
		for _, i := range rng.Perm(*benchPolicies / 2)[:100] {
			req.Keys = append(req.Keys, fmt.Sprint("policy/", 2*i))
		}
		requests.Store(0)
		bytes.Store(0)
		b.StartTimer()
		if page := must(s.Service().Audit(b.Context(), req)); len(page.Changes) != 100 {
			b.Fatalf("the page has %d changes", len(page.Changes))
		}
		asked, fetched = asked+requests.Load(), fetched+bytes.Load()
	}
	local, archived := stored()
	b.ReportMetric(float64(asked)/float64(b.N), "requests/op")
	b.ReportMetric(float64(fetched)/1e6/float64(b.N), "fetched-MB/op")
	b.ReportMetric(before, "local-MB-before")
	b.ReportMetric(local, "local-MB")
	b.ReportMetric(archived, "archived-MB")
}
