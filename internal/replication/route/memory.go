package route

import (
	"context"
	"errors"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// Need is the most memory that one group's part of a call can take.
type Need struct {
	Caller string
	// ReplyBytes is for the rows of its reply, which a relay holds too.
	ReplyBytes int
	// Buffers says that it works through values of any size, with admit.Buffers.
	Buffers bool
}

// Metered gives a method's handlers an admit.Meter. A handler that returns admit.ErrNoRoom is run
// again once its need is reserved, so it must be safe to repeat.
func (m *Method[Req, Resp]) Metered(need func(Req) Need) *Method[Req, Resp] {
	m.need = need
	return m
}

// ReservedBytes returns the memory that is reserved for the replicas' reads and for relaying.
func (rt *Router) ReservedBytes() int64 {
	reading, _ := rt.reading.InUse()
	relaying, _ := rt.relaying.InUse()
	return reading + relaying
}

// meter returns nil for a method that is not metered.
func (m *Method[Req, Resp]) meter(pool *admit.Pool, tasks []*task[Req, Resp]) *admit.Meter {
	if m.need == nil || len(tasks) == 0 {
		return nil
	}
	return pool.Meter(m.need(tasks[0].req).Caller)
}

// runMetered is runHere within the node's memory. The replies count until the meter is released. One
// reservation covers all the tasks, as a message's parts could otherwise wait for each other.
func (m *Method[Req, Resp]) runMetered(ctx context.Context, tasks []*task[Req, Resp]) *admit.Meter {
	meter := m.meter(&m.router.reading, tasks)
	if meter != nil {
		ctx = admit.WithMeter(ctx, meter)
	}
	m.runHere(ctx, tasks)
	var stopped []*task[Req, Resp]
	for _, t := range tasks {
		if errors.Is(t.err, admit.ErrNoRoom) {
			stopped, t.resp = append(stopped, t), *new(Resp)
		}
	}
	if len(stopped) == 0 {
		return meter
	}
	most := 0
	for _, t := range tasks {
		need := m.need(t.req)
		if most += need.ReplyBytes; need.Buffers {
			most += admit.ValueBuffers * recantpb.MaxValueBytes
		}
	}
	if err := meter.Wait(ctx, most); err != nil {
		failAll(stopped, err)
	} else {
		m.runHere(ctx, stopped)
	}
	return meter
}

// relayMetered is relay within the node's memory. The replies count until the meter is released.
func (m *Method[Req, Resp]) relayMetered(ctx context.Context, tasks []*task[Req, Resp]) *admit.Meter {
	meter, most := m.meter(&m.router.relaying, tasks), 0
	if meter != nil {
		for _, t := range tasks {
			most += m.need(t.req).ReplyBytes
		}
		if err := meter.Wait(ctx, most); err != nil {
			failAll(tasks, err)
			return meter
		}
	}
	m.relay(ctx, tasks)
	return meter
}

func failAll[Req, Resp any](tasks []*task[Req, Resp], err error) {
	for _, t := range tasks {
		t.err, t.elsewhere = err, false
	}
}
