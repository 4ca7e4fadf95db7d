package system

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Outcomes is [records.Records.Outcomes].
func (s *Records) Outcomes(r *replica.Replica, w *store.Writer) *records.Outcomes {
	return s.records.Outcomes(r, w)
}

// RefuseRequest notes refusal among the Outcomes of a record, for a request that has none yet, and returns
// the error for its caller. The request's ID must be odd.
func (s *Records) RefuseRequest(ctx context.Context, key string, id uint64, refusal error) error {
	var request records.Request
	binary.BigEndian.PutUint64(request[:], id)
	if _, err := s.Amend(ctx, records.Author{}, key, request, func(*recantpb.Record) (Amendment, error) { return Amendment{}, refusal }); err != nil {
		return err
	}
	return refusal
}
