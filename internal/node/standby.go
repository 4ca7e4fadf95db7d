package node

import (
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/standby"
	"github.com/harbor-mutual/recant/recantpb"
)

// tapeDir lies in the log's folder, so it shares that volume, and is emptied with it.
const tapeDir = logDir + "/standby"

// The status gives advice once the standby lags by standbyLate.
const standbyLate = 10 * time.Second

func (n *node) openStandby() (err error) {
	n.standby, err = standby.New(standby.Config{
		Host: n.host, Router: n.router, FS: n.FS, Dir: n.FS.PathJoin(n.Dir, tapeDir), FileBytes: n.LogFileBytes / 4, PendingBytes: 2 * n.RetainBytes,
		Fenced: n.keeper.Fenced, Meet: n.keeper.Estranged,
	})
	if err == nil {
		n.keeper.Standby, n.signIn.Mirrored = n.standby, n.standby.LastLogged
		n.standby.Register(n.metrics)
	}
	return err
}

// showStandby goes by the node of the standby that has the latest cut.
func showStandby(status *recantpb.StatusResponse, layout *cluster.Layout, reports []*wire.NodeReport, now hlc.Timestamp) {
	if len(layout.Standby()) == 0 {
		return
	}
	var best *recantpb.StandbyStatus
	for _, report := range reports {
		if s := report.GetStandby(); s != nil && (best == nil || s.Cut > best.Cut || s.Cut == best.Cut && s.Ready) {
			best = s
		}
	}
	if best == nil {
		best = &recantpb.StandbyStatus{Lacking: "none of its nodes takes part"}
	} else if best.Cut != 0 {
		best.LagS = max(0, now.Time().Sub(hlc.Timestamp(best.Cut).Time()).Seconds())
	}
	if status.Standby = best; !best.Ready {
		status.Advice = append(status.Advice, fmt.Sprintf(`The standby could not take over now, as %s. It catches up by itself while its nodes run and can reach the others.`, best.Lacking))
	} else if best.LagS > standbyLate.Seconds() {
		status.Advice = append(status.Advice, fmt.Sprintf(`The standby lacks the last %.0f s. Check its nodes, the link to them, and that every shard has a leader.`, best.LagS))
	}
}
