package service

import (
	"cmp"
	"context"
	"math"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Records reads and writes records, wherever they are.
type Records interface {
	// AdmitBatch refuses a job's batch that would wait too long.
	AdmitBatch(ctx context.Context, lane budget.Lane, items int) error
	MemoryFor(transactions []*recantpb.TransactRequest) int64
	Get(ctx context.Context, req *recantpb.GetRequest) (*recantpb.GetResponse, error)
	Write(ctx context.Context, by records.Author, writes []*recantpb.Write) []*recantpb.WriteResult
	Transact(ctx context.Context, by records.Author, transactions []*recantpb.TransactRequest) []*recantpb.WriteResult
	Read(ctx context.Context, after hlc.Timestamp, req *recantpb.ReadRequest) (*recantpb.ReadResponse, error)
	Scan(ctx context.Context, by records.Author, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error)
	MarkedIn(ctx context.Context, caller string, blind bool, scans []*recantpb.ScanRange) ([]*recantpb.Record, error)
}

// Audits pages through history.
type Audits interface {
	Page(ctx context.Context, by records.Author, req *recantpb.AuditRequest) (*recantpb.AuditResponse, error)
	Feed(ctx context.Context, by records.Author, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error)
	Summarize(ctx context.Context, by records.Author, req *recantpb.SummarizeRequest) (*recantpb.Summary, error)
	AddTorn(ctx context.Context, by records.Author, v *recantpb.Verification) error
}

var (
	readers  = []auth.Role{auth.Reader}
	auditors = []auth.Role{auth.Auditor}
)

// readRule gives the present to readers and the past to auditors.
func readRule(name string, asOf uint64) rule {
	if asOf != 0 {
		return rule{name: name + "_as_of", anyOf: auditors}
	}
	return rule{name: name, anyOf: readers}
}

func (c Caller) checkReadKey(key string) error {
	return cmp.Or(c.checkKey(key), c.checkSystemRead(key))
}

func (s *Service) admitKeys(ctx context.Context, c Caller, keys []string) error {
	return s.deps.Records.AdmitBatch(ctx, budget.Lane{Caller: c.claims.Subject, Reads: true}, len(keys))
}

const maxUnadmittedKeys = 1024

// Get reads keys. A key that is refused gets an error, and the others are read.
func (s *Service) Get(ctx context.Context, c Caller, req *recantpb.GetRequest) (*recantpb.GetResponse, error) {
	r := readRule("get", req.AsOf)
	switch {
	case req.ForUpdate || req.DeclinedTurn != 0 || req.TurnMs != 0:
		r = updateRule
	case req.Receipt != "":
		r = receiptRule
	case req.Confirmation == recantpb.Confirmation_CONFIRMATION_TESTIFY:
		r.name = "testify"
	case req.Confirmation == recantpb.Confirmation_CONFIRMATION_BY_MAJORITY:
		r.name = "hedge"
	}
	return serve(ctx, s, c, r, func() (*recantpb.GetResponse, error) {
		if err := cmp.Or(checkGet(req), checkFields(req.Fields, req.NoValues), s.checkReceipt(c, req)); err != nil {
			return nil, err
		}
		// A second round ends a job's read, and is little work.
		if req.Receipt == "" || len(req.Keys) > maxUnadmittedKeys {
			if err := s.admitKeys(ctx, c, req.Keys); err != nil {
				return nil, err
			}
		}
		var all []*recantpb.Record // made at the first refusal, which is rare
		count, allowed := len(req.Keys), req.Keys[:0]
		for i, key := range req.Keys {
			err := c.checkReadKey(key)
			if err == nil {
				allowed = append(allowed, key)
				continue
			}
			if all == nil {
				all = make([]*recantpb.Record, count)
			}
			all[i] = &recantpb.Record{Key: key, Error: recantpb.AsError(err, recantpb.Code_CODE_INVALID)}
		}
		req.Keys = allowed
		if err := s.holdFields(c, req.Fields, len(req.Keys)); err != nil {
			return nil, err
		}
		resp, err := s.deps.Records.Get(admit.WithTicket(ctx, c.Ticket), req)
		if err != nil {
			return nil, err
		}
		if all != nil {
			resp.Records = fillGaps(all, resp.Records)
		}
		if req.Grouping == recantpb.Grouping_GROUPING_PART && req.AsOf == 0 {
			resp.Receipt = s.receipt()
		}
		if req.Receipt == "" {
			resp.Gaps = s.gapsAt(req.AsOf, req.Keys)
		}
		if req.WithReadSet {
			resp.ReadSet = readset.OfRecords(resp.Records)
		}
		if r.name != "testify" && r.name != "hedge" {
			countItems(s.metrics, "get", resp.Records)
		}
		return resp, nil
	})
}

var updateRule = rule{name: "get_for_update", anyOf: writeRule.anyOf}

func checkGet(req *recantpb.GetRequest) error {
	switch {
	case req.ForUpdate && (req.Fields != nil || req.NoValues):
		return recantpb.Invalidf("for_update gives whole values, so it takes neither fields nor no_values")
	case req.TurnMs != 0 && (len(req.Keys) != 1 || req.AsOf != 0 || req.DeclinedTurn != 0 || req.Confirmation != recantpb.Confirmation_CONFIRMATION_UNSPECIFIED):
		return recantpb.Invalidf("turn_ms takes one key, and no as_of, declined_turn or confirmation")
	case req.Confirmation != recantpb.Confirmation_CONFIRMATION_UNSPECIFIED:
		plain := req.AsOf == 0 && !req.ForUpdate && req.DeclinedTurn == 0 && !req.WithReadSet && req.Receipt == ""
		part := req.Grouping == recantpb.Grouping_GROUPING_PART && req.Confirmation == recantpb.Confirmation_CONFIRMATION_BY_MAJORITY
		return cmp.Or(
			checkEnum("confirmation", req.Confirmation, recantpb.Confirmation_name),
			require(plain && (part || req.Grouping == recantpb.Grouping_GROUPING_SEPARATE), "confirmation takes GROUPING_SEPARATE, and no other option"),
			checkCount("keys", len(req.Keys), recantpb.MaxForegroundItems))
	case req.WithReadSet && (req.ForUpdate || req.DeclinedTurn != 0):
		return recantpb.Invalidf("a record that comes with a turn may never commit, so it has no read set")
	case req.DeclinedTurn != 0:
		return require(len(req.Keys) == 1 && req.AsOf == 0 && !req.ForUpdate, "declined_turn takes one key, and neither as_of nor for_update")
	case req.ForUpdate:
		return cmp.Or(require(req.AsOf == 0, "for_update cannot go with as_of"), checkCount("keys", len(req.Keys), recantpb.MaxForegroundItems))
	}
	return checkCount("keys", len(req.Keys), recantpb.MaxBatchItems)
}

// checkFields checks what a read wants of each value.
func checkFields(fields []string, noValues bool) error {
	if len(fields) > 0 && noValues {
		return recantpb.Invalidf("a read of no values cannot name fields")
	}
	_, err := jsondoc.NewProjection(fields)
	return err
}

// fillGaps puts read, in order, into the nil elements of all.
func fillGaps(all, read []*recantpb.Record) []*recantpb.Record {
	for i := range all {
		if all[i] == nil {
			all[i], read = read[0], read[1:]
		}
	}
	return all
}

// Read reads all its keys from one snapshot, or fails.
func (s *Service) Read(ctx context.Context, c Caller, req *recantpb.ReadRequest) (*recantpb.ReadResponse, error) {
	return serve(ctx, s, c, permitRule("read", req), func() (*recantpb.ReadResponse, error) {
		if err := s.checkPermit(c, req, false); err != nil {
			return nil, err
		}
		if len(req.Keys) == 0 {
			return nil, recantpb.Invalidf("a read needs at least one key")
		}
		if err := s.admitKeys(ctx, c, req.Keys); err != nil {
			return nil, err
		}
		if err := cmp.Or(checkEach("keys", req.Keys, recantpb.MaxBatchItems, c.checkReadKey), checkFields(req.Fields, req.NoValues)); err != nil {
			return nil, err
		}
		if err := s.holdFields(c, req.Fields, len(req.Keys)); err != nil {
			return nil, err
		}
		resp, err := s.deps.Records.Read(admit.WithTicket(ctx, c.Ticket), c.After, req)
		if err != nil {
			return nil, err
		}
		if resp.Gaps = s.gapsAt(req.AsOf, req.Keys); req.WithReadSet {
			resp.ReadSet = readset.OfRecords(resp.Records)
		}
		return resp, nil
	})
}

// Scan returns a page of the records under a prefix.
func (s *Service) Scan(ctx context.Context, c Caller, req *recantpb.ScanRequest) (*recantpb.ScanResponse, error) {
	return serve(ctx, s, c, permitRule("scan", req), func() (*recantpb.ScanResponse, error) {
		err := cmp.Or(s.checkPermit(c, req, req.Cursor != ""),
			c.checkRange(req.Prefix, req.After, req.Through), c.checkSystemRead(req.Prefix), checkFields(req.Fields, false), s.openPage(&req.Limit, &req.Cursor))
		if err != nil {
			return nil, err
		}
		if err := s.holdFields(c, req.Fields, math.MaxInt); err != nil {
			return nil, err
		}
		resp, err := s.deps.Records.Scan(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		return s.finishPage(c, resp, req.AsOf == 0 && req.Cursor == ""), nil
	})
}

// finishPage completes a page. It is present if the request has just taken its snapshot.
func (s *Service) finishPage(c Caller, resp *recantpb.ScanResponse, present bool) *recantpb.ScanResponse {
	s.seal(&resp.Cursor)
	resp.Gaps = s.gapsAt(resp.AsOf, nil)
	if present && resp.AsOf != 0 {
		resp.Permit = s.permit(c, resp.AsOf)
	}
	return resp
}

// gapsAt returns the gaps in which a past moment of some keys lies.
func (s *Service) gapsAt(asOf uint64, keys []string) []*recantpb.Gap {
	if asOf == 0 {
		return nil
	}
	return s.deps.Router.Layout().GapsBetween(hlc.Timestamp(asOf), hlc.Timestamp(asOf), keys)
}

// Audit returns a page of history.
func (s *Service) Audit(ctx context.Context, c Caller, req *recantpb.AuditRequest) (*recantpb.AuditResponse, error) {
	return serve(ctx, s, c, rule{name: "audit", anyOf: auditors}, func() (*recantpb.AuditResponse, error) {
		if err := s.openAudit(c, req); err != nil {
			return nil, err
		}
		resp, err := s.deps.Audits.Page(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		if err := s.hideOutside(ctx, c, resp.Changes); err != nil {
			return nil, err
		}
		s.sealAudit(&resp.Cursor)
		for i := range resp.Ahead {
			s.sealAudit(&resp.Ahead[i])
		}
		return resp, nil
	})
}
