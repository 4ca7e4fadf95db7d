package records

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/coalesce"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// To take a read to its leader costs several times what the read does. So reads of one key share their calls to a
// node, as the Go client's do. On a busy node they leave only once a beat, and its own groups' reads share calls too.
// Whatever a shared call does not deliver is read again by itself.
const (
	sharedWindow = 2
	sharedHold   = 2 * time.Millisecond
	// A group's part of a shared call has room for sharedGroupBytes of values, and sharedKeyBytes for each key.
	sharedKeys, sharedGroupBytes, sharedKeyBytes = 32, 32 << 10, 4 << 10
	// sharedPatience ends the wait for a node that has fallen silent, has lost its majority, or has a disk that hangs.
	sharedPatience = 500 * time.Millisecond
)

// sharedReads is the single reads on their way to one node.
type sharedReads = coalesce.Line[string, *recantpb.Record]

// sharedLeader returns the node with which a get may share a call, or zero.
func (s *Records) sharedLeader(ctx context.Context, req *recantpb.GetRequest) cluster.NodeID {
	plain := req.AsOf == 0 && !req.ForUpdate && req.DeclinedTurn == 0 && req.TurnMs == 0 && req.Grouping == recantpb.Grouping_GROUPING_UNSPECIFIED
	if !plain || req.Fields != nil || req.NoValues || len(req.Keys) != 1 || isBulk(ctx, 1) || s.told.isReread(req.Keys[0]) {
		return 0
	}
	if leader, here := s.router.LikelyLeader(s.router.Layout().GroupOf(req.Keys[0])); !here || s.readLoad.busy() {
		return leader
	}
	return 0
}

// readOne reads a key of a group that a node probably leads.
func (s *Records) readOne(ctx context.Context, req *recantpb.GetRequest, leader cluster.NodeID) *recantpb.Record {
	return s.lineTo(leader).Do(req.Keys[0], func() *recantpb.Record { return s.fetch(ctx, req, s.splitKeys(req.Keys), anyKeys).Records[0] })
}

func (s *Records) lineTo(node cluster.NodeID) *sharedReads {
	line, ok := s.shared.Load(node)
	if !ok {
		line, _ = s.shared.LoadOrStore(node, &sharedReads{
			Most: sharedKeys, Patience: sharedPatience, Window: s.sharedWindow, Hold: func() time.Duration { return s.holdFor(node) },
			Call: func(ctx context.Context, keys []string) []*recantpb.Record { return s.readTogether(ctx, node, keys) },
		})
	}
	return line.(*sharedReads)
}

func (s *Records) sharedWindow() int {
	if s.readLoad.busy() {
		return 0
	}
	return sharedWindow
}

// holdFor has the calls to different nodes leave at different times. Their replies
// come in bursts, behind which a commit would wait at each of its steps.
func (s *Records) holdFor(node cluster.NodeID) time.Duration {
	const phases = 3
	every := sharedHold * time.Duration(max(s.readLoad.beats(), 1))
	phase := every * time.Duration(2*(node%phases)+1) / (2 * phases)
	return every - (time.Duration(s.router.Clock().Now())+phase)%every
}

// readTogether makes one attempt, and returns nil for each key that it did not get.
func (s *Records) readTogether(ctx context.Context, node cluster.NodeID, keys []string) []*recantpb.Record {
	req, parts := &recantpb.GetRequest{Keys: keys}, s.splitKeys(keys)
	calls := make([]route.Call[*wire.Reads, *recantpb.GetResponse], len(parts))
	for i, p := range parts {
		p.most = sharedGroupBytes + len(p.items)*sharedKeyBytes
		calls[i] = route.NewCall[*recantpb.GetResponse](p.group, s.readsOf(req, p))
	}
	s.readNow.RunOn(context.WithValue(ctx, waitedKey{}, true), node, calls)
	records := make([]*recantpb.Record, len(keys))
	for i, p := range parts {
		if resp, err := calls[i].Result(); err == nil {
			for n, record := range resp.Records {
				records[p.items[n]] = record
			}
		}
	}
	return records
}

// waitedKey marks the context of reads that have waited for a beat already.
type waitedKey struct{}
