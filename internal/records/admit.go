package records

import (
	"context"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// AdmitBatch refuses a call of that many items if it would wait too long, for its turns or for a core. It goes
// by this node's queues, which hold the calls that other nodes pass on as well.
func (s *Records) AdmitBatch(ctx context.Context, lane budget.Lane, items int) error {
	if isBulk(ctx, items) || lane.Reads && s.readSizes.greedy(lane.Caller) {
		return s.budget.Admit(lane)
	}
	return s.budget.AdmitSingle(lane)
}
