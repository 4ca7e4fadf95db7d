package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

var writeRule = rule{name: "write", anyOf: []auth.Role{auth.Writer}, changes: true}

// Write applies each item on its own: one that is refused gets an error, and the others go ahead.
// If Write itself fails, no item was applied. A nil item stands for one that the transport could
// not decode; it keeps its place and gets the code "invalid".
func (s *Service) Write(ctx context.Context, c Caller, req *recantpb.WriteRequest) (*recantpb.WriteResponse, error) {
	return serve(ctx, s, c, c.ruleFor(writeRule, func() bool { return allResolve(req.Writes) }).withItems(len(req.Writes)), func() (*recantpb.WriteResponse, error) {
		if err := checkBatch(req.Writes); err != nil {
			return nil, err
		}
		if err := s.deps.Records.AdmitBatch(ctx, budget.Lane{Caller: c.claims.Subject}, len(req.Writes)); err != nil {
			return nil, err
		}
		if err := c.reserveReadSets(req.Writes); err != nil {
			return nil, err
		}
		by, b := c.author().Sending(req.Writes), batch{writes: req.Writes}
		var doubts putsInDoubt
		var clean cleaning
		var absent widened
		for i, w := range b.writes {
			if w.GetIfClean() {
				clean = clean.with(i, &recantpb.TransactRequest{Writes: []*recantpb.Write{w}})
			}
			var left readset.LeftOut
			open, refusal := c.prepare(w, &left)
			absent = absent.with(i, left)
			refusal = cmp.Or(refusal, s.prepareIntent(w.GetIntent()), s.checkKeepsDeleted(w))
			if doubts = doubts.with(i, open); refusal != nil {
				b.refuseIf(i, refusal)
				if err := c.Ticket.HoldRows(b.refusalBytes); err != nil {
					return nil, err
				}
			}
		}
		s.admitReads(ctx, &b)
		doubts.decide(ctx, s.deps.Records.Get, &b)
		s.checkClean(ctx, c, clean, &b)
		s.examineWrites(ctx, c, &b)
		b.keepOrder()
		for i, scans := range absent {
			s.declareWidened(scans, b.writes[i])
		}
		results := s.deps.Records.Write(ctx, by, b.writes)
		for i, failure := range b.refused {
			results[i] = &recantpb.WriteResult{Error: failure}
		}
		return &recantpb.WriteResponse{Results: results}, nil
	})
}

type batch struct {
	// Invariant: writes[i] is nil if refused[i] is set, so the others keep their positions.
	writes  []*recantpb.Write
	refused map[int]*recantpb.Error
	// putOff has each key's first item that was refused only for now.
	putOff map[string]int
	// refusalBytes counts in the caller's share, as a small request can earn a large reply.
	refusalBytes int64
}

// bytesPerRefusal is what one takes besides its message.
const bytesPerRefusal = 256

func (b *batch) refuseIf(i int, err error) {
	if err == nil {
		return
	}
	if b.refused == nil {
		b.refused, b.putOff = map[int]*recantpb.Error{}, map[string]int{}
	}
	key := b.writes[i].GetKey()
	b.writes[i], b.refused[i] = nil, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	b.refusalBytes += bytesPerRefusal + int64(len(b.refused[i].Message))
	if first, earlier := b.putOff[key]; mayPass(b.refused[i]) && (!earlier || i < first) {
		b.putOff[key] = i
	}
}

func mayPass(refusal *recantpb.Error) bool {
	return refusal.GetCode() == recantpb.Code_CODE_UNAVAILABLE || refusal.GetCode() == recantpb.Code_CODE_OVERLOADED
}

// keepOrder refuses the items that depend on a refused one, and those that would overtake one when the batch is sent again.
func (b *batch) keepOrder() {
	for i, w := range b.writes {
		if first, putOff := b.putOff[w.GetKey()]; w != nil && putOff && first < i {
			b.refuseIf(i, b.refused[first])
		} else if w.GetIfPrevious() {
			b.refuseIf(i, b.checkPrevious(i))
		}
	}
}

