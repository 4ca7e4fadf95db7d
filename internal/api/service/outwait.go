package service

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// A reply waits until the newest change that it tells of has passed on every node. So a write that
// follows it sorts after that change, with no token. The wait counts from the change's stamp: it runs
// beside the commit and the way back to this node, and is nearly always over by then.

// mendsCluster reports whether a call is answered even where order cannot be kept, as it may be the way out of that.
func (r rule) mendsCluster() bool { return slices.Equal(r.anyOf, operators) }

// unconfirmed takes the place of a reply that could not wait. The code says whether the call may have had an effect.
func unconfirmed(why error, code recantpb.Code) *recantpb.Error {
	return recantpb.Errorf(code, "the reply was held back: %s", recantpb.AsError(why, code).Message)
}

// newestShown returns a timestamp at or above every change that a reply tells of.
func (s *Service) newestShown(resp any, failure *recantpb.Error) (newest hlc.Timestamp) {
	if failure != nil {
		return s.judgedAt(failure)
	}
	switch resp := resp.(type) {
	case *recantpb.WriteResponse:
		for _, result := range resp.GetResults() {
			newest = max(newest, hlc.Timestamp(result.GetVersion()), s.judgedAt(result.GetError()))
		}
		return newest
	case *recantpb.GetResponse:
		for _, record := range resp.GetRecords() {
			if record.GetTurn() == 0 { // a turn's value counts only once its save or its decline is answered
				newest = max(newest, hlc.Timestamp(record.GetVersion()))
			}
		}
		return newest
	case *recantpb.ReadResponse:
		return hlc.Timestamp(resp.GetAsOf())
	case *recantpb.ScanResponse:
		return hlc.Timestamp(resp.GetAsOf())
	case *recantpb.AuditResponse:
		return hlc.Timestamp(resp.GetAsOf())
	default:
		return s.deps.Clock.Latest()
	}
}

// judgedAt covers the change, if any, that a refusal tells of without naming its version.
func (s *Service) judgedAt(failure *recantpb.Error) hlc.Timestamp {
	switch failure.GetCode() {
	case recantpb.Code_CODE_EXISTS, recantpb.Code_CODE_NOT_FOUND, recantpb.Code_CODE_UNCHANGED,
		recantpb.Code_CODE_VERSION_MISMATCH, recantpb.Code_CODE_ACTOR_SUSPENDED, recantpb.Code_CODE_GUARD_VIOLATED:
		return s.deps.Clock.Latest()
	default:
		return 0
	}
}

// AfterReply is After for a call that has succeeded. A page of changes or records gets the lowest token that covers it. The
// caller's next cut must reach that, so a later one would cost every quiet group a barrier.
func (s *Service) AfterReply(c Caller, resp any) hlc.Timestamp {
	switch resp.(type) {
	case *recantpb.AuditResponse, *recantpb.ScanResponse:
		asOf := s.newestShown(resp, nil)
		if token := max(c.After, asOf).Lettered(); asOf != 0 && token.CheckUnit() == nil {
			return token
		}
	}
	return s.After()
}
