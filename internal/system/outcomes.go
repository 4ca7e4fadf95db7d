package system

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

// Outcomes is [records.Records.Outcomes].
func (s *Records) Outcomes(r *replica.Replica, w *store.Writer) *records.Outcomes {
	return s.records.Outcomes(r, w)
}

// RefuseRequest notes refusal among the Outcomes of a record, for a request that has none yet, and returns
// the error for its caller. The request's ID must be odd.
func (s *Records) RefuseRequest(ctx context.Context, key string, id uint64, refusal error) error {
	if _, err := s.sendPut(ctx, &pb.PutRequest{Key: key, Replaces: anyVersion, Request: id, Refusal: records.FinalRefusal(refusal)}, nil); err != nil {
		return err
	}
	return refusal
}

// anyVersion is replaced by a request with no value that holds whatever becomes of the record. So it loses no race, however busy that is.
const anyVersion = uint64(hlc.Max)
