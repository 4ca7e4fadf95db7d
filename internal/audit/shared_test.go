package audit_test

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestABatchThatSharesItsReadsIsAuditedAndRepeatedWhole(t *testing.T) {
	c := nodetest.Start(t, 3).Dial()
	var sources, totals []client.Write
	for i := range 40 {
		sources = append(sources, put(fmt.Sprint("source/", i), "1"))
	}
	var reads []client.Ref
	for i, result := range c.Write(t.Context(), sources) {
		check(t, result.Err)
		reads = append(reads, client.Ref{Key: sources[i].Key, Version: result.Version})
	}
	for i := range 100 {
		key := fmt.Sprint("total/", i)
		totals = append(totals, client.Write{Op: client.OpPut, Key: key, Value: []byte("2"), Reads: reads, IdempotencyKey: key})
	}
	write(t, c, totals...)
	write(t, c, totals...)
	rows := audit(t, c, &pb.AuditRequest{Prefix: "total/"})
	if len(rows) != len(totals) {
		t.Fatalf("%d changes, want %d", len(rows), len(totals))
	}
	for _, row := range rows {
		if len(row.Reads) != len(reads) || row.Reads[39].Key != reads[39].Key || row.Reads[39].Version != uint64(reads[39].Version) {
			t.Fatalf("%s has the reads %v", row.Key, row.Reads)
		}
	}
}
