package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/footprint"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

var transactRule = rule{name: "transact", anyOf: writeRule.anyOf, changes: true}

// Transact applies all its writes or none.
func (s *Service) Transact(ctx context.Context, c Caller, req *recantpb.TransactRequest) (*recantpb.TransactResponse, error) {
	alone := &recantpb.TransactBatch{Transactions: []*recantpb.TransactRequest{req}}
	batch, err := serve(ctx, s, c, c.ruleForAll(alone), func() (*recantpb.WriteResponse, error) {
		batch, err := s.transact(ctx, c, alone)
		if err == nil && batch.Results[0].Error != nil {
			return nil, batch.Results[0].Error
		}
		return batch, err
	})
	if err != nil {
		return nil, err
	}
	result := batch.Results[0]
	resp := &recantpb.TransactResponse{Txn: result.Txn, OutOfTurnKeys: result.OutOfTurnKeys}
	for i, version := range result.Versions {
		resp.Results = append(resp.Results, &recantpb.Ref{Key: req.Writes[i].Key, Version: version})
	}
	return resp, nil
}

// TransactEach is to transactions what Write is to writes.
func (s *Service) TransactEach(ctx context.Context, c Caller, req *recantpb.TransactBatch) (*recantpb.WriteResponse, error) {
	return serve(ctx, s, c, c.ruleForAll(req), func() (*recantpb.WriteResponse, error) { return s.transact(ctx, c, req) })
}

func (c Caller) ruleForAll(req *recantpb.TransactBatch) rule {
	return c.ruleFor(transactRule, func() bool { return allTransactionsResolve(req.Transactions) }).withItems(len(req.Transactions))
}

func (s *Service) transact(ctx context.Context, c Caller, req *recantpb.TransactBatch) (*recantpb.WriteResponse, error) {
	if err := s.admitTransactions(ctx, c, req); err != nil {
		return nil, err
	}
	all, newest := req.Transactions, make([]hlc.Timestamp, len(req.Transactions))
	refusals := batch{writes: make([]*recantpb.Write, len(all))}
	var doubts putsInDoubt
	var clean cleaning
	var absent widened
	for i, t := range all {
		if t.IfClean || slices.ContainsFunc(t.Writes, (*recantpb.Write).GetIfClean) {
			clean = clean.with(i, t)
		}
		refusal := cmp.Or(s.shareIntent(t), s.checkKeepsDeleted(t.Writes...))
		if refusal == nil {
			var left readset.LeftOut
			newest[i], refusal = c.prepareTransaction(t, s.mostWrites(t), &left, func(open []readset.Doubt) { doubts = doubts.with(i, open) })
			absent = absent.with(i, left)
		}
		if refusal != nil {
			refusals.refuseIf(i, refusal)
			if err := c.Ticket.HoldRows(refusals.refusalBytes); err != nil {
				return nil, err
			}
		}
	}
	if len(all) > 0 && s.deps.Clock.Admit(ctx, slices.Max(newest)) != nil {
		waiting, cancel := context.WithTimeout(ctx, time.Second) // they share one wait for the clock
		defer cancel()
		for i := range all {
			refusals.refuseIf(i, about("reads", s.deps.Clock.Admit(waiting, newest[i])))
		}
	}
	doubts.decide(ctx, s.deps.Records.Get, &refusals)
	s.checkClean(ctx, c, clean, &refusals)
	for i := range refusals.refused {
		all[i] = nil
	}
	if err := c.Ticket.HoldMore(s.deps.Records.MemoryFor(all)); err != nil {
		return nil, err
	}
	s.examineTransactions(ctx, c, all, &refusals)
	for i, scans := range absent {
		s.declareWidened(scans, all[i].GetWrites()...)
	}
	results := s.deps.Records.Transact(ctx, c.author(), all)
	for i, failure := range refusals.refused {
		results[i] = &recantpb.WriteResult{Error: failure}
	}
	return &recantpb.WriteResponse{Results: results}, nil
}

// admitTransactions holds them together to the limits of a batch.
func (s *Service) admitTransactions(ctx context.Context, c Caller, req *recantpb.TransactBatch) error {
	writes := make([]*recantpb.Write, 0, req.Items())
	for _, t := range req.Transactions {
		writes = append(writes, t.Writes...)
	}
	if err := cmp.Or(checkCount("transactions", len(req.Transactions), recantpb.MaxBatchItems), checkBatch(writes)); err != nil {
		return err
	}
	for _, t := range req.Transactions {
		if len(t.ReadSets) > 0 {
			writes = append(writes, &recantpb.Write{ReadSets: t.ReadSets})
		}
	}
	if err := s.deps.Records.AdmitBatch(ctx, budget.Lane{Caller: c.claims.Subject}, req.Items()); err != nil {
		return err
	}
	return c.reserveReadSets(writes)
}

