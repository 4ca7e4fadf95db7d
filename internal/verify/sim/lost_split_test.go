package sim

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestBackupsAndCheckpointsGoOnAfterALostSplit(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		place, err := shelf.Open(t.TempDir(), shelf.S3Config{})
		s.must(err)
		takeBackup := func() {
			b, err := callService(s.machines[0], recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, full bool, _ ...grpc.CallOption) (*backup.Backup, error) {
				return backup.Take(ctx, c, place, full, &backup.Progress{})
			}, false)
			s.must(err)
			s.must(b.Check(s.t.Context(), &backup.Progress{}))
		}
		extend := func(previous []byte) []byte {
			return askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{Previous: previous}).Document
		}
		verify := func(checkpoint []byte) *recantpb.Verification {
			return askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: checkpoint})
		}
		left, lost := s.machines[0], s.except(s.machines[0])
		s.write(left, 40) // which fill two spans
		firstKept := s.acked[0].Version
		s.awaitRest()
		snapshot := left.disk.Snapshot()
		s.splitInto(2)
		s.awaitGroups(2)
		left.overwrite("clerk", "lost")
		divided := extend(nil)
		takeBackup()

		s.destroy(lost...)
		left.swapDisk(snapshot)
		left.losePower(100)
		left.start()
		s.standIn(left, lost...)
		s.recoverWithLoss(left)
		s.awaitRest()
		if groups := mustCall(left, api.Status, &recantpb.StatusRequest{}).Groups; len(groups) != 1 {
			t.Fatalf("the recovery has kept the split: %v", groups)
		}

		takeBackup()
		if v := verify(divided); len(v.Alterations) == 0 || v.Alterations[0].After < firstKept || len(v.Unchecked) > 0 || len(v.Gaps) != 1 {
			t.Errorf("the checkpoint of the lost groups should fail only from the gap on, and gives %v", v)
		}
		if v := verify(extend(divided)); !v.Intact {
			t.Errorf("the checkpoint that goes on from it gives %v", v)
		}
	})
}
