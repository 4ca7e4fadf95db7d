package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/archiver"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/control"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/standby"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// reportTimeout is how long a node has to describe itself before the status calls it down.
	// Each node that is asked beside it adds to that, for the handshakes.
	reportTimeout        = time.Second
	reportTimeoutPerNode = 4 * time.Millisecond
	// askedAtOnce handshakes fit in that time on one core.
	askedAtOnce = 64
)

// reporter answers for this node alone.
type reporter struct {
	wire.UnimplementedNodesServer
	host       *replica.Host
	keeper     *epoch.Keeper
	standby    *standby.Standby
	hasSalvage func() bool
	archiver   *archiver.Archiver
	watch      *evidence.Watch
	cpuTime    func() time.Duration
}

// Report implements wire.NodesServer.
func (s reporter) Report(ctx context.Context, _ *recantpb.StatusRequest) (*wire.NodeReport, error) {
	h := s.host
	layout := h.Layout() // first, so that the rest goes by this one or a later
	status := &recantpb.NodeStatus{
		Up: !h.DiskHangs(), ClockOffsetMs: h.Peers.WallOffset().Seconds() * 1000, StoredBytes: h.Store.StoredBytes(),
		CpuS: s.cpuTime().Seconds(), Elections: h.Elections(),
		Peers:   uint32(h.Peers.Links()),
		Release: cluster.Release(), OldestFormat: uint32(cluster.Supported.Oldest), NewestFormat: uint32(cluster.Supported.Newest),
	}
	showEpoch(status, s.keeper.Status())
	status.DiskFreeBytes, status.DiskFull = h.DiskSpace()
	archived := s.archiver.Report()
	status.ArchivedBytes, status.ArchiveProblem, status.UncopiedBytes = uint64(archived.Bytes), archived.Problem, uint64(archived.Uncopied)
	status.ClockDoubtMs = h.Clock.Doubt().Seconds() * 1000
	if err := h.Clock.Ready(); err != nil {
		status.WaitingForTime = recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message
	}
	report := &wire.NodeReport{Node: status, LayoutVersion: layout.Version, LayoutBranches: layout.Branches, Replicas: map[uint32]*recantpb.ReplicaStatus{}}
	report.HasSalvage, report.Standby = s.hasSalvage(), s.standby.Status()
	report.SplitShortfallBytes = h.SplitShortfall()
	for _, r := range h.Replicas() {
		replicaStatus, err := r.Status(ctx)
		if err != nil {
			return nil, err
		}
		if s.watch.Disputed(r) && !r.Fenced() {
			replicaStatus.State = "disputed"
		}
		report.Replicas[uint32(r.ID())] = replicaStatus
	}
	return report, nil
}

// overseer answers for the whole cluster.
type overseer struct {
	host    *replica.Host
	control *control.Control
	keeper  *epoch.Keeper
	standby *standby.Standby
}

// Status asks every node about itself. It goes by the newest layout that any of them has, so it
// shows a change that another node has just confirmed.
func (o overseer) Status(ctx context.Context) (*recantpb.StatusResponse, error) {
	trip := o.host.Peers.Slowest().Trip
	reports := collect(ctx, o.host.Layout(), trip, nil, o.report)
	newest := o.host.Self
	for i, report := range reports {
		if report.GetLayoutVersion() > reports[newest-1].GetLayoutVersion() && !hasParted(o.host.Layout(), report) {
			newest = cluster.NodeID(i + 1)
		}
	}
	if reports[newest-1].GetLayoutVersion() > o.host.Layout().Version {
		o.control.CatchUpWith(ctx, newest)
	}
	layout := o.host.Layout()
	reports = collect(ctx, layout, trip, reports, o.report)
	status := combine(layout, reports)
	status.Advice = slices.Concat(adviseOnParting(layout, o.keeper.Parted()), status.Advice, adviseOnSalvage(layout, reports))
	o.showStandby(status, layout, reports)
	return status, nil
}

