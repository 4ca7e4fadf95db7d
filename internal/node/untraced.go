package node

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// endUntraced does a finalize's work on old tokens, since a recovery can raise the format with no such call.
// The nodes of that recovery all joined before it. Each looks once a start, and writes only if some token is left.
func (n *node) endUntraced(ctx context.Context) {
	if n.identity.Layout.Has(format.TracedTokensOnly) {
		return
	}
	for layout, newer := n.view.Watch(); !layout.Has(format.TracedTokensOnly) || len(layout.Recoveries) == 0; layout, newer = n.view.Watch() {
		select {
		case <-newer:
		case <-ctx.Done():
			return
		}
	}
	for {
		err := n.repairs.AwaitRepair(ctx)
		if err == nil {
			err = n.service.EndUntraced(ctx)
		}
		if err == nil || !wait.Sleep(ctx, time.Second) {
			return
		}
		n.Log.Debug("could not look for the tokens of release 0.1.0 yet", "error", err)
	}
}