// checkPrevious is for a write with if_previous.
func (b *batch) checkPrevious(i int) error {
	switch refusal := b.refused[i-1]; {
	case mayPass(refusal): // both may succeed next time
		return refusal
	case refusal != nil:
		return records.ErrPreviousFailed
	}
	return require(i > 0 && b.writes[i-1].Key == b.writes[i].Key, "if_previous needs the item before it to be for the same key")
}

func checkBatch(writes []*recantpb.Write) error {
	size := 0
	for _, w := range writes {
		size += len(w.GetValue())
	}
	return cmp.Or(checkCount("writes", len(writes), recantpb.MaxBatchItems), checkCount("bytes of values", size, recantpb.MaxBatchBytes))
}

// prepare checks a write, expands its read sets, names its actor and compacts its value.
func (c Caller) prepare(w *recantpb.Write, left *readset.LeftOut) ([]readset.Doubt, error) {
	doubts, onPart := readset.CheckPuts(w)
	return doubts, cmp.Or(c.prepareMember(w, left), onPart)
}

// prepareMember is prepare, less what a transaction checks of all its writes together.
func (c Caller) prepareMember(w *recantpb.Write, left *readset.LeftOut) error {
	if w == nil {
		return recantpb.Invalidf("the write is malformed")
	}
	if recantpb.IsSystemKey(w.Key) {
		return recantpb.Invalidf("keys that begin with %q belong to the system, and cannot be written", recantpb.SystemPrefix)
	}
	err := cmp.Or(
		c.checkKey(w.Key), c.checkActingFor(w.Actor), c.checkResolves(w), checkOp(w),
		c.prepareReads(w, left),
		recantpb.CheckText("the run", w.Run, recantpb.MaxNameBytes), checkReason(w.Reason), checkIdempotencyKey(len(w.IdempotencyKey)),
	)
	if err != nil {
		return err
	}
	w.Actor = cmp.Or(w.Actor, c.actor)
	if w.Op != recantpb.Op_OP_DELETE {
		w.Value, err = jsondoc.Compact(w.Value)
	}
	return err
}

func (s *Service) checkKeepsDeleted(writes ...*recantpb.Write) error {
	asked := slices.ContainsFunc(writes, func(w *recantpb.Write) bool { return w.GetIfNew() && w.GetOverwrite() })
	return require(!asked || s.deps.Router.Layout().Has(format.KeptDeletions), "if_new with overwrite needs the upgrade to be finalized")
}

// checkOp checks that a write has the content and the condition that its op calls for.
func checkOp(w *recantpb.Write) error {
	conditional, hasValue := w.IfVersion != 0 || w.IfPrevious, len(w.Value) > 0
	if w.IfVersion != 0 && (w.Overwrite || w.Unconditional) {
		return recantpb.Invalidf("if_version cannot go with overwrite or unconditional")
	}
	if w.IfNew && (w.Op != recantpb.Op_OP_PUT || w.IfVersion != 0) {
		return recantpb.Invalidf("if_new is for a put with no if_version")
	}
	switch w.Op {
	case recantpb.Op_OP_PUT:
		return cmp.Or(
			require(hasValue, `a put needs "value"`),
			require(!w.Unconditional, "a put takes overwrite, not unconditional"))
	case recantpb.Op_OP_PATCH:
		return cmp.Or(
			require(hasValue, `a patch needs "patch"`),
			require(!w.Overwrite, "a patch takes unconditional, not overwrite"),
			require(conditional || w.Unconditional, "a patch needs if_version, or unconditional to apply to whatever is there"))
	case recantpb.Op_OP_DELETE:
		return cmp.Or(
			require(!hasValue, "a delete takes no value"),
			require(!w.Unconditional, "a delete takes overwrite, not unconditional"),
			require(conditional || w.Overwrite, "a delete needs if_version, or overwrite to delete whatever is there"))
	default:
		return recantpb.Invalidf("the op must be put, patch or delete")
	}
}

func require(ok bool, otherwise string) error {
	if ok {
		return nil
	}
	return recantpb.Invalidf("%s", otherwise)
}