// report returns nil for a node that fails to give one, which is shown as down. So is one in another epoch, or fenced, which says only that.
func (o overseer) report(ctx context.Context, id cluster.NodeID) (report *wire.NodeReport) {
	err := o.host.Peers.Call(ctx, id, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		report, err = wire.NewNodesClient(conn).Report(ctx, &recantpb.StatusRequest{})
		return err
	})
	if err == nil || o.host.Layout().Node(id).State == cluster.Removed {
		return report
	}
	if met, err := o.keeper.Meet(ctx, id); err == nil && (met.Fenced != "" || met != o.keeper.Status()) {
		report = &wire.NodeReport{Node: &recantpb.NodeStatus{}}
		showEpoch(report.Node, met)
	}
	return report
}

func showEpoch(node *recantpb.NodeStatus, s epoch.Status) {
	node.Epoch, node.Frozen, node.Fenced = s.Epoch, s.Frozen, s.Fenced
}

// collect extends the reports, which are by node, to the end of a layout's nodes.
func collect(ctx context.Context, layout *cluster.Layout, trip time.Duration, have []*wire.NodeReport, report func(context.Context, cluster.NodeID) *wire.NodeReport) []*wire.NodeReport {
	reports := make([]*wire.NodeReport, len(layout.Nodes))
	timeout := reportTimeout + time.Duration(min(len(reports), askedAtOnce))*reportTimeoutPerNode + 4*trip // three are for a dial
	var asks errgroup.Group
	asks.SetLimit(askedAtOnce)
	for _, n := range layout.Nodes[copy(reports, have):] {
		asks.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			reports[n.ID-1] = report(ctx, n.ID)
			return nil
		})
	}
	_ = asks.Wait() // none fails
	return reports
}

// combine makes one status from the reports, which are by node, and nil for those that are down.
func combine(layout *cluster.Layout, reports []*wire.NodeReport) *recantpb.StatusResponse {
	status := &recantpb.StatusResponse{
		Cluster: layout.ID, Shards: layout.Shards, LayoutVersion: layout.Version, Format: uint32(layout.ActiveFormat()),
		Settings: layout.Settings(), Epoch: recovery.Epoch(layout.Epoch).Number(),
	}
	held, led := map[cluster.NodeID][]cluster.GroupID{}, map[string]uint32{}
	for _, g := range layout.WithControl() {
		for _, id := range layout.Holders(g) {
			held[id] = append(held[id], g)
		}
		group := groupStatus(layout, g, reports)
		if g == cluster.ControlGroup {
			status.Control = group
			continue
		}
		group.FirstShard, group.LastShard = layout.ShardRange(g)
		led[group.Leader] += layout.ShardCount(g)
		status.Groups = append(status.Groups, group)
	}
	status.ShardsAvailable = layout.Shards - led[""]
	for _, n := range layout.Members() {
		node, progress := cmp.Or(reports[n.ID-1].GetNode(), &recantpb.NodeStatus{}), control.Progress(layout, n, held[n.ID])
		node.Name, node.Zone, node.Machine, node.ShardsLed = n.Name, n.Zone, n.Machine, led[n.Name]
		node.State, node.Dead, node.ShardsHeld, node.Standby = progress.State, progress.Dead, progress.ShardsHeld, n.Standby
		status.Nodes = append(status.Nodes, node)
	}
	status.Advice = slices.Concat(adviseOnRecovery(layout, status), adviseOnReturns(status), adviseOnAbsence(status), adviseOnHealing(status.Groups),
		adviseOnSplits(layout, reports), adviseOnArchive(status.Nodes), adviseOnBackup(layout, reports, status))
	return status
}

