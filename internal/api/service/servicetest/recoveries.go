package servicetest

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// loneNode is a cluster of one node, which has rebooted while frozen. The commit of a plan reaches the backend as a RecoverRequest.
type loneNode struct {
	parts
	layout *cluster.Layout
	last   atomic.Pointer[recovery.Plan]
}

func newLoneNode(p parts) *loneNode {
	layout, _ := cluster.NewLayout([]cluster.Node{{Name: "n1", HTTP: "n1:1", GRPC: "n1:2", Peer: "n1:3"}}, 1, 1, 1) // that is valid
	return &loneNode{parts: p, layout: layout}
}

func (*loneNode) Stretch(d time.Duration) time.Duration            { return d }
func (*loneNode) Self() cluster.NodeID                             { return 1 }
func (*loneNode) Fenced() error                                    { return nil }
func (*loneNode) Serves() error                                    { return nil }
func (n *loneNode) Layout() *cluster.Layout                        { return n.layout }
func (n *loneNode) Last() *recovery.Plan                           { return n.last.Load() }
func (*loneNode) Compare(context.Context, []recovery.Report) error { return nil }
func (*loneNode) Thaw(context.Context, recovery.Disk) error        { return nil }

func (*loneNode) LaterPolicies(context.Context) ([]json.RawMessage, error) { return nil, nil }

func (n *loneNode) Report(_ context.Context, id cluster.NodeID) (recovery.Report, error) {
	first := recovery.Members{Version: 1, Entry: recovery.Entry{Term: 1, Index: 1}, Voters: []cluster.NodeID{id}}
	replica := recovery.Replica{Standing: recovery.Rebooted, Log: recovery.Log{Committed: first.Entry}, Logged: []recovery.Members{first}}
	freezes := []recovery.Freeze{{First: recovery.Disk{Node: id}, Rebooted: true}}
	return recovery.Report{Node: id, Freezes: freezes, Layout: n.layout, SignIn: []byte("{}"), Replicas: []recovery.Replica{replica}}, nil
}

func (n *loneNode) Freeze(ctx context.Context, id cluster.NodeID, _ recovery.Disk) (recovery.Report, error) {
	return n.Report(ctx, id)
}

func (n *loneNode) Commit(ctx context.Context, _ cluster.NodeID, plan *recovery.Plan) error {
	_, err := call(ctx, n.parts, records.Author{}, &pb.RecoverRequest{Reason: plan.Order.Reason}, new(pb.RecoverResponse))
	if err == nil {
		n.last.Store(plan)
	}
	return err
}
