package replica

import (
	"bufio"
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/peer"
	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	chunkBytes = 256 << 10
	// refetchTicks is the pause after a copy fails, in which the replica takes part as best it can.
	refetchTicks = 40
	// repairPatienceTicks is how long a damaged leader tries to hand over before it steps aside anyway.
	repairPatienceTicks = 20
	// With fewer than leastPrepared stored bytes, a cold cache costs too little to wait prepareTicks for.
	leastPrepared, prepareTicks = 16 << 20, 60
)

// fetchState is about copies for a replica that is behind the leader's log, empty or damaged.
type fetchState struct {
	notBefore int
	attempts  int
	waited    int
	cancel    context.CancelFunc
}

func (r *Replica) wantsRepair() bool {
	return r.host.ticks >= r.fetch.notBefore && r.store.Damaged() && r.nextSource() != 0
}

func (r *Replica) repairIfDamaged() {
	if r.raft == nil || !r.wantsRepair() {
		return
	}
	if r.fetch.waited++; r.Leader() != r.host.Self || r.fetch.waited > repairPatienceTicks {
		r.startFetch(r.nextSource())
	}
}

// nextSource takes the live peers in turn, since any one of them may have the same damage. It returns zero if there is none.
func (r *Replica) nextSource() cluster.NodeID {
	h := r.host
	peers := slices.DeleteFunc(cluster.Without(r.voter.known.voters(), h.Self), h.Peers.Silent)
	if len(peers) == 0 {
		return 0
	}
	return peers[r.fetch.attempts%len(peers)]
}

// startFetch takes the replica out of its group while the store is replaced. A copy holds only
// committed entries, so it is safe from any member, and start then fits the log to it.
func (r *Replica) startFetch(source cluster.NodeID) {
	h := r.host
	r.stopRaft()
	ctx, cancel := context.WithCancel(h.ctx)
	r.fetch.cancel = cancel
	r.fetching.Add(1)
	h.tasks.Go(func() error {
		defer r.fetching.Done()
		defer cancel()
		err := r.fetchCopy(ctx, source)
		if err != nil {
			h.Log.Warn("could not fetch a copy", "shards", r, "error", err)
			wait.Sleep(h.ctx, heartbeatTicks*tickEvery)
		} else {
			h.Log.Info("fetched a copy", "shards", r, "from", h.Layout().Node(source).Name)
		}
		h.inbox.put(func() {
			if r.Dropped() {
				return
			}
			r.fetch = fetchState{attempts: r.fetch.attempts + 1}
			if err != nil {
				r.fetch.notBefore = h.ticks + refetchTicks
			} else {
				h.prepareToLead()
			}
			h.Clock.Observe(r.store.Applied().Stamp)
			r.start()
			r.changed.fire()
		})
		return nil
	})
}

// prepareToLead gives a node that has been sent much data a start on its cache, before it asks for leadership.
func (h *Host) prepareToLead() {
	if h.Store.StoredBytes() >= leastPrepared {
		h.reluctantUntil = max(h.reluctantUntil, h.ticks+prepareTicks)
		h.tasks.Go(func() error { h.Store.PrepareCache(h.ctx); return nil })
	}
}

func (r *Replica) fetchCopy(ctx context.Context, source cluster.NodeID) error {
	if source == 0 {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "no other replica is up")
	}
	if r.host.disk.full() {
		return r.host.errDiskFull()
	}
	call := r.host.Peers.Call
	if onlyMoving(r.host.Layout(), r.id, r.host.Self, r.host.Peers.Silent) {
		call = r.host.Peers.CallGently
	}
	return call(ctx, source, func(ctx context.Context, conn *grpc.ClientConn) error {
		stream, err := wire.NewCopiesClient(conn).Fetch(ctx, &wire.FetchRequest{Group: uint32(r.id), Manifest: r.store.Manifest()})
		if err != nil {
			return err
		}
		return r.store.Import(&chunkReader{stream: stream}, r.store.Applied().Index)
	})
}

// onlyMoving says that a node's copy can wait, as it joins a group that has lost no replica.
func onlyMoving(layout *cluster.Layout, g cluster.GroupID, self cluster.NodeID, silent func(cluster.NodeID) bool) bool {
	lost := func(id cluster.NodeID) bool { return layout.Node(id).Dead || silent(id) }
	return slices.Contains(layout.Moves[g].Joining, self) && !slices.ContainsFunc(layout.Established(g), lost)
}

type chunkReader struct {
	stream grpc.ServerStreamingClient[wire.Chunk]
	rest   []byte
}

func (c *chunkReader) Read(p []byte) (int, error) {
	for len(c.rest) == 0 {
		chunk, err := c.stream.Recv()
		if err != nil {
			return 0, err
		}
		c.rest = chunk.Data
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

type copyServer struct {
	wire.UnimplementedCopiesServer
	host *Host
}

// Fetch implements wire.CopiesServer.
func (s copyServer) Fetch(req *wire.FetchRequest, stream grpc.ServerStreamingServer[wire.Chunk]) error {
	r := s.host.Replica(cluster.GroupID(req.Group))
	if r == nil {
		return recantpb.Invalidf("group %d is not on this node", req.Group)
	}
	r.copying.Add(1)
	defer r.copying.Add(-1)
	job := s.host.Budget.Start(budget.Copy, "")
	defer job.Pause()
	out := bufio.NewWriterSize(chunkWriter{stream, job}, chunkBytes)
	if err := r.store.Export(out, req.Manifest); err != nil {
		return err
	}
	return out.Flush()
}

type chunkWriter struct {
	stream grpc.ServerStreamingServer[wire.Chunk]
	job    *budget.Job
}

func (c chunkWriter) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, chunkBytes) {
		c.job.Pause()
		for message := range slices.Chunk(chunk, peer.GentleMessageBytes) {
			if err := c.stream.Send(&wire.Chunk{Data: message}); err != nil {
				return 0, err
			}
		}
		if err := c.job.Step(c.stream.Context()); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}