func groupStatus(layout *cluster.Layout, g cluster.GroupID, reports []*wire.NodeReport) *recantpb.GroupStatus {
	group := &recantpb.GroupStatus{SharesMachine: layout.Crowding(layout.Wanted(g)).SharesMachine()}
	group.Moving = layout.Unsettled(g)
	var leaderTerm uint64
	var stuck []string
	for _, id := range layout.Holders(g) {
		r := reports[id-1].GetReplicas()[uint32(g)]
		if r == nil {
			r = &recantpb.ReplicaStatus{Node: layout.Node(id).Name, State: "left"}
			switch report := reports[id-1]; {
			case report.GetNode().GetFenced() != "":
				r.State = "fenced"
			case report.GetLayoutVersion() == 0:
				r.State = "down"
			case slices.Contains(layout.Wanted(g), id):
				r.State = "joining"
			}
		}
		if parent, newborn := layout.Newborn(g); newborn {
			unmade := r.State == "joining"
			if showParent(r, reports[id-1].GetReplicas()[uint32(parent)]); unmade && r.State == "doubtful" && r.NeedsVouch && len(r.WaitingFor) == 0 {
				stuck = append(stuck, r.Node)
			}
		}
		if r.Leads && r.Term > leaderTerm {
			leaderTerm, group.Leader = r.Term, r.Node
		}
		group.Replicas = append(group.Replicas, r)
	}
	// A node whose parent waits only for an operator makes no heir that could answer, so nobody should be told to bring it back.
	for _, r := range group.Replicas {
		r.WaitingFor = slices.DeleteFunc(slices.Clone(r.WaitingFor), func(node string) bool { return slices.Contains(stuck, node) })
	}
	if leadsInVain(group) {
		group.Leader = ""
	}
	return group
}

// leadsInVain reports whether a group waits for an operator, though the heartbeats of a node whose disk hangs keep its leader in place.
func leadsInVain(g *recantpb.GroupStatus) bool {
	count := func(states ...string) int {
		return len(slices.DeleteFunc(slices.Clone(g.Replicas), func(r *recantpb.ReplicaStatus) bool { return !slices.Contains(states, r.State) }))
	}
	return slices.ContainsFunc(g.Replicas, (*recantpb.ReplicaStatus).GetNeedsVouch) &&
		count("leader", "follower", "healing") <= (len(g.Replicas)-count("joining", "left"))/2
}

// showParent gives an heir's status what holds up its parent on the same node, as the status lists no parents.
func showParent(heir, parent *recantpb.ReplicaStatus) {
	heir.NeedsVouch = heir.NeedsVouch || parent.GetNeedsVouch()
	if heir.State == "joining" && slices.Contains([]string{"doubtful", "frozen", "fenced", "disputed", "stalled"}, parent.GetState()) {
		heir.State, heir.WaitingFor = parent.State, parent.WaitingFor
	}
}

// handoverPatience is how long Ready waits for a leader. Every replica of a group is without one for
// a moment at each handover, and a load balancer that saw that would drop all their nodes at once.
// It is under the one second that probes commonly allow.
const handoverPatience = 750 * time.Millisecond

// Ready returns nil if the node knows the time, and a leader for each of its groups.
func (o overseer) Ready() error { return o.keeper.Advise(o.awaitLeaders()) }

func (o overseer) awaitLeaders() error {
	if err := cmp.Or(o.keeper.Serves(), o.host.Clock.Ready()); err != nil {
		return err
	}
	tooLong := time.After(handoverPatience)
	layout := o.host.Layout()
	for _, r := range o.host.Replicas() {
		// Callers do without the control group, and without a replica that is on its way in or out.
		if r.ID() == cluster.ControlGroup || !slices.Contains(cluster.Without(layout.Wanted(r.ID()), layout.Moves[r.ID()].Joining...), o.host.Self) {
			continue
		}
		for changed := r.Changed(); !r.Following() && !o.succeeded(layout, r); changed = r.Changed() {
			select {
			case <-changed:
			case <-tooLong:
				return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node knows no leader for %s", r)
			}
		}
	}
	return nil
}

// succeeded reports whether a replica's heirs stand for its shards, or are about to. Until then they wait for its leader.
func (o overseer) succeeded(layout *cluster.Layout, r *replica.Replica) bool {
	return layout.Ended(r.ID()) && (!slices.Contains(layout.Dividing, r.ID()) || r.Dividing() || o.host.HasHeirs(layout, r.ID()))
}
