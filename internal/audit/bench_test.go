package audit_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkExport reads one job's edits to the drill's records, in order and with their values. The
// CPU time is that of all three nodes and the client.
func BenchmarkExport(b *testing.B) {
	for _, changes := range []uint32{300_000, 3_000_000} {
		b.Run(fmt.Sprint(changes), func(b *testing.B) {
			c, data := nodetest.Start(b, 3).Dial(), policy.Seed(1)
			key := func(n uint32) string { return fmt.Sprintf("policy/%08d", n) }
			writeAll := func(nth func(n uint32) client.Write) {
				batch := make([]client.Write, 2000)
				for n := range changes {
					if batch[n%2000] = nth(n); n%2000 == 1999 {
						write(b, c, batch...)
					}
				}
			}
			writeAll(func(n uint32) client.Write { return put(key(n), string(new(data.Record(n)).AppendJSON(nil))) })
			writeAll(func(n uint32) client.Write {
				return client.Write{Op: client.OpPatch, Key: key(n), Value: data.AppendPatch(nil, n, policy.Edit(n)), Run: "job", Unconditional: true}
			})
			cpu, valueBytes := -cpuTime(b), 0
			for b.Loop() {
				rows, last, began := uint32(0), uint64(0), time.Now()
				for row, err := range c.Audit(b.Context(), &pb.AuditRequest{Run: "job"}) {
					if check(b, err); row.Version < last {
						b.Fatalf("row %d is out of order", rows)
					}
					rows, last, valueBytes = rows+1, row.Version, valueBytes+len(row.Value)
				}
				if rows != changes {
					b.Fatalf("%d rows", rows)
				}
				b.Logf("exported in %v", time.Since(began))
			}
			rows := float64(b.N) * float64(changes)
			b.ReportMetric(rows/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64((cpu+cpuTime(b)).Microseconds())/rows, "cpu-µs/row")
			b.ReportMetric(float64(valueBytes)/rows, "value-bytes/row")
		})
	}
}

// BenchmarkFeedInParts has each part followed to its end by a consumer of its own.
func BenchmarkFeedInParts(b *testing.B) {
	const changes = 300_000
	c, data := nodetest.Start(b, 3).Dial(), policy.Seed(1)
	batch := make([]client.Write, 2000)
	for n := range uint32(changes) {
		if batch[n%2000] = put(fmt.Sprintf("policy/%08d", n), string(new(data.Record(n)).AppendJSON(nil))); n%2000 == 1999 {
			write(b, c, batch...)
		}
	}
	for _, parts := range []uint32{1, 4, 8} {
		b.Run(fmt.Sprint(parts), func(b *testing.B) {
			cpu := -cpuTime(b)
			for b.Loop() {
				var rows atomic.Int64
				var consumers errgroup.Group
				for part := range parts {
					consumers.Go(func() error {
						for req := (&pb.FeedRequest{Audit: &pb.AuditRequest{Limit: 2000}, Part: part + 1, Parts: parts}); ; {
							page, err := c.FeedPage(b.Context(), req)
							if len(page.GetChanges()) == 0 {
								return err
							}
							rows.Add(int64(len(page.Changes)))
							req.Audit.Cursor = page.Cursor
						}
					})
				}
				if check(b, consumers.Wait()); rows.Load() != changes {
					b.Fatalf("%d rows", rows.Load())
				}
			}
			b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64((cpu+cpuTime(b)).Microseconds())/float64(b.N*changes), "cpu-µs/row")
		})
	}
}
