package node

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// reportTimeout is how long a node has to describe itself before the status calls it down.
const reportTimeout = time.Second

const vouchRisk = "If this node's disk is not the one that it last ran on, or has lost writes, then any write that only " +
	"the missing nodes still hold may now be lost, although it was acknowledged."

// reporter answers for this node alone.
type reporter struct {
	wire.UnimplementedNodesServer
	host *replica.Host
}

// Report implements wire.NodesServer.
func (s reporter) Report(ctx context.Context, _ *recantpb.StatusRequest) (*recantpb.StatusResponse, error) {
	h := s.host
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return nil, err
	}
	status := &recantpb.NodeStatus{
		Up: true, ClockOffsetMs: h.Peers.WallOffset().Seconds() * 1000, StoredBytes: h.Store.StoredBytes(),
		CpuS: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), Elections: h.Elections(),
	}
	status.DiskFreeBytes, status.DiskFull = h.DiskSpace()
	report := &recantpb.StatusResponse{Nodes: []*recantpb.NodeStatus{status}}
	for _, r := range h.Replicas() {
		replicaStatus, err := r.Status(ctx)
		if err != nil {
			return nil, err
		}
		report.Groups = append(report.Groups, &recantpb.GroupStatus{Replicas: []*recantpb.ReplicaStatus{replicaStatus}})
	}
	return report, nil
}

// Vouch implements wire.NodesServer.
func (s reporter) Vouch(ctx context.Context, _ *recantpb.VouchRequest) (*recantpb.VouchResponse, error) {
	groups, err := s.host.Vouch(ctx)
	resp := &recantpb.VouchResponse{Risk: vouchRisk}
	for _, g := range groups {
		s.host.Log.Warn("an operator vouched for this disk", "shards", s.host.Layout.Describe(g))
		resp.Shards += s.host.Layout.ShardCount(g)
	}
	return resp, err
}

// overseer answers for the whole cluster.
type overseer struct{ host *replica.Host }

func (o overseer) ask(ctx context.Context, id cluster.NodeID, call func(context.Context, wire.NodesClient) error) error {
	return o.host.Peers.Call(ctx, id, func(ctx context.Context, conn *grpc.ClientConn) error {
		return call(ctx, wire.NewNodesClient(conn))
	})
}

// Status asks every node about itself.
func (o overseer) Status(ctx context.Context) (*recantpb.StatusResponse, error) {
	layout := o.host.Layout
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports := make([]*recantpb.StatusResponse, len(layout.Nodes))
	var wg sync.WaitGroup
	for i, n := range layout.Nodes {
		wg.Go(func() {
			// A node that fails to report is shown as down.
			_ = o.ask(ctx, n.ID, func(ctx context.Context, nodes wire.NodesClient) (err error) {
				reports[i], err = nodes.Report(ctx, &recantpb.StatusRequest{})
				return err
			})
		})
	}
	wg.Wait()
	return combine(layout, reports), nil
}

// combine makes one status from the nodes' reports, in which groups are in the order of their IDs.
func combine(layout *cluster.Layout, reports []*recantpb.StatusResponse) *recantpb.StatusResponse {
	status := &recantpb.StatusResponse{Cluster: layout.ID, Shards: layout.Shards}
	for i, n := range layout.Nodes {
		node := &recantpb.NodeStatus{}
		if reports[i] != nil {
			node = reports[i].Nodes[0]
		}
		node.Name, node.Zone = n.Name, n.Zone
		status.Nodes = append(status.Nodes, node)
	}
	for _, g := range layout.AllGroups() {
		group := &recantpb.GroupStatus{}
		group.FirstShard, group.LastShard = layout.ShardRange(g)
		var leader cluster.NodeID
		var leaderTerm uint64
		for _, id := range layout.Groups[g] {
			r := &recantpb.ReplicaStatus{Node: layout.Node(id).Name, State: "down"}
			if report := reports[id-1]; report != nil {
				r, report.Groups = report.Groups[0].Replicas[0], report.Groups[1:]
			}
			if r.State == "leader" && r.Term > leaderTerm {
				leader, leaderTerm, group.Leader = id, r.Term, r.Node
			}
			group.Replicas = append(group.Replicas, r)
		}
		if leader != 0 {
			status.ShardsAvailable += layout.ShardCount(g)
			status.Nodes[leader-1].ShardsLed += layout.ShardCount(g)
		}
		status.Groups = append(status.Groups, group)
	}
	return status
}

// Vouch has a node's doubtful replicas stop waiting.
func (o overseer) Vouch(ctx context.Context, name string) (resp *recantpb.VouchResponse, err error) {
	i := slices.IndexFunc(o.host.Layout.Nodes, func(n cluster.Node) bool { return n.Name == name })
	if i < 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no node named %q", name)
	}
	err = o.ask(ctx, o.host.Layout.Nodes[i].ID, func(ctx context.Context, nodes wire.NodesClient) error {
		resp, err = nodes.Vouch(ctx, &recantpb.VouchRequest{})
		return err
	})
	return resp, err
}

// handoverPatience is how long Ready waits for a leader. Every replica of a group is without one for
// a moment at each handover, and a load balancer that saw that would drop all their nodes at once.
// It is under the one second that probes commonly allow.
const handoverPatience = 750 * time.Millisecond

// Ready returns nil if the node knows the time, and a leader for each of its groups.
func (o overseer) Ready() error {
	if !o.host.Clock.Known() {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node has not yet learned the time from its peers")
	}
	tooLong := time.After(handoverPatience)
	for _, r := range o.host.Replicas() {
		for changed := r.Changed(); !r.Following(); changed = r.Changed() {
			select {
			case <-changed:
			case <-tooLong:
				return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node knows no leader for %s", r)
			}
		}
	}
	return nil
}
