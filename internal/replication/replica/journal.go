package replica

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// journal writes the shared log. All that gathers during one sync shares the next.
type journal struct {
	host  *Host
	log   *wal.Log
	queue mailbox[journalItem]
	// written counts the entries' bytes since the last checkpoint.
	written atomic.Int64
	flood   flood
	writing stopwatch
	// gathering belongs to the loop.
	gathering gathering
}

// journalItem is a record, if any, and what may happen once it and all earlier ones are durable.
type journalItem struct {
	record *wire.LogRecord
	then   func()
	// only, unless it is nil, is the replica whose earlier records are enough.
	only *Replica
}

func newJournal(h *Host, log *wal.Log) *journal {
	return &journal{host: h, log: log, queue: newMailbox[journalItem]()}
}

func (j *journal) run(ctx context.Context) error {
	var items []journalItem
	for {
		select {
		case <-j.queue.ready:
		case <-ctx.Done():
			return nil
		}
		items = j.queue.take(items)
		if err := j.write(items); err != nil {
			return fmt.Errorf("writing the log: %w", err)
		}
	}
}

func (j *journal) write(items []journalItem) error {
	var records []*wire.LogRecord
	for i, item := range items {
		if item.record != nil {
			records = append(records, item.record)
			j.written.Add(int64(item.record.SizeVT()))
		} else if r := item.only; r != nil && !slices.ContainsFunc(records, func(record *wire.LogRecord) bool { return record.Group == uint32(r.id) }) {
			// A vote that waited for other groups' records would keep the next waiting too, and so on through an election.
			item.then()
			items[i].then = func() {}
			j.host.Peers.Flush()
		}
	}
	if len(records) > 0 {
		write := func() error { return j.log.Append(records) }
		if err := j.host.Peers.TimeSync(func() error { return j.writing.time(write) }); err != nil {
			return err
		}
	}
	for _, item := range items {
		item.then()
	}
	j.host.Peers.Flush()
	return j.writing.time(j.release)
}

func (j *journal) release() error {
	return j.log.Release(func(id cluster.GroupID) uint64 {
		if r := j.host.Replica(id); r != nil {
			return r.store.Durable().Index
		}
		return 0
	}, j.keptLog())
}

// persist logs a record, if there is one, with the voter's state. Raft's responses are delivered
// only once that and all the replica's earlier records are durable.
func (r *Replica) persist(record *wire.LogRecord, responses []*raftpb.Message) {
	node, known := r.raft, r.voter.Incarnations // a later incarnation must not sign what this one said
	if record == nil && r.unsynced.Load() == 0 {
		r.stepOwn(node, r.sendResponses(responses, known, false))
		return
	}
	if record != nil {
		r.voter.Committed, r.loggedTick = r.committed(), r.host.ticks
		record.Group, record.State = uint32(r.id), r.voter.Logged(r.log.end().Index)
	}
	r.unsynced.Add(1)
	r.host.journal.queue.leave(journalItem{record: record, only: r, then: func() {
		if own := r.sendResponses(responses, known, true); len(own) > 0 {
			// The count falls in the loop, so that no later response overtakes these.
			r.host.inbox.put(func() { r.unsynced.Add(-1); r.stepOwn(node, own) })
		} else {
			r.unsynced.Add(-1)
		}
	}})
	switch {
	case len(record.GetEntries()) > 0 && r.lingersAt(record.Entries[0].Index):
		r.host.wantLingerSync()
	case len(record.GetEntries()) > 0 && r.raft != nil:
		r.host.holdSync(r.Leader())
	case record != nil || r.host.journal.gathering.since.IsZero():
		r.host.journal.queue.ring()
	}
}

// sendResponses sends those for peers, and returns the rest.
func (r *Replica) sendResponses(responses []*raftpb.Message, known restart.Incarnations, urgent bool) (own []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == uint64(r.host.Self) {
			own = append(own, m)
		} else {
			r.send(m, known, urgent || m.GetType() != raftpb.MsgAppResp || m.GetReject())
		}
	}
	return own
}

func (r *Replica) stepOwn(node *raft.RawNode, responses []*raftpb.Message) {
	for _, m := range responses {
		if r.raft == node {
			r.step(m)
		}
	}
}
