package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

// Raft serves a follower from memory. One that lags by more leaves its group for a while, as it would
// for a copy, and follows the leader's log on disk over a connection of its own. It is sent only committed
// entries, applies them straight to its store, and takes a checkpoint. That leaves just what a copy
// would, so start fits the log to it in the same way, and Raft never waits for the disk.
//
// A replica that has fetched a copy is such a follower too. Its leader keeps the log from before the
// copy began, in up to keptShare of the disk's room, so the copy is not outrun however long it takes.

// keptShare of the space that is free without it, above the reserve, may hold log for peers.
const keptShare = 4

// The source of a log is doing the lost node's work too. So it sends the log gently, in messages of about followBytes, each of which
// waits for a turn. Encoding and sending come after the turn, and would otherwise keep people waiting for milliseconds at a time.
const followBytes = 128 << 10

// noteWantedLog has a leader publish which entries some member lacks. Its heartbeats tell the
// followers, who keep them too, as one of them may lead by the time that the member asks.
func (r *Replica) noteWantedLog() {
	if r.Leader() != r.host.Self {
		return
	}
	layout, after := r.host.Layout(), uint64(math.MaxUint64)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if !layout.Node(cluster.NodeID(id)).Dead {
			after = min(after, p.Match)
		}
	})
	if away := cluster.NodeID(r.members().GetAway()); away != 0 && !layout.Node(away).Dead {
		after = min(after, r.wantedAfter.Load()) // Raft no longer follows it
	}
	if len(layout.MirrorsOf(r.id)) > 0 {
		after = min(after, max(r.tapped.upTo.Load(), r.wantedAfter.Load())) // the standby may have told only the last leader
	}
	r.wantedAfter.Store(after)
}

// forgetWantedLog is for a replica that has had no leader for as long as makes a node dead. Nobody would tell it that
// its peers want nothing more, and its oldest file would keep all the later ones, which other groups fill.
func (r *Replica) forgetWantedLog() {
	if h := r.host; r.Following() {
		r.followedTick = h.ticks
	} else if time.Duration(h.ticks-r.followedTick)*tickEvery > h.Layout().ReplaceAfter {
		r.wantedAfter.Store(math.MaxUint64)
	}
}

// keptLog belongs to the journal's goroutine.
func (j *journal) keptLog() wal.Keep {
	h := j.host
	room := int64(h.disk.log.free.Load()) + j.log.KeptBytes() - int64(h.disk.log.reserve.Load())
	return wal.Keep{MaxBytes: min(max(0, room/keptShare), h.KeptLogBytes), After: func(id cluster.GroupID) uint64 {
		if r := h.Replica(id); r != nil {
			return r.wantedAfter.Load()
		}
		return math.MaxUint64
	}}
}

var errNeedsCopy = errors.New("the source's log does not go on from this replica's")

