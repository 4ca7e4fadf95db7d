package route

import (
	"context"
	"errors"
	"reflect"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/peer"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

func (m *Method[Req, Resp]) attempt(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	if to.node == m.router.host.Self {
		m.runHere(ctx, tasks)
	} else {
		m.runOn(ctx, to, tasks)
	}
}

func (m *Method[Req, Resp]) runHere(ctx context.Context, tasks []*task[Req, Resp]) {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	inParallel(tasks, func(t *task[Req, Resp]) {
		r := m.router.host.Replica(t.group)
		if r == nil || m.mode&AnyReplica == 0 && r.Leader() != m.router.host.Self {
			t.err = replica.ErrNotLeader
		} else if t.err = r.Store().Disowned(); t.err == nil {
			t.resp, t.err = m.handler(ctx, r, t.req)
		}
		t.elsewhere = errors.Is(t.err, replica.ErrNotLeader) || errors.Is(t.err, errBehind) || errors.Is(t.err, store.ErrDamaged) ||
			t.err != nil && r.Dropped() && recantpb.CodeOf(t.err) != recantpb.Code_CODE_OUTCOME_UNKNOWN
	})
}

// serve is runHere, or relay, for another node.
func (m *Method[Req, Resp]) serve(ctx context.Context, call *wire.Bundle) *wire.Bundle {
	tasks := make([]*task[Req, Resp], len(call.Parts))
	var sound []*task[Req, Resp]
	for i, part := range call.Parts {
		tasks[i] = &task[Req, Resp]{group: cluster.GroupID(part.Group)}
		if tasks[i].req, tasks[i].err = decode[Req](part.Body); tasks[i].err == nil {
			sound = append(sound, tasks[i])
		}
	}
	if call.Relay {
		m.relay(ctx, sound)
	} else {
		m.runHere(ctx, sound)
	}

	reply := &wire.Bundle{}
	for _, t := range tasks {
		part := &wire.Part{Group: uint32(t.group), Elsewhere: t.elsewhere}
		if t.err == nil {
			part.Body, t.err = t.resp.MarshalVT()
		}
		if part.Error = recantpb.AsError(t.err, recantpb.Code_CODE_UNAVAILABLE); t.elsewhere {
			part.Error = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s", describe(t.err))
		}
		if call.Relay {
			part.Leader = uint32(m.router.leaderOf(t.group))
		} else if r := m.router.host.Replica(t.group); r != nil {
			part.Leader = uint32(r.Leader())
		}
		reply.Parts = append(reply.Parts, part)
	}
	return reply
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
			t.elsewhere = code == recantpb.Code_CODE_UNAVAILABLE
			if !errors.Is(ctx.Err(), context.Canceled) {
				rt.hint(t.group, 0)
				rt.slow.add(node)
			}
		}
		return
	}
	rt.Clock().Observe(hlc.Timestamp(reply.Clock))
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
	call := &wire.Bundle{Method: m.name, Relay: to.relay, Clock: uint64(m.router.Clock().Latest())}
	for _, t := range tasks {
		body, err := t.req.MarshalVT()
		if err != nil {
			return nil, err
		}
		call.Parts = append(call.Parts, &wire.Part{Group: uint32(t.group), Body: body})
	}
	err = m.router.host.Peers.Call(ctx, to.node, func(ctx context.Context, conn *grpc.ClientConn) error {
		reply, err = wire.NewRoutingClient(conn).Call(ctx, call)
		return err
	})
	if err == nil && len(reply.Parts) != len(tasks) {
		return nil, errors.New("its reply has the wrong number of parts")
	}
	return reply, err
}

func decode[M Message](body []byte) (M, error) {
	m, _ := reflect.TypeAssert[M](reflect.New(reflect.TypeFor[M]().Elem()))
	return m, m.UnmarshalVT(body)
}
