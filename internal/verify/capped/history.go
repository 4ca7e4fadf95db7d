package capped

import (
	"bytes"
	"testing"

	"github.com/harbor-mutual/recant/client"
	pb "github.com/harbor-mutual/recant/recantpb"
)

type lineCounter int

func (n *lineCounter) Write(text []byte) (int, error) {
	*n += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

// ReadEveryWay audits, follows and exports the history under a prefix, with all its values. The three must agree.
// It returns how many changes there are, and how many of the audit's pages divided a transaction.
func ReadEveryWay(t testing.TB, c *client.Client, prefix string) (changes, divided int) {
	t.Helper()
	for page, err := range c.AuditPages(t.Context(), &pb.AuditRequest{Prefix: prefix, Before: true, Fields: true}) {
		if err != nil {
			t.Fatalf("after %d changes, an audit got %v", changes, err)
		}
		if changes += len(page.Changes); page.Divided {
			divided++
		}
	}
	fed := 0
	for req := (&pb.AuditRequest{Prefix: prefix, Before: true}); fed < changes; {
		page, err := c.FeedPage(t.Context(), &pb.FeedRequest{Audit: req, WaitMs: pb.MaxFeedWaitMs})
		if len(page.GetChanges()) == 0 {
			t.Fatalf("after %d of %d changes, a feed got none, and %v", fed, changes, err)
		}
		fed, req.Cursor = fed+len(page.Changes), page.Cursor
	}
	var lines lineCounter
	if _, err := c.Export(t.Context(), &pb.ExportRequest{Prefix: prefix, Before: true}, &lines); err != nil || fed != changes || int(lines) != changes {
		t.Fatalf("an audit has %d changes, a feed %d and an export %d (%v)", changes, fed, lines, err)
	}
	return changes, divided
}
