package service

import (
	"cmp"
	"context"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// openAudit checks a question about history, and opens its page.
func (s *Service) openAudit(c Caller, req *recantpb.AuditRequest) error {
	if err := cmp.Or(c.checkFilter(req), checkTxn(req.Txn), openPageWith(s.deps.Signer.LastingSealer(), &req.Limit, &req.Cursor)); err != nil {
		return err
	}
	if len(req.Keys) == 0 {
		if err := c.checkReach(req.Prefix); err != nil {
			return err
		}
	}
	if req.To != 0 && req.From > req.To {
		return recantpb.Invalidf("from is later than to")
	}
	return nil
}

// Feed returns the changes after a cursor, and the cursor to go on from.
func (s *Service) Feed(ctx context.Context, c Caller, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	return serve(ctx, s, c, rule{name: "feed", anyOf: auditors, waits: time.Duration(req.WaitMs) * time.Millisecond}, func() (*recantpb.AuditResponse, error) {
		req.Audit = cmp.Or(req.Audit, &recantpb.AuditRequest{})
		switch err := s.openAudit(c, req.Audit); {
		case err != nil:
			return nil, err
		case req.Audit.To != 0:
			return nil, recantpb.Invalidf("a feed has no end, so it takes no `to`; use an audit for that")
		case req.Audit.From != 0 && req.FromNow:
			return nil, recantpb.Invalidf("give from or from_now, not both")
		case req.WaitMs > recantpb.MaxFeedWaitMs:
			return nil, recantpb.Invalidf("wait_ms is %d, and may be at most %d", req.WaitMs, recantpb.MaxFeedWaitMs)
		}
		resp, err := s.deps.Audits.Feed(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		if err := s.hideOutside(ctx, c, resp.Changes); err != nil {
			return nil, err
		}
		s.sealAudit(&resp.Cursor)
		return resp, nil
	})
}

// Summarize counts the changes that an audit would return.
func (s *Service) Summarize(ctx context.Context, c Caller, req *recantpb.SummarizeRequest) (*recantpb.Summary, error) {
	return serve(ctx, s, c, rule{name: "summarize", anyOf: auditors}, func() (*recantpb.Summary, error) {
		req.Audit = cmp.Or(req.Audit, &recantpb.AuditRequest{})
		if req.Audit.Cursor != "" || req.Audit.Before || req.Audit.Fields {
			return nil, recantpb.Invalidf("a summary has no rows, so it takes no cursor, before or fields")
		}
		if err := s.openAudit(c, req.Audit); err != nil {
			return nil, err
		}
		return s.deps.Audits.Summarize(ctx, c.author(), req)
	})
}
