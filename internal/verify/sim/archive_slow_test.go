package sim

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// At 10 Mbit/s a page takes 2.5 s, and what the audit could ask for ahead takes ten times as long.
func TestEveryAttemptAtAnAuditOfASlowArchiveGetsAPage(t *testing.T) {
	slow.Test(t)
	const records, size, rate = 160, 100_000, 1_250_000
	sh := oneGroup(1)
	sh.segmentBytes, sh.logFileBytes, sh.settleTime = 4<<20, 0, time.Hour
	runScenario(t, sh, func(s *scenario) {
		m := s.machines[0]
		s.saveScans(records, 3, size)
		vault := s.useArchive(time.Second)
		time.Sleep(2 * time.Second)
		s.awaitEviction(4, m)
		mustCall(m, recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{KeepLocalS: 3600}) // so that no scrub uses the link
		time.Sleep(time.Second)
		m.stop()
		m.start()
		s.awaitHealth()
		vault.Throttle(rate)
		patiently := func(c recantpb.RecantClient, ctx context.Context, req *recantpb.AuditRequest, _ ...grpc.CallOption) (*recantpb.AuditResponse, error) {
			return c.Audit(context.WithoutCancel(ctx), req)
		}
		rows, sent := 0, vault.Sent()
		for req := (&recantpb.AuditRequest{Actors: []string{"job-1"}}); rows < records; {
			began := time.Now()
			page := mustCall(m, patiently, req)
			if took := time.Since(began); took > 8*time.Second || len(page.Changes) == 0 {
				t.Errorf("after row %d, %d more took %v", rows, len(page.Changes), took)
			}
			for _, c := range page.Changes {
				if c.Key != fmt.Sprint("scan/", rows) || !bytes.Equal(c.Value, scanValue(rows, 1, size)) {
					t.Fatalf("row %d is of %s: %.30s", rows, c.Key, c.Value)
				}
				rows++
			}
			req.Cursor = page.Cursor
		}
		if sent = vault.Sent() - sent; sent < records*size/2 || sent > records*size*3/2 {
			t.Errorf("%d bytes were read for %d of values", sent, records*size)
		}
	})
}
