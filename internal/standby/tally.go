package standby

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Each node tells its holdings to the standby's first node that answers, the hub, and is told the cut. The hub keeps nothing
// that is not told again, and any tally is true of some moment. So hubs need no election, and two at once do no harm.

const (
	tallyEvery = 50 * time.Millisecond
	// tallyWithin is how long a hub has to answer, and how long what it was told counts.
	tallyWithin = time.Second
)

type tallied struct {
	recovery.Tally
	// holdings are those of this node's groups, on all nodes.
	holdings []*wire.Holding
}

func (t *tallied) holding(node cluster.NodeID, g cluster.GroupID) *wire.Holding {
	if i := slices.IndexFunc(t.holdings, func(h *wire.Holding) bool { return h.Node == uint32(node) && h.Group == uint32(g) }); i >= 0 {
		return t.holdings[i]
	}
	return nil
}

func (s *Standby) keepTally(ctx context.Context) {
	failed := map[cluster.NodeID]time.Time{}
	for ; ctx.Err() == nil; wait.Sleep(ctx, tallyEvery) {
		for _, n := range s.Host.Layout().Standby() {
			if n.ID != s.Host.Self && (n.Dead || s.Host.Peers.Silent(n.ID) || time.Since(failed[n.ID]) < shunFor) {
				continue
			}
			reply, err := s.askHub(ctx, n.ID)
			if err != nil {
				failed[n.ID] = time.Now()
				continue
			}
			t := &tallied{recovery.Tally{Reached: hlc.Timestamp(reply.Reached), Cut: hlc.Timestamp(reply.Cut), Lacking: reply.Lacking, Torn: reply.Torn}, reply.Holdings}
			if s.tallied.Store(t); t.Lacking == "" {
				s.secured.Store(max(s.secured.Load(), reply.Cut))
			}
			break
		}
	}
}

func (s *Standby) askHub(ctx context.Context, hub cluster.NodeID) (reply *wire.Tallied, err error) {
	own := &wire.Holdings{Node: uint32(s.Host.Self)}
	for _, h := range s.holdings(false) {
		told := &wire.Holding{Node: own.Node, Group: uint32(h.Group), Applied: uint64(h.Applied), Received: uint64(h.Received), Lacks: uint64(h.Lacks)}
		for _, span := range h.Straddled {
			told.Straddled = append(told.Straddled, uint64(span[0]), uint64(span[1]))
		}
		if l := s.line(h.Group); l != nil {
			told.KeptAfter = uint64(l.keptAfter())
		}
		own.Groups = append(own.Groups, told)
	}
	if hub == s.Host.Self {
		return s.hub.tally(s.Host.Layout(), own), nil
	}
	ctx, cancel := context.WithTimeout(ctx, tallyWithin)
	defer cancel()
	err = s.Host.Peers.Call(ctx, hub, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		reply, err = wire.NewStandbyClient(conn).Tally(ctx, own)
		return err
	})
	return reply, err
}

// Tally implements wire.StandbyServer.
func (srv server) Tally(_ context.Context, told *wire.Holdings) (*wire.Tallied, error) {
	return srv.standby.hub.tally(srv.standby.Host.Layout(), told), nil
}

type hub struct {
	mu    sync.Mutex
	heard map[cluster.NodeID]heardHoldings
	// last and byGroup were counted at a moment, so that a large standby's hub does not count for each node.
	last    recovery.Tally
	byGroup map[cluster.GroupID][]*wire.Holding
	counted time.Time
}

type heardHoldings struct {
	*wire.Holdings
	at time.Time
}

func (h *hub) tally(layout *cluster.Layout, told *wire.Holdings) *wire.Tallied {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.heard == nil {
		h.heard = map[cluster.NodeID]heardHoldings{}
	}
	h.heard[cluster.NodeID(told.Node)] = heardHoldings{told, time.Now()}
	if time.Since(h.counted) >= tallyEvery/4 {
		h.count(layout)
	}
	reply := &wire.Tallied{Reached: uint64(h.last.Reached), Cut: uint64(h.last.Cut), Lacking: h.last.Lacking, Torn: h.last.Torn}
	for _, g := range append(layout.MirroredOn(cluster.NodeID(told.Node)), layout.Dividing...) {
		reply.Holdings = append(reply.Holdings, h.byGroup[g]...)
	}
	return reply
}

func (h *hub) count(layout *cluster.Layout) {
	var holdings []recovery.Holding
	h.byGroup = map[cluster.GroupID][]*wire.Holding{}
	for _, heard := range h.heard {
		if time.Since(heard.at) > tallyWithin {
			continue
		}
		for _, told := range heard.Groups {
			held := recovery.Holding{
				Node: cluster.NodeID(told.Node), Group: cluster.GroupID(told.Group),
				Applied: hlc.Timestamp(told.Applied), Received: hlc.Timestamp(told.Received), Lacks: hlc.Timestamp(told.Lacks),
			}
			for i := 1; i < len(told.Straddled); i += 2 {
				held.Straddled = append(held.Straddled, [2]hlc.Timestamp{hlc.Timestamp(told.Straddled[i-1]), hlc.Timestamp(told.Straddled[i])})
			}
			holdings, h.byGroup[held.Group] = append(holdings, held), append(h.byGroup[held.Group], told)
		}
	}
	h.last, h.counted = recovery.Count(layout, holdings, layout.Replicas()/2+1), time.Now()
}
