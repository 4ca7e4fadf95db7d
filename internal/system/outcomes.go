package system

import (
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

// Outcomes is [records.Records.Outcomes].
func (s *Records) Outcomes(r *replica.Replica, w *store.Writer) *records.Outcomes {
	return s.records.Outcomes(r, w)
}
