package history

import (
	"time"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// Recovery is the loss of most disks, and what the cluster that was recovered from the rest says of it.
type Recovery struct {
	// The disks that go on had all that was answered before Safe. Done is when the recovery returned.
	Safe, Done time.Time
	// Cut is set if a standby took over. It kept all that was committed up to there, and nothing else.
	Cut uint64
	// Gaps are the ledger's.
	Gaps []*pb.Gap
	// Torn is from a verification.
	Torn []*pb.TornTransaction
	// Review is the conflict list of the rollback that the cluster starts.
	Review Conflicts
}
