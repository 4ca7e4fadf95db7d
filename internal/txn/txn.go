// Package txn commits transactions whose keys lie in several groups, by two-phase commit. The node that was called
// coordinates, and stores nothing.
//
//  1. Prepare. Each group but the anchor's judges its members and locks them, at a stamp P.
//  2. Decide. The anchor's group judges its own, and writes them. The anchor's version, above every P, is the commit time C.
//     That change names the attempt, so history is the record of the decision.
//  3. Finish. Each other group writes its members above C, and frees the lock, in one fragment.
//
// A leader that has an old lock asks the anchor's group. That first commits a fence, past which the attempt cannot be
// decided, and then looks in the anchor's history. So asking early is safe, and no timer bears on a promise.
//
// What a member means is left to a Kind. journal/transactions-across-groups.md has the reasons.
package txn

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// Member is a write or a check of one key.
type Member = txnpb.Member

// Vote is what has been found of some members.
type Vote = txnpb.Vote

// Transaction is members that take effect together. None of its memory may be used again, as the work may outlast the call.
type Transaction struct {
	// Header goes to the Judge with every member.
	Header []byte
	// Members write each key at most once. The first write, or else the first check, is the anchor.
	Members []*Member
	// Reads are declared by every write.
	Reads []*recantpb.Ref
	// After is at or above everything else that a write will declare.
	After hlc.Timestamp
	// Work is the bytes that its groups will read and write, if that is more than its members have.
	Work int
}

// Result is what became of a transaction.
type Result struct {
	ID change.TxnID
	// Versions has one for each member, which is zero for a check.
	Versions []uint64
	// Watched has the keys that were [Coordinator.Watch]ed as they were written.
	Watched []string
	// Err says that it was not applied, unless its code is that of an unknown outcome.
	Err *recantpb.Error
}

// Kind gives transactions their meaning.
type Kind interface {
	// Update is Replica.Update, with a Judge for that one fragment. After an error it may be called again.
	Update(ctx context.Context, r *replica.Replica, p replica.Priority, fn func(*store.Writer, Judge) error) error
}

// Judge works on the members that are in one group. Its errors discard the fragment.
type Judge interface {
	// Weigh adds to a vote, and writes nothing. If it does not refuse, the keys stay as they are until Append.
	Weigh(header []byte, members []*Member, vote *Vote) error
	// Decide is given the anchor's group's members, the anchor first, and the votes of all the groups. It calls commit and returns
	// its time, or refuses, or returns the time at which an earlier attempt committed.
	Decide(header []byte, members []*Member, vote *Vote, commit func() (hlc.Timestamp, error)) (hlc.Timestamp, *recantpb.Error, error)
	// Append makes a write's change, and passes it to join just before the Writer. It cannot refuse. It may
	// run under a later leader, in an heir or in a restored cluster.
	Append(header []byte, m *Member, join func(*change.Change)) error
}

// bulkMembers of one kind's bulk transactions may be under way from one node. They take their turn before they lock anything and
// none afterwards, since people wait for locks. So this bounds what they take from people.
const bulkMembers = 2048

// Hub is one node's part in all transactions across groups.
type Hub struct {
	router *route.Router
	host   *replica.Host
	kinds  map[string]*Coordinator
	steps  *route.Method[*txnpb.Steps, *txnpb.Answers]
	await  *route.Method[*txnpb.Want, *txnpb.Waited]

	// An attempt goes on when its caller has left, or its locks would wait for a timer.
	ctx  context.Context
	stop context.CancelFunc
	work wait.Group

	attempts attempts
}

// NewHub registers the node's handlers. Close must be called before the store is closed.
func NewHub(rt *route.Router, host *replica.Host) *Hub {
	h := &Hub{router: rt, host: host, kinds: map[string]*Coordinator{}}
	h.ctx, h.stop = context.WithCancel(context.Background())
	// A decision is sent once. If a repeat found a key busy, the locks would be freed while the first copy could still commit.
	h.steps = route.Register(rt, "txn.Steps", route.Leader|route.Once, h.serveSteps).Divided().Brief(func(*txnpb.Steps) bool { return true })
	h.await = route.Register(rt, "txn.Await", route.Leader, h.serveAwait).Divided()
	txnpb.RegisterCoordinatorsServer(host.Peers.Services(), &h.attempts)
	host.OnLead(h.sweep)
	return h
}

// Close ends the attempts that are under way.
func (h *Hub) Close() {
	h.stop()
	h.work.Close()
}

// Register returns the coordinator of a kind. Locks store its name. Call it before the node runs.
func (h *Hub) Register(name string, kind Kind) *Coordinator {
	h.kinds[name] = &Coordinator{Hub: h, name: name, kind: kind}
	h.kinds[name].LimitBulk(bulkMembers)
	return h.kinds[name]
}

// usualPatience is how long a lock is left alone, on a quick network. The rest of two seconds is for freeing it.
const usualPatience = 750 * time.Millisecond
