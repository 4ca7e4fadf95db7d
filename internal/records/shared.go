package records

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// A caller that does not know the leaders has most of its reads passed on, which costs several times what
// the read does. So reads of one key share their calls to a node, as the Go client's do. One goes at once
// unless sharedWindow calls are in flight there. It then leaves, with all that wait beside it, when one of
// those returns or after sharedHold. Whatever a shared call does not deliver is read again by itself.
const (
	sharedWindow = 2
	sharedHold   = 2 * time.Millisecond
	// A group's part of a shared call has room for sharedGroupBytes of values, and sharedKeyBytes for each key.
	sharedKeys, sharedGroupBytes, sharedKeyBytes = 32, 32 << 10, 4 << 10
	// sharedPatience ends the wait for a node that has fallen silent, or has lost its majority.
	sharedPatience = 500 * time.Millisecond
)

// sharedReads is the single reads on their way to one node.
type sharedReads struct {
	records *Records
	node    cluster.NodeID

	mu sync.Mutex
	// Invariant: while any read waits, hold is running.
	inFlight int
	waiting  []*sharedRead
	hold     *time.Timer
}

type sharedRead struct {
	key string
	// lead gets the reads for which this one is to make a call, itself among them, or nil once another has.
	lead   chan []*sharedRead
	record *recantpb.Record
}

// sharedLeader returns the node with which a get may share a call, or zero.
func (s *Records) sharedLeader(ctx context.Context, req *recantpb.GetRequest) cluster.NodeID {
	plain := req.AsOf == 0 && !req.ForUpdate && req.DeclinedTurn == 0 && req.TurnMs == 0 && req.Grouping == recantpb.Grouping_GROUPING_UNSPECIFIED
	if !plain || req.Fields != nil || req.NoValues || len(req.Keys) != 1 || isBulk(ctx, 1) {
		return 0
	}
	return s.router.OtherLeader(s.router.Layout().GroupOf(req.Keys[0]))
}

// readOne reads a key of a group that another node leads.
func (s *Records) readOne(ctx context.Context, req *recantpb.GetRequest, leader cluster.NodeID) *recantpb.Record {
	found, ok := s.shared.Load(leader)
	if !ok {
		found, _ = s.shared.LoadOrStore(leader, &sharedReads{records: s, node: leader})
	}
	line := found.(*sharedReads)
	if read := line.join(req.Keys[0]); read == nil {
		defer line.finish()
	} else {
		if reads := <-read.lead; reads != nil {
			line.call(ctx, reads)
		}
		if read.record != nil {
			return read.record
		}
	}
	return s.fetch(ctx, req, s.splitKeys(req.Keys), anyKeys).Records[0]
}

// join returns nil if the read may go at once.
func (l *sharedReads) join(key string) *sharedRead {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inFlight < sharedWindow && len(l.waiting) == 0 {
		l.inFlight++
		return nil
	}
	read := &sharedRead{key: key, lead: make(chan []*sharedRead, 1)}
	switch l.waiting = append(l.waiting, read); {
	case len(l.waiting) == sharedKeys:
		l.launch()
	case l.hold == nil:
		l.hold = time.AfterFunc(sharedHold, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.launch()
		})
	case len(l.waiting) == 1:
		l.hold.Reset(sharedHold)
	}
	return read
}

// launch has the last of the waiting reads make a call for them all.
func (l *sharedReads) launch() {
	if len(l.waiting) > 0 {
		l.hold.Stop()
		l.waiting[len(l.waiting)-1].lead <- l.waiting
		l.waiting, l.inFlight = nil, l.inFlight+1
	}
}

func (l *sharedReads) finish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inFlight--; l.inFlight < sharedWindow {
		l.launch()
	}
}

// call makes one attempt. It does not end with the context of the read that makes it.
func (l *sharedReads) call(ctx context.Context, reads []*sharedRead) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sharedPatience)
	defer cancel()
	s, req := l.records, &recantpb.GetRequest{Keys: make([]string, len(reads))}
	for i, read := range reads {
		req.Keys[i] = read.key
	}
	parts := s.splitKeys(req.Keys)
	calls := make([]route.Call[*wire.Reads, *recantpb.GetResponse], len(parts))
	for i, p := range parts {
		p.most = sharedGroupBytes + len(p.items)*sharedKeyBytes
		calls[i] = route.NewCall[*recantpb.GetResponse](p.group, s.readsOf(req, p))
	}
	s.readNow.RunOn(ctx, l.node, calls)
	l.finish()
	for i, p := range parts {
		if resp, err := calls[i].Result(); err == nil {
			for n, record := range resp.Records {
				reads[p.items[n]].record = record
			}
		}
	}
	for _, read := range reads[:len(reads)-1] {
		read.lead <- nil
	}
}
