package sim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// ofAnySize lets a method's reply be as large as the Go client does.
func ofAnySize[Client, Req, Resp any](rpc func(Client, context.Context, Req, ...grpc.CallOption) (Resp, error)) func(Client, context.Context, Req, ...grpc.CallOption) (Resp, error) {
	return func(c Client, ctx context.Context, req Req, _ ...grpc.CallOption) (Resp, error) {
		return rpc(c, ctx, req, grpc.MaxCallRecvMsgSize(recantpb.MaxMessageBytes))
	}
}

// chained has a run put a value in some keys, so many to a transaction. All of those also write the key total.
func (s *scenario) chained(run, total string, keys []string, perTransaction int, value string) {
	s.t.Helper()
	for some := range slices.Chunk(keys, perTransaction) {
		req := &recantpb.TransactRequest{Run: run, Writes: []*recantpb.Write{overwriting(total, fmt.Sprintf("%.20q", some[0]))}}
		for _, key := range some {
			req.Writes = append(req.Writes, overwriting(key, value))
		}
		answer(s, api.Transact, req)
	}
}

func keysUnder(prefix string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, i))
	}
	return keys
}

// carryOut returns the status of a new rollback once it is complete or planned.
func (s *scenario) carryOut(req *recantpb.CreateRollbackRequest) *recantpb.Rollback {
	s.t.Helper()
	return s.atItsEnd(answer(s, api.CreateRollback, req).Id)
}

func (s *scenario) atItsEnd(id string) (status *recantpb.Rollback) {
	s.t.Helper()
	s.await(func() (err error) {
		status, err = call(s.machines[0], api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
		if state := status.GetState(); err == nil && state != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE && state != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
			err = fmt.Errorf("the rollback is %v, with %v", state, status.Counts)
		}
		return err
	})
	return status
}

// pagesOf reads an audit to its end, from each machine in turn.
func (s *scenario) pagesOf(req *recantpb.AuditRequest, take func(*recantpb.AuditResponse)) {
	s.t.Helper()
	for i := 0; i == 0 || req.Cursor != ""; i++ {
		page, err := call(s.machines[i%len(s.machines)], ofAnySize(api.Audit), req)
		s.must(err)
		take(page)
		req.Cursor = page.Cursor
	}
}

// feedOf reads a feed until it has no more.
func (s *scenario) feedOf(req *recantpb.AuditRequest, take func(*recantpb.AuditResponse)) {
	s.t.Helper()
	for {
		page := answer(s, ofAnySize(api.Feed), &recantpb.FeedRequest{Audit: req})
		if req.Cursor = page.Cursor; len(page.Changes) == 0 {
			return
		}
		take(page)
	}
}

func (s *scenario) exportedLines(req *recantpb.ExportRequest) (lines int) {
	s.t.Helper()
	for first := true; first || req.Cursor != ""; first = false {
		page := askEvidence(s, ofAnySize(recantpb.EvidenceClient.Export), req)
		lines, req.Cursor = lines+bytes.Count(page.Lines, []byte("\n")), page.Cursor
	}
	return lines
}

// The names of this undo's fields make its rows as large as release 0.3.0 let the values of any undo be.
func TestAPageDividesOnlyATransactionThatNoneCanHold(t *testing.T) {
	slow.Test(t)
	leaves := func(n int) string {
		var members []string
		for i := range 64 {
			members = append(members, fmt.Sprintf(`"%d":%d`, i, n))
		}
		return fmt.Sprintf(`{%q:{%s}}`, strings.Repeat("n", 1000), strings.Join(members, ","))
	}
	runScenario(t, forLargeRecords(1, 2, 4), func(s *scenario) {
		keys := keysUnder("doc/", 560)
		s.chained("good", "total", keys, 100, leaves(1))
		s.chained("bad", "total", keys, 100, leaves(2))
		cut := s.carryOut(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad"}}).Cut
		s.chained("later", "total", []string{"doc/later"}, 1, "1")

		read := func(pages func(*recantpb.AuditRequest, func(*recantpb.AuditResponse)), req *recantpb.AuditRequest) (changes []string, divided, largest int) {
			var last *recantpb.AuditResponse
			req.From = cut + 1
			pages(req, func(page *recantpb.AuditResponse) {
				if last != nil && last.Divided != (last.Changes[len(last.Changes)-1].Txn == page.Changes[0].Txn) {
					t.Errorf("after %d changes, a page says that it is divided: %v", len(changes), last.Divided)
				}
				for _, c := range page.Changes {
					changes = append(changes, fmt.Sprint(c.Key, c.Version))
				}
				if last, largest = page, max(largest, page.SizeVT()); page.Divided {
					divided++
				}
			})
			return changes, divided, largest
		}
		want, _, _ := read(s.pagesOf, &recantpb.AuditRequest{Prefix: "doc/"})
		for i, pages := range []func(*recantpb.AuditRequest, func(*recantpb.AuditResponse)){s.pagesOf, s.feedOf} {
			got, divided, largest := read(pages, &recantpb.AuditRequest{Prefix: "doc/", Fields: true, Limit: []uint32{300, 1}[i]})
			if len(got) != len(keys)+1 || !slices.Equal(got, want) || divided == 0 || largest > 4<<20 {
				t.Errorf("%d changes came for %d. %d pages were divided, and the largest has %d bytes", len(got), len(want), divided, largest)
			}
		}
		if got, divided, largest := read(s.pagesOf, &recantpb.AuditRequest{Keys: keys[:400], Fields: true, Limit: 1}); len(got) != 400 || divided > 0 || largest < 20<<20 {
			t.Errorf("of 400 changes that a page can hold, %d came. %d pages were divided, and the largest has %d bytes", len(got), divided, largest)
		}
		if lines := s.exportedLines(&recantpb.ExportRequest{Prefix: "doc/", From: cut + 1, Fields: true}); lines != len(want) {
			t.Errorf("an export has %d of %d lines", lines, len(want))
		}
	})
}