// followLog applies what a source has committed since this replica's last entry. Even after an
// error, what it has applied is durable.
func (r *Replica) followLog(ctx context.Context, source cluster.NodeID) error {
	h, from := r.host, r.store.Applied()
	if from.Index == 0 || r.store.Damaged() || source == 0 || h.disk.full() && !r.fetch.needed {
		return errNeedsCopy
	}
	room := &fetchRoom{host: h, needed: r.fetch.needed}
	defer room.settle()
	chain, err := r.store.Chain(from.Stamp)
	if err != nil {
		return errNeedsCopy
	}
	req := &wire.FollowRequest{Group: uint32(r.id), Applied: &wire.EntryID{Term: from.Term, Index: from.Index}, Stamp: uint64(from.Stamp), Chain: chain[:]}
	err = h.Peers.CallGently(ctx, source, func(ctx context.Context, conn *grpc.ClientConn) error {
		receive, end, err := openImpatiently(ctx, r, func(ctx context.Context) (grpc.ServerStreamingClient[wire.Entries], error) {
			return wire.NewLogsClient(conn).Follow(ctx, req)
		})
		defer end()
		for err == nil {
			var batch *wire.Entries
			if batch, err = receive(); err == nil {
				err = r.applyFollowed(batch, room)
			}
		}
		return err
	})
	if entries := r.store.Applied().Index - from.Index; entries > 0 {
		// Otherwise a crash would leave a log that begins after the store, which is the sign of an old disk.
		if err := h.Store.Checkpoint(); err != nil {
			h.fail(r, err)
			return err
		}
		h.Log.Info("caught up from a peer's log", "shards", r, "from", h.Layout().Node(source).Name, "entries", entries)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *Replica) applyFollowed(batch *wire.Entries, room *fetchRoom) error {
	defer r.changed.fire()
	if batch.NeedsCopy {
		return errNeedsCopy
	}
	if err := room.take(batch.SizeVT()); err != nil {
		return err
	}
	breather := r.host.Budget.Breather()
	for _, e := range batch.Entries {
		breather.Step()
		if last := r.store.Applied().Index; e.Index != last+1 {
			return fmt.Errorf("the source sent entry %d after %d", e.Index, last)
		}
		if err := r.applyToStore(raftEntry(e)); err != nil {
			return err
		}
	}
	return nil
}

// applyToStore applies a committed entry while Raft is stopped. start then reads the members from the store.
func (r *Replica) applyToStore(e *raftpb.Entry) error {
	if !changesMembers(e) {
		return r.applyFragments(e)
	}
	m, err := decodeChange(e)
	if err != nil {
		return err
	}
	return r.store.ApplyMembers(e.GetIndex(), e.GetTerm(), m.encode())
}

type logServer struct {
	wire.UnimplementedLogsServer
	host *Host
}

// Follow implements wire.LogsServer. Any doubt is answered with NeedsCopy, as a copy's source looks further into it.
func (s logServer) Follow(req *wire.FollowRequest, stream grpc.ServerStreamingServer[wire.Entries]) error {
	r := s.host.Replica(cluster.GroupID(req.Group))
	if r == nil {
		return recantpb.Invalidf("group %d is not on this node", req.Group)
	}
	if chain, err := r.store.Chain(hlc.Timestamp(req.Stamp)); err != nil || !bytes.Equal(chain[:], req.Chain) || r.store.Disowned() != nil {
		return stream.Send(&wire.Entries{NeedsCopy: true})
	}
	r.copying.Add(1)
	defer r.copying.Add(-1)
	c := &logCursor{replica: r, last: restart.At(req.Applied.GetTerm(), req.Applied.GetIndex()), job: s.host.Budget.Start(budget.Copy, "")}
	defer c.closeDisk()
	for {
		entries, final, err := c.next(stream.Context())
		c.job.Pause()
		if err != nil {
			s.host.Log.Debug("the log cannot serve a peer", "shards", r, "error", err)
			return stream.Send(&wire.Entries{NeedsCopy: true})
		}
		if err := stream.Send(&wire.Entries{Entries: entries}); err != nil || final {
			return err
		}
	}
}

// logCursor reads a replica's committed entries in order, from the disk until it reaches those in memory.
type logCursor struct {
	replica *Replica
	// last is the last entry that it has returned.
	last restart.EntryID
	disk *wal.Reader
	// unread came from disk, and has yet to be looked at.
	unread []*wire.LogEntry
	job    *budget.Job
}

// next returns about followBytes of entries. With final, they end with the last one that is applied.
func (c *logCursor) next(ctx context.Context) ([]*wire.LogEntry, bool, error) {
	// The loop may run the function after ctx has ended and this has returned. So that shares no result, and not the cursor.
	r, last := c.replica, c.last
	var entries []*wire.LogEntry
	var final bool
	var trimmed termRuns
	var base uint64
	var found error
	err := r.host.inLoop(ctx, func() {
		// While Raft is stopped, the log may not have been fitted to the store. A mirror's store goes on without its log.
		applied, fitted := r.store.Applied().Index, r.raft != nil || r.host.frozen.Load()
		if r.host.standsBy() {
			applied, fitted = min(applied, r.voter.Committed.Index), r.log.holds(r.voter.Committed)
		}
		if term, ok := r.log.termEver(last.Index); !fitted || !ok || term != last.Term || last.Index > applied {
			found = wal.ErrGone
		} else if base = r.log.base.Index; last.Index < base {
			trimmed = slices.Clone(r.log.trimmed)
		} else {
			var held []*raftpb.Entry
			held, found = r.log.Entries(last.Index+1, applied+1, followBytes)
			entries, final = loggedEntries(held), last.Index+uint64(len(held)) == applied
		}
	})
	if err != nil {
		return nil, false, err
	}
	if found != nil {
		return nil, false, found
	}
	if trimmed != nil {
		entries, err = c.fromDisk(ctx, trimmed, base)
		return entries, false, err
	}
	if n := len(entries); n > 0 {
		c.last = restart.At(entries[n-1].Term, entries[n-1].Index)
	}
	c.closeDisk()
	return entries, final, nil
}

// fromDisk returns entries up to base. The files also hold entries that were overwritten, but an
// entry with the committed one's index and term is the committed one.
func (c *logCursor) fromDisk(ctx context.Context, terms termRuns, base uint64) (entries []*wire.LogEntry, _ error) {
	if c.disk == nil {
		c.disk = c.replica.host.journal.log.ReadFrom(c.replica.id, c.last.Index+1)
	}
	for size := 0; size < followBytes && c.last.Index < base; {
		if err := c.job.Step(ctx); err != nil {
			return nil, err
		}
		if len(c.unread) == 0 {
			var err error
			if c.unread, err = c.disk.Next(); err != nil {
				return nil, err
			}
			c.job.Handled(wal.ReadBytes)
		}
		for ; len(c.unread) > 0 && c.last.Index < base; c.unread = c.unread[1:] {
			e := c.unread[0]
			if term, _ := terms.at(e.Index); e.Index <= c.last.Index || e.Index > base || e.Term != term {
				continue
			}
			if e.Index != c.last.Index+1 {
				return nil, wal.ErrGone
			}
			entries, size, c.last = append(entries, e), size+entryOverheadBytes+len(e.Data), restart.At(e.Term, e.Index)
		}
	}
	return entries, nil
}

func (c *logCursor) closeDisk() {
	if c.disk != nil {
		_ = c.disk.Close() // it was only read
		c.disk, c.unread = nil, nil
	}
}
