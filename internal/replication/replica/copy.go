package replica

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	chunkBytes = 256 << 10
	// maxCopies are fetched at once, so that some groups are whole soon, and not all of them late.
	maxCopies = 2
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
	failed    bool // the last attempt
	needed    bool // so it may fetch entries into the reserve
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
	peers := slices.DeleteFunc(cluster.Without(r.voter.Known.AllVoters(), h.Self), h.Peers.Silent)
	if len(peers) == 0 {
		return 0
	}
	return peers[r.fetch.attempts%len(peers)]
}

// sourceBeside returns the leader that has asked this replica to fetch, or after a failure each peer in turn. The leader may be healing.
func (r *Replica) sourceBeside(leader cluster.NodeID) cluster.NodeID {
	if !r.fetch.failed {
		return leader
	}
	return cmp.Or(r.nextSource(), leader)
}

// startFetch takes the replica out of its group while the store is brought up to date or replaced. It is sent only
// committed entries, so it is safe from any member, and start then fits the log to it.
func (r *Replica) startFetch(source cluster.NodeID) {
	h := r.host
	if r.awaitsTurn() {
		return
	}
	r.stopRaft()
	ctx, cancel := context.WithCancel(h.ctx)
	r.fetch.cancel = cancel
	r.fetching.Add(1)
	awaitHealing := r.stopHealing()
	h.tasks.Go(func() error {
		defer r.fetching.Done()
		defer cancel()
		awaitHealing()
		err := r.followLog(ctx, source)
		if errors.Is(err, errNeedsCopy) {
			if err = r.fetchCopy(ctx, source); err == nil {
				h.Log.Info("fetched a copy", "shards", r, "from", h.Layout().Node(source).Name)
			}
		}
		if err != nil {
			h.Log.Warn("could not catch up", "shards", r, "error", err)
			wait.Sleep(h.ctx, heartbeatTicks*tickEvery)
		}
		h.inbox.put(func() {
			if r.Dropped() {
				return
			}
			r.fetch = fetchState{attempts: r.fetch.attempts + 1, failed: err != nil}
			if err != nil {
				r.fetch.notBefore = h.ticks + refetchTicks
			} else {
				h.prepareToLead()
			}
			h.Clock.Observe(r.store.Applied().Stamp)
			if errors.Is(err, errContradicted) {
				h.contradict(r.id)
			}
			r.start()
			r.changed.fire()
		})
		return nil
	})
}

// awaitsTurn keeps an empty replica in its group, where it can vote, while others fetch their copies.
func (r *Replica) awaitsTurn() bool {
	needsCopy := func(r *Replica) bool { return r.id != cluster.ControlGroup && r.store.Applied().Index == 0 }
	fetching := 0
	for _, other := range r.host.Replicas() {
		if other.fetch.cancel != nil && needsCopy(other) {
			fetching++
		}
	}
	return needsCopy(r) && fetching >= maxCopies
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
	if r.id != cluster.ControlGroup {
		select {
		case r.host.copyTurns <- struct{}{}:
			defer func() { <-r.host.copyTurns }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if r.host.disk.full() {
		return r.host.errDiskFull()
	}
	call, canWait := r.host.Peers.Call, onlyMoving(r.host.Layout(), r.id, r.host.Self, r.host.Peers.Silent)
	if canWait {
		call = r.host.Peers.CallGently
	}
	req := r.describeHistory()
	req.Id = rand.Uint64()
	if r.id == cluster.ControlGroup { // it is small
		req.Manifest = r.store.Manifest()
	} else {
		req.Manifest = r.store.ShortManifest()
	}
	if req.Index == 0 {
		r.host.firstCopies.Add(1)
		defer r.host.firstCopies.Add(-1)
	}
	d := &download{host: r.host, replica: r, source: source, call: call, request: req}
	in, out := io.Pipe()
	downloading, stop := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() { out.CloseWithError(d.writeTo(downloading, out)) })
	var arriving io.Reader = whileRoom{r.host, in}
	if !canWait {
		arriving = store.Urgent{Reader: arriving}
	}
	err := r.store.Import(arriving, req.Index)
	stop()
	in.CloseWithError(nil)
	done.Wait()
	r.host.tasks.Go(func() error { d.release(r.host.ctx); return nil })
	return err
}

// errContradicted is a status, so that errors.Is knows it in another node's answer too.
var errContradicted = status.Error(codes.FailedPrecondition, "the source's history does not begin with this replica's")

// onlyMoving says that a node's copy can wait, as it joins a group that has lost no replica.
func onlyMoving(layout *cluster.Layout, g cluster.GroupID, self cluster.NodeID, silent func(cluster.NodeID) bool) bool {
	lost := func(id cluster.NodeID) bool { return layout.Node(id).Dead || silent(id) }
	return slices.Contains(layout.Moves[g].Joining, self) && !slices.ContainsFunc(layout.Established(g), lost)
}

type chunkStream = grpc.ServerStreamingClient[wire.Chunk]

type chunkReader struct {
	receive receiver[wire.Chunk]
	rest    []byte
}

func (c *chunkReader) Read(p []byte) (int, error) {
	for len(c.rest) == 0 {
		chunk, err := c.receive()
		switch {
		case err != nil:
			return 0, err
		case chunk.Contradicts:
			return 0, errContradicted
		case chunk.Gone:
			return 0, errCopyGone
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
	r, err := s.host.covering(req)
	if errors.Is(err, errContradicted) {
		return stream.Send(&wire.Chunk{Contradicts: true})
	} else if errors.Is(err, store.ErrMissing) && r.continues(req) {
		err = nil
	}
	if err != nil {
		return err
	}
	s.host.exports.begin(req.Id, func(ctx context.Context, emit func([]byte) error) error {
		r.copying.Add(1)
		defer r.copying.Add(-1)
		return s.paced(ctx, emit, func(out io.Writer) error { return r.store.Export(out, req.Manifest) })
	})
	return s.Resume(&wire.ResumeRequest{Id: req.Id}, stream)
}

// continues is checkHistory for a replica that heals, and lacks the row for the caller's place.
func (r *Replica) continues(req *wire.FetchRequest) bool {
	from := store.Place{Stamp: hlc.Timestamp(req.Stamp)}
	copy(from.Chain[:], req.Chain)
	return r.store.Continues(from)
}

// paced runs write within the budget for copies, and passes emit what it writes.
func (s copyServer) paced(ctx context.Context, emit func([]byte) error, write func(io.Writer) error) error {
	job := s.host.Budget.Start(budget.Copy, "")
	defer job.Pause()
	out := bufio.NewWriterSize(chunkWriter(func(chunk []byte) error {
		job.Pause()
		if err := emit(chunk); err != nil {
			return err
		}
		return job.Step(ctx)
	}), chunkBytes)
	if err := write(out); err != nil {
		return err
	}
	return out.Flush()
}

type chunkWriter func(chunk []byte) error

func (c chunkWriter) Write(p []byte) (int, error) {
	for chunk := range slices.Chunk(p, chunkBytes) {
		if err := c(chunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func sendChunk(stream grpc.ServerStreamingServer[wire.Chunk], chunk []byte) error {
	for message := range slices.Chunk(chunk, peer.GentleMessageBytes) {
		if err := stream.Send(&wire.Chunk{Data: message}); err != nil {
			return err
		}
	}
	return nil
}
