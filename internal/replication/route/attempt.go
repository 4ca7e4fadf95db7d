package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

var (
	errStalled = fmt.Errorf("%w: its disk does not answer", ErrWithheld)
	errNoBody  = errors.New("the first part of a call has no request")
	errStuck   = fmt.Errorf("%w: replication stands still on its node", ErrWithheld)
)

func (m *Method[Req, Resp]) attempt(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	for _, t := range tasks {
		t.unanswered = false
	}
	if to.node != m.router.host.Self {
		m.runOn(ctx, to, tasks)
		return
	}
	var size load
	if m.room != nil {
		for i, t := range tasks {
			if !repeats(tasks, i, m.shared) {
				size = size.plus(t.req.SizeVT())
			}
		}
	}
	held, err := m.room.toServe(ctx, size, false, 0)
	if err != nil {
		turnAway(tasks, err)
		return
	}
	defer held.Release()
	m.runMetered(ctx, tasks).Release() // from here on, the caller has room for the replies
}

func (m *Method[Req, Resp]) runHere(ctx context.Context, tasks []*task[Req, Resp]) {
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > attemptLimit {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, attemptLimit)
		defer cancel()
	}
	if m.mode&AnyReplica == 0 {
		var cancel context.CancelFunc
		ctx, cancel = m.router.host.UntilStuck(ctx)
		defer cancel()
	}
	var apart, joined []*task[Req, Resp]
	for _, t := range tasks {
		t.replica = m.router.host.Replica(t.group)
		switch err := m.whyNotHere(t); {
		case err != nil:
			t.rest = Failed[Resp](err)
		case m.itemsToJoin(t, len(tasks)) > 0:
			t.rest, joined = Rest[Resp]{}, append(joined, t)
		default:
			t.rest = m.start(ctx, t.replica, t.req)
		}
		if t.rest.Apart {
			apart = append(apart, t)
		}
	}
	if joined == nil {
		inParallel(apart, m.finishHere)
	} else {
		m.runBeside(ctx, apart, joined)
	}
	for _, t := range tasks {
		if !t.rest.Apart {
			m.finishHere(t)
		}
	}
}

// whyNotHere returns nil if a task may start on this node.
func (m *Method[Req, Resp]) whyNotHere(t *task[Req, Resp]) error {
	host, needsLeader := m.router.host, m.mode&AnyReplica == 0
	switch {
	case t.replica == nil:
		return m.router.whyAbsent(t.group)
	case needsLeader && (t.replica.Leader() != host.Self || t.replica.Sealed()):
		return replica.ErrNotLeader
	case needsLeader && host.Stuck():
		return errStuck
	}
	err := cmp.Or(t.replica.Store().Disowned(), m.router.withheld(t.replica, m.name))
	if err == nil && !needsLeader && host.Store.Stalled() { // a read that has begun cannot be given up
		return errStalled
	}
	return err
}

func (m *Method[Req, Resp]) finishHere(t *task[Req, Resp]) {
	if t.resp, t.err = t.rest.Run(); t.err == nil {
		t.err = m.checkAnswered(t.replica, t.req)
	}
	t.elsewhere = t.err != nil && (t.replica == nil || errors.Is(t.err, replica.ErrNotLeader) || errors.Is(t.err, errBehind) ||
		errors.Is(t.err, store.ErrDamaged) || errors.Is(t.err, store.ErrMissing) || errors.Is(t.err, ErrWithheld) || misplacedKey(t.err) != "" ||
		t.replica.Dropped() && recantpb.CodeOf(t.err) != recantpb.Code_CODE_OUTCOME_UNKNOWN)
}

// serve is runHere, or relay, for another node.
func (m *Method[Req, Resp]) serve(ctx context.Context, call *wire.Bundle) *reply {
	tasks := make([]*task[Req, Resp], len(call.Parts))
	var size load
	for _, part := range call.Parts {
		size = size.plus(len(part.Body))
	}
	held, noRoom := m.room.toServe(ctx, size, call.Relay, size.encoded)
	defer held.Release()
	var sound []*task[Req, Resp]
	req, malformed := *new(Req), errNoBody
	for i, part := range call.Parts {
		if noRoom == nil && !part.SameBody {
			req, malformed = decode[Req](part.Body)
		}
		tasks[i] = &task[Req, Resp]{group: cluster.GroupID(part.Group)}
		if tasks[i].err = cmp.Or(noRoom, checkRange(m.router.Layout(), part)); tasks[i].err != nil {
			tasks[i].elsewhere = true
		} else if tasks[i].req, tasks[i].err = req, malformed; malformed == nil {
			sound = append(sound, tasks[i])
		}
	}
	run := m.runMetered
	if call.Relay {
		run = m.relayMetered
	}
	meter := run(ctx, sound)

	reply, room := &reply{meter: meter, repeatable: m.mode&Writes == 0}, peer.MaxPayloadBytes
	for _, t := range tasks {
		part := &wire.Part{Group: uint32(t.group), Elsewhere: t.elsewhere}
		if t.err == nil {
			part.Body, t.err = t.resp.MarshalVT()
		}
		if len(part.Body) > room { // the caller would take a message that is too large for a node that does not answer
			part.Body, t.err = nil, m.tooLarge(len(part.Body))
		} else {
			room -= len(part.Body)
		}
		if part.Error = recantpb.AsError(t.err, recantpb.Code_CODE_UNAVAILABLE); t.elsewhere && !awaitsHeir(t.err) {
			part.Error = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s", describe(t.err))
			part.Error.Key = misplacedKey(t.err)
		}
		if call.Relay {
			part.Leader = uint32(m.router.leaderOf(t.group))
		} else if r := m.router.host.Replica(t.group); r != nil && !m.router.host.Stuck() {
			part.Leader = uint32(r.Leader())
		}
		reply.Parts = append(reply.Parts, part)
	}
	return reply
}

