package node

import (
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/standby"
	"github.com/harbor-mutual/recant/recantpb"
)

// tapeDir lies in the log's folder, so it shares that volume, and is emptied with it.
const tapeDir = logDir + "/standby"

func (n *node) openStandby() (err error) {
	n.standby, err = standby.New(standby.Config{
		Host: n.host, Router: n.router, FS: n.FS, Dir: n.FS.PathJoin(n.Dir, tapeDir), FileBytes: n.LogFileBytes / 4, PendingBytes: 2 * n.RetainBytes,
		Fenced: n.keeper.Fenced, Meet: n.keeper.Estranged, Began: n.keeper.Last,
	})
	if err == nil {
		n.keeper.Standby, n.signIn.Mirrored = n.standby, n.standby.LastLogged
		n.standby.Register(n.metrics)
	}
	return err
}

func (o overseer) showStandby(status *recantpb.StatusResponse, layout *cluster.Layout, reports []*wire.NodeReport) {
	if len(layout.Standby()) == 0 {
		return
	}
	var said []*recantpb.StandbyStatus
	for _, report := range reports {
		if s := report.GetStandby(); s != nil {
			said = append(said, s)
		}
	}
	if status.Standby = o.standby.Judge(said); status.Standby.Incomplete != "" {
		status.Advice = append(status.Advice, fmt.Sprintf(`The standby is not whole: %s. It catches up by itself while its nodes run, have room and can reach the others.`, status.Standby.Incomplete))
	}
}
