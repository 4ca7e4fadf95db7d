package standby

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Each node tells its holdings to the standby's first node that answers, the hub, and is told the cut. The hub keeps nothing
// that is not told again, and any tally is true of some moment. So hubs need no election.

const (
	tallyEvery = 50 * time.Millisecond
	// tallyWithin is how long a hub has to answer, and how long what it was told counts.
	tallyWithin = time.Second
)

type tallied struct {
	tally
	// mirrors are those of this node's groups, on all nodes.
	mirrors map[cluster.GroupID][]mirror
}

var unheard = &tallied{tally: tally{lacking: "its nodes have yet to hear from each other"}}

func (s *Standby) keepTally(ctx context.Context) {
	failed := map[cluster.NodeID]time.Time{}
	for ; ctx.Err() == nil; wait.Sleep(ctx, tallyEvery) {
		for _, n := range s.Host.Layout().Standby() {
			if n.ID != s.Host.Self && (n.Dead || s.Host.Peers.Silent(n.ID) || time.Since(failed[n.ID]) < shunFor) {
				continue
			}
			t, err := s.askHub(ctx, n.ID)
			if err != nil {
				failed[n.ID] = time.Now()
				continue
			}
			if s.tallied.Store(t); t.lacking == "" {
				s.secured.Store(max(s.secured.Load(), uint64(min(t.cut, t.rear.limit))))
			}
			break
		}
	}
}

func (s *Standby) askHub(ctx context.Context, hub cluster.NodeID) (*tallied, error) {
	layout := s.Host.Layout()
	var own []mirror
	told := &wire.Holdings{Node: uint32(s.Host.Self)}
	for _, l := range s.allLines() {
		m := s.mirrorOf(l)
		own, told.Groups = append(own, m), append(told.Groups, m.toWire(layout))
	}
	if hub == s.Host.Self {
		return talliedFrom(s.hub.tally(layout, told), own), nil
	}
	ctx, cancel := context.WithTimeout(ctx, tallyWithin)
	defer cancel()
	var reply *wire.Tallied
	err := s.Host.Peers.Call(ctx, hub, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		reply, err = wire.NewStandbyClient(conn).Tally(ctx, told)
		return err
	})
	if err != nil {
		return nil, err
	}
	return talliedFrom(reply, own), nil
}

// Tally implements wire.StandbyServer.
func (srv server) Tally(_ context.Context, told *wire.Holdings) (*wire.Tallied, error) {
	return srv.standby.hub.tally(srv.standby.Host.Layout(), told), nil
}

type hub struct {
	mu    sync.Mutex
	heard map[cluster.NodeID]heardHoldings
	// last was counted at a moment, so that a large standby's hub does not count for each node.
	last    tallied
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
		maps.DeleteFunc(h.heard, func(_ cluster.NodeID, heard heardHoldings) bool { return time.Since(heard.at) > tallyWithin })
		var mirrors []mirror
		for _, node := range slices.Sorted(maps.Keys(h.heard)) {
			for _, held := range h.heard[node].Groups {
				mirrors = append(mirrors, mirrorFrom(held))
			}
		}
		t := count(layout, mirrors, len(h.heard))
		h.last, h.counted = tallied{t, byGroup(mirrors)}, time.Now()
	}
	reply := h.last.toWire(layout)
	for _, own := range told.Groups {
		for _, m := range h.last.mirrors[cluster.GroupID(own.Group)] {
			reply.Holdings = append(reply.Holdings, m.toWire(layout))
		}
	}
	return reply
}

func byGroup(mirrors []mirror) map[cluster.GroupID][]mirror {
	groups := map[cluster.GroupID][]mirror{}
	for _, m := range mirrors {
		groups[m.Group] = append(groups[m.Group], m)
	}
	return groups
}

func (m mirror) toWire(layout *cluster.Layout) *wire.Holding {
	h := &wire.Holding{Node: uint32(m.Node), Group: uint32(m.Group), Applied: uint64(m.Applied), Received: uint64(m.Received), Lacks: uint64(m.Lacks), KeptAfter: uint64(m.keptAfter)}
	for _, span := range m.Straddled {
		h.Straddled = append(h.Straddled, uint64(span[0]), uint64(span[1]))
	}
	if layout.Has(format.Scouts) {
		h.Index, h.NeedsCopy, h.Away, h.Failures, h.Spare, h.Scout = m.index, m.needsCopy, m.away, m.failures, m.spare, m.scout
	}
	return h
}

func mirrorFrom(h *wire.Holding) mirror {
	m := mirror{
		Holding: recovery.Holding{
			Node: cluster.NodeID(h.Node), Group: cluster.GroupID(h.Group), Applied: hlc.Timestamp(h.Applied), Received: hlc.Timestamp(h.Received), Lacks: hlc.Timestamp(h.Lacks),
		},
		keptAfter: hlc.Timestamp(h.KeptAfter), index: h.Index, needsCopy: h.NeedsCopy, away: h.Away, failures: h.Failures, spare: h.Spare, scout: h.Scout,
	}
	for i := 1; i < len(h.Straddled); i += 2 {
		m.Straddled = append(m.Straddled, [2]hlc.Timestamp{hlc.Timestamp(h.Straddled[i-1]), hlc.Timestamp(h.Straddled[i])})
	}
	return m
}

func (t tally) toWire(layout *cluster.Layout) *wire.Tallied {
	w := &wire.Tallied{Reached: uint64(t.reached), Cut: uint64(t.cut), Lacking: t.lacking, Torn: t.torn}
	if layout.Has(format.Scouts) {
		w.Last, w.Limit, w.Next, w.Front, w.FrontNext = uint64(t.last), uint64(t.rear.limit), uint64(t.rear.next), uint64(t.front.limit), uint64(t.front.next)
		w.Clear, w.HeldBy, w.Straggler = t.clear, t.heldBy, t.straggler
	} else if t.lacking == "" && (t.last < t.cut || t.cut == 0) { // all apply up to the cut, and take it for a good one
		w.Lacking = "its groups have yet to reach one moment"
	}
	return w
}

// talliedFrom takes the reply to what a node has told of its own mirrors.
func talliedFrom(w *wire.Tallied, own []mirror) *tallied {
	var mirrors []mirror
	for _, h := range w.Holdings {
		mirrors = append(mirrors, mirrorFrom(h))
	}
	t := tally{
		reached: hlc.Timestamp(w.Reached), cut: hlc.Timestamp(w.Cut), last: hlc.Timestamp(w.Last), torn: w.Torn, clear: w.Clear,
		rear: stride{hlc.Timestamp(w.Limit), hlc.Timestamp(w.Next)}, front: stride{hlc.Timestamp(w.Front), hlc.Timestamp(w.FrontNext)},
		lacking: w.Lacking, heldBy: w.HeldBy, straggler: w.Straggler,
	}
	if w.Next == 0 { // Before format.Scouts no mirror knows what another needs. So none waits for another, and none keeps an older cut.
		t.last, t.rear, t.torn, t.clear = t.cut, stride{t.cut, t.reached + 1}, false, true
		for i := range mirrors {
			mirrors[i].failures = 1
		}
		for _, m := range own { // the last one counts
			m.spare = true
			mirrors = append(mirrors, m)
		}
	}
	return &tallied{t, byGroup(mirrors)}
}