func (m *Method[Req, Resp]) tooLarge(bytes int) error {
	code := recantpb.Code_CODE_UNAVAILABLE
	if m.mode&Writes != 0 {
		code = recantpb.Code_CODE_OUTCOME_UNKNOWN
	}
	return recantpb.Errorf(code, "a shard's answer to %s takes %d bytes, which do not fit a message between nodes", m.name, bytes)
}

// checkRange keeps a group from answering for shards other than those that the caller will count as covered.
func checkRange(layout *cluster.Layout, part *wire.Part) error {
	expected := cluster.Range{Group: cluster.GroupID(part.Group), First: part.FirstShard, Last: part.LastShard, Epoch: part.Epoch}
	if r := layout.RangeOf(expected.Group); !layout.HasGroup(r.Group) || r.Span() != expected.Span() || r.Epoch != expected.Epoch {
		return fmt.Errorf("layout %d has no group %d with %s from epoch %d", layout.Version, part.Group, expected, part.Epoch)
	}
	return nil
}

func (m *Method[Req, Resp]) runOn(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	rt, node := m.router, to.node
	reply, err := m.exchange(ctx, to, tasks)
	if err != nil {
		_, unsent := errors.AsType[peer.UnreachableError](err)
		code := recantpb.Code_CODE_UNAVAILABLE
		if m.mode&Writes != 0 && !unsent {
			code = recantpb.Code_CODE_OUTCOME_UNKNOWN
		}
		for _, t := range tasks {
			t.err = recantpb.Errorf(code, "node %s did not answer for %s: %v", rt.Layout().Node(node).Name, rt.Layout().Describe(t.group), err)
			t.elsewhere, t.unanswered = code == recantpb.Code_CODE_UNAVAILABLE, true
			if !errors.Is(ctx.Err(), context.Canceled) {
				rt.hint(t.group, 0)
				rt.slow.add(node)
			}
		}
		return
	}
	rt.hear(reply)
	rt.host.View.Heard(node, reply.LayoutVersion)
	for i, part := range reply.Parts {
		t := tasks[i]
		rt.hint(t.group, cluster.NodeID(part.Leader))
		if t.elsewhere = part.Elsewhere; part.Error != nil {
			t.err = part.Error
		} else {
			t.resp, t.err = decode[Resp](part.Body)
		}
	}
}

func (m *Method[Req, Resp]) exchange(ctx context.Context, to hop, tasks []*task[Req, Resp]) (reply *wire.Bundle, err error) {
	call := &wire.Bundle{Method: m.name, Relay: to.relay}
	m.router.tell(call)
	for i, t := range tasks {
		r := m.router.Layout().RangeOf(t.group)
		part := &wire.Part{Group: uint32(t.group), FirstShard: r.First, LastShard: r.Last, Epoch: r.Epoch, SameBody: repeats(tasks, i, m.shared)}
		if call.Parts = append(call.Parts, part); part.SameBody {
			continue
		}
		if part.Body, err = t.req.MarshalVT(); err != nil {
			return nil, err
		}
	}
	if m.mode&(AnyReplica|once) == 0 && !to.relay {
		var cancel context.CancelFunc
		ctx, cancel = m.router.untilReplaced(ctx, to.node, call.Parts, m.brief != nil)
		defer cancel()
	}
	err = m.router.host.Peers.Call(ctx, to.node, func(ctx context.Context, conn *grpc.ClientConn) error {
		if m.allBrief(tasks, call) {
			reply, err = m.router.briefCaller(to.node).call(ctx, conn, call)
		}
		if err == nil && (reply == nil || reply.AskAlone) {
			reply, err = wire.NewRoutingClient(conn).Call(ctx, call)
		}
		if err == nil && m.takesLayout {
			return m.router.reachLayout(ctx, conn, reply.LayoutVersion)
		}
		return err
	})
	if err == nil && len(reply.Parts) != len(tasks) {
		return nil, errors.New("its reply has the wrong number of parts")
	}
	return reply, err
}

func decode[M Message](body []byte) (M, error) {
	m, _ := reflect.TypeAssert[M](reflect.New(reflect.TypeFor[M]().Elem()))
	return m, strict.Unmarshal(body, m)
}
