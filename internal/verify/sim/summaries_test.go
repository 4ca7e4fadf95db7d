package sim

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// With a prefix, each group counts its own changes one by one. Without, one heir counts for its siblings. The ranges
// end within transactions, and one node's heirs are copies.
func TestSummariesAgreeAfterSplits(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
		via := s.machines[0]
		if _, err := call(via, recantpb.RecantClient.DeclarePartition, &recantpb.DeclarePartitionRequest{Prefix: "policy/x"}); err != nil {
			t.Fatal(err)
		}
		for round, groups := range []uint32{2, 3, 8} {
			s.splitInto(groups)
			s.awaitGroups(int(groups))
			for n := range 30 {
				req := &recantpb.TransactRequest{Run: fmt.Sprint("run-", round)}
				for i := range 4 {
					key := fmt.Sprintf("policy/x{%d}/%d/%d", n, round, i)
					req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)})
				}
				if _, err := call(via, recantpb.RecantClient.Transact, req); err != nil {
					t.Fatal(err)
				}
			}
		}
		s.machines[2].lose(dataDir)
		s.machines[2].start()
		s.awaitHealth()
		all := s.firstPage(via, &recantpb.AuditRequest{Limit: 1000}).Changes
		for i := 0; i < len(all)/2; i += 7 {
			var summaries [2]*recantpb.Summary
			for j, prefix := range []string{"", "policy/"} {
				query := &recantpb.AuditRequest{Prefix: prefix, From: all[i].Version, To: all[len(all)-1-i/2].Version}
				var err error
				summaries[j], err = call(s.machines[i%3], recantpb.RecantClient.Summarize, &recantpb.SummarizeRequest{Audit: query, By: []string{"run", "hour", "field"}[:2+i%5/4]})
				if err != nil {
					t.Fatal(err)
				}
			}
			if summaries[0].Total == 0 || !proto.Equal(summaries[0], summaries[1]) {
				t.Fatalf("from change %d, the summary is\n%v\nand should be\n%v", i, summaries[0], summaries[1])
			}
		}
	})
}