// prepareTransaction does to each write what prepare does, and gives it the transaction's run and reason. What one write
// declares, all do: each gets all the scans, and t.Reads all the reads. It returns the newest version among those.
func (c Caller) prepareTransaction(t *recantpb.TransactRequest, mostWrites int, left *readset.LeftOut, leaveOpen func([]readset.Doubt)) (newest hlc.Timestamp, _ error) {
	shared := recantpb.Write{Reads: t.Reads, Scans: t.Scans, ReadSets: t.ReadSets}
	if err := cmp.Or(
		require(t.Items() > 0, "a transaction needs a write or a check"),
		checkCount("writes in the transaction", len(t.Writes), mostWrites),
		checkCount("checks in the transaction", len(t.Checks), recantpb.MaxTransactionChecks),
		checkIdempotencyKey(len(t.IdempotencyKey)), shareResolves(t),
	); err != nil {
		return 0, err
	}
	if len(t.Writes) > 0 {
		shared.Intent = t.Writes[0].GetIntent()
	}
	doubts, onPart := readset.CheckPuts(append(slices.Clip(t.Writes), &shared)...)
	leaveOpen(doubts)
	if err := cmp.Or(c.prepareReads(&shared, left), onPart); err != nil {
		return 0, err
	}
	unchecked := 0
	for i, w := range t.Writes {
		w.Run, w.Reason = cmp.Or(w.Run, t.Run), cmp.Or(w.Reason, t.Reason)
		if err := cmp.Or(
			c.prepareMember(w, left),
			require(!w.IfPrevious && w.Turn == 0 && len(w.IdempotencyKey) == 0, "a write in a transaction takes no if_previous, turn or idempotency key of its own"),
			require(!slices.ContainsFunc(t.Writes[:i], func(earlier *recantpb.Write) bool { return earlier.Key == w.Key }), "a transaction may write a key only once"),
		); err != nil {
			return 0, forKey(w.Key, err)
		}
		if err := c.shareReads(w, &shared, left, &unchecked, i == len(t.Writes)-1); err != nil {
			return 0, forKey(w.Key, about("with the rest of its transaction", err))
		}
	}
	for _, check := range t.Checks {
		if err := cmp.Or(c.checkKey(check.Key), require(!recantpb.IsSystemKey(check.Key), "a system record cannot be checked")); err != nil {
			return 0, forKey(check.Key, err)
		}
	}
	for _, w := range t.Writes {
		w.Reads, w.Scans = nil, shared.Scans
	}
	t.Reads, t.Scans, t.ReadSets, t.Run, t.Reason = shared.Reads, nil, nil, "", ""
	if refusal := footprint.CheckRows(records.LeastSize(t, c.claims.Subject).Rows()); refusal != nil {
		return 0, refusal
	}
	return records.NewestRead(&shared), nil
}

// shareReads adds what a write declares to what its transaction does, and holds the whole to the limits of one write.
// It looks at the whole only now and then, so that the work follows the request's size.
func (c Caller) shareReads(w, shared *recantpb.Write, left *readset.LeftOut, unchecked *int, last bool) error {
	shared.Reads, shared.Scans = append(shared.Reads, w.Reads...), append(shared.Scans, w.Scans...)
	if *unchecked += len(w.Reads) + len(w.Scans); *unchecked == 0 || *unchecked < recantpb.MaxReads && !last {
		return nil
	}
	shared.Reads, *unchecked = change.RefProtos(change.SortRefs(change.AppendRefs(nil, shared.Reads))), 0
	return c.prepareReads(shared, left)
}

// forKey leaves out a key that could not be sent back.
func forKey(key string, err error) error {
	if checkKey(key) != nil {
		return err
	}
	return recantpb.AsError(err, recantpb.Code_CODE_INVALID).ForKey(key)
}

// checkTxn checks the transaction that a filter names, if any.
func checkTxn(text string) error {
	if text == "" {
		return nil
	}
	_, err := change.ParseTxnID(text)
	return err
}
