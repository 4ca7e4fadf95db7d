package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// A slow archive stands in for a large live state: comparing that with history takes longer than any one call may.
func TestVerifyOutlastsTheLimitOfACall(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.groups = 1
	runScenario(t, sh, func(s *scenario) {
		// It is of next to nothing, so that its hashing does not fill the cache.
		checkpoint := askEvidence(s, recantpb.EvidenceClient.CreateCheckpoint, &recantpb.CreateCheckpointRequest{})
		for i := range 500 {
			s.create(fmt.Sprint("claim/", i))
			s.write(s.machines[0], 3)
		}
		vault := s.age(time.Second)
		far := &archivetest.Memory{Latency: 4 * time.Second}
		for name, object := range vault.Under("") {
			far.Replace(name, object)
		}
		for _, m := range s.machines {
			m.stop()
			m.vault.Store(far)
			m.start()
			s.awaitHealth()
		}
		v, err := callService(s.machines[0], recantpb.NewEvidenceClient, func(c recantpb.EvidenceClient, ctx context.Context, req *recantpb.VerifyRequest, _ ...grpc.CallOption) (*recantpb.Verification, error) {
			return c.Verify(context.WithoutCancel(ctx), req)
		}, &recantpb.VerifyRequest{Checkpoint: checkpoint.Document})
		if !v.GetIntact() {
			s.t.Errorf("verify gives %v, %v", v, err)
		}
	})
}
