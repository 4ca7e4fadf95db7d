package control

import (
	"context"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

func grantedAt(row []byte) hlc.Timestamp { return hlc.Timestamp(binary.BigEndian.Uint64(row)) }

// ExpireRequests notes that requests have become old, while r leads the control group. After a restart, nothing could tell their age.
func (c *Control) ExpireRequests(ctx context.Context, r *replica.Replica) {
	for noted := hlc.Timestamp(0); wait.Sleep(ctx, hlc.RetryWindow/2); {
		horizon := c.host.Clock.Horizon()
		for row, err := range r.Store().Rows(store.Control, grantedRows, "") {
			if err != nil {
				break
			}
			if at := grantedAt(row.Value); noted <= at && at < horizon {
				if r.Update(ctx, replica.Foreground, func(w *store.Writer) error { return w.RaiseRetryHorizon(horizon) }) == nil {
					noted = horizon
				}
				break
			}
		}
	}
}
