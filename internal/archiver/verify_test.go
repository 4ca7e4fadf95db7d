package archiver_test

import (
	"os"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestVerifyReadsTheArchiveAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s, vault := start(t, 1, node.Init, func(o *node.Options) { o.Store.BlockBytes, o.Store.SegmentBytes = 1<<10, 8<<10 }), t.TempDir()
	s.fill()
	checkpoint := s.checkpoint()
	s.archiveTo(vault, "data-000000-*")
	s.requireAllHistory(checkpoint)
	if err := os.Rename(vault, vault+".gone"); err != nil {
		t.Fatal(err)
	}
	if v := must(s.Evidence().Verify(t.Context(), &recantpb.VerifyRequest{Checkpoint: checkpoint})); v.Intact {
		t.Errorf("with the archive gone: %v", v)
	}
}
