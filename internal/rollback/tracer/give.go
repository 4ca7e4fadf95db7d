package tracer

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// A large entry of a search's log goes to every node that has a replica. The nodes lie in a square, as for relays. The driver sends the entry
// to one node of its own row, that one to its column, and those to their rows. Each entry takes another column, so every node sends about
// as much as it is sent. The calls are to nodes, and none is repeated: a call to a group would send the entry again and again during an
// election. A group whose node has missed one says so (trace/shelf.go).

const (
	// Up to fewNodes, the driver sends each its own copy.
	fewNodes = 4
	// After giveWithin, those that still lack an entry are sent it with their requests.
	giveWithin = 10 * time.Second
)

// giver sends one entry.
type giver struct {
	// call returns once the node has passed the entry on.
	call      func(to uint32, rows []*pb.Gift_Row) error
	mayBeLost func(cluster.NodeID) bool
}

func (s *Tracer) giverOf(ctx context.Context, entry *pb.News) (_ giver, nodes []cluster.NodeID) {
	layout, held := s.rt.Layout(), map[cluster.NodeID]cluster.GroupID{}
	for _, r := range layout.Ranges {
		for _, id := range layout.Holders(r.Group) {
			if node := layout.Node(id); !node.Dead && !node.Standby {
				held[id] = r.Group
			}
		}
	}
	mayBeLost := func(id cluster.NodeID) bool { _, holds := held[id]; return !holds || s.rt.MayBeLost(id) }
	return giver{mayBeLost: mayBeLost, call: func(to uint32, rows []*pb.Gift_Row) error {
		g, holds := held[cluster.NodeID(to)]
		if !holds {
			return replica.ErrNotLeader
		}
		_, err := s.give.CallOn(ctx, cluster.NodeID(to), g, &pb.Gift{Entry: entry, Rows: rows})
		return err
	}}, slices.Sorted(maps.Keys(held))
}

func (s *groups) Give(ctx context.Context, entry *pb.News) {
	ctx, cancel := context.WithTimeout(ctx, giveWithin)
	defer cancel()
	g, nodes := s.giverOf(ctx, entry)
	s.memory.Hold(entry)
	g.begin(s.rt.Self(), nodes, len(s.rt.Layout().Nodes), entry.GetName())
}

func (s *Tracer) handleGive(ctx context.Context, _ *replica.Replica, req *pb.Gift) (*pb.StepResponse, error) {
	if s.memory.Hold(req.GetEntry()); len(req.GetRows()) > 0 {
		g, _ := s.giverOf(ctx, req.GetEntry())
		g.passOn(req.GetRows())
	}
	return &pb.StepResponse{}, nil
}

// begin is the driver's part. Some of a cluster's nodes, in order, are to get the entry, and a random number chooses its column.
func (g giver) begin(self cluster.NodeID, nodes []cluster.NodeID, clusterSize int, random uint64) {
	width := int(math.Ceil(math.Sqrt(float64(clusterSize))))
	rows := make([]*pb.Gift_Row, width)
	for i := range rows {
		rows[i] = &pb.Gift_Row{}
	}
	var all []uint32
	for _, id := range nodes {
		if id != self {
			row := rows[min(int(id-1)/width, width-1)]
			all, row.Nodes = append(all, uint32(id)), append(row.Nodes, uint32(id))
		}
	}
	for _, row := range rows {
		first := max(slices.IndexFunc(row.GetNodes(), func(id uint32) bool { return uint64(id-1)%uint64(width) >= random%uint64(width) }), 0)
		row.Nodes = slices.Concat(row.GetNodes()[first:], row.GetNodes()[:first])
	}
	if len(all) < fewNodes {
		g.passOn(eachAlone(all))
		return
	}
	for _, head := range rows[min(int(self-1)/width, width-1)].GetNodes() {
		if !g.mayBeLost(cluster.NodeID(head)) && g.call(head, rows) == nil {
			return
		}
	}
	g.passOn(rows)
}

// passOn gives the entry to some rows.
func (g giver) passOn(rows []*pb.Gift_Row) {
	var all sync.WaitGroup
	for _, row := range rows {
		all.Go(func() {
			for rest := g.likeliestFirst(row.GetNodes()); len(rest) > 0 && g.call(rest[0], eachAlone(rest[1:])) != nil; {
				rest = rest[1:]
			}
		})
	}
	all.Wait()
}

func (g giver) likeliestFirst(nodes []uint32) []uint32 {
	var sound, doubted []uint32
	for _, id := range nodes {
		if g.mayBeLost(cluster.NodeID(id)) {
			doubted = append(doubted, id)
		} else {
			sound = append(sound, id)
		}
	}
	return append(sound, doubted...)
}

func eachAlone(nodes []uint32) (rows []*pb.Gift_Row) {
	for _, id := range nodes {
		rows = append(rows, &pb.Gift_Row{Nodes: []uint32{id}})
	}
	return rows
}
