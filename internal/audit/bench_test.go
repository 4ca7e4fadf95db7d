package audit_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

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
