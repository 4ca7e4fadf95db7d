package drive

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/base/recovery"
)

type silentOnceFrozen struct{ *fakeNodes }

func (silentOnceFrozen) Compare(ctx context.Context, _ []recovery.Report) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestANodeThatFallsSilentAfterItsFreezeLeavesNoOtherFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNodes(t)
		agreed, driver := n.plan(t), n.driver()
		driver.Nodes = silentOnceFrozen{n}
		if _, err := driver.Apply(t.Context(), agreed); err == nil || n.String() != "000" {
			t.Errorf("the nodes are %s after %v", n, err)
		}
	})
}
