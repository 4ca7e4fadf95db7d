package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// A fan-out repeats its filter or selector for every group, while its caller's share counts it once. So large requests
// go to a node in waves, and wait for room twice: before they are encoded, and before they are decoded and run.
//
// Each method has its own pools, as a handler may call other methods, and a relay takes only from its own. So the
// holders of a pool wait only for pools that come after it, and cannot deadlock.
const (
	// smallRequestBytes take less memory than the goroutine that serves them, and need no room.
	smallRequestBytes = 1 << 10
	// maxWaveBytes, by unpackedBytes, are a third of the smallest pool.
	maxWaveBytes = 16 << 20
	// mostQueuedBytes of a method's requests may have arrived from other nodes and be waiting for room.
	mostQueuedBytes = 64 << 20
)

// requestRoom is the memory for one method's large requests. A nil one has room for all.
type requestRoom struct {
	sending, relaying, serving admit.Pool
	queuedBytes                atomic.Int64
}

// Divided says that a fan-out's requests repeat nothing large, and are together no larger than what their
// caller's share counts. They then wait for no room. It returns m.
func (m *Method[Req, Resp]) Divided() *Method[Req, Resp] {
	m.room = nil
	return m
}

// Shared says which requests all of a node's handlers unpack together. One that is for several of its groups travels, and
// takes room, only once. It returns m.
func (m *Method[Req, Resp]) Shared(shared func(Req) bool) *Method[Req, Resp] {
	m.shared = shared
	return m
}

// repeats reports whether a task shares the request of the one before.
func repeats[Req Message, Resp any](tasks []*task[Req, Resp], i int, shared func(Req) bool) bool {
	return shared != nil && i > 0 && Message(tasks[i].req) == Message(tasks[i-1].req) && shared(tasks[i].req)
}

// load is the size of some large requests, as they are sent and as their handlers hold them.
type load struct{ encoded, unpacked int64 }

func (l load) plus(requestBytes int) load {
	if requestBytes <= smallRequestBytes {
		return l
	}
	return load{l.encoded + int64(requestBytes), l.unpacked + unpackedBytes(int64(requestBytes))}
}

// unpackedBytes allows for lists of up to 10,000 names, which take about 100 bytes each in sets, however short they are.
func unpackedBytes(size int64) int64 { return min(32*size, 4*size+1<<20) }

// inWaves returns runs of tasks that are to be sent one after another, and the most large requests' bytes that any has.
func inWaves[Req Message, Resp any](tasks []*task[Req, Resp], shared func(Req) bool) (waves [][]*task[Req, Resp], largestBytes int64) {
	first, wave := 0, load{}
	for i, t := range tasks {
		if repeats(tasks, i, shared) {
			continue
		}
		size := t.req.SizeVT()
		if wave.unpacked > 0 && wave.plus(size).unpacked > maxWaveBytes {
			waves, first, wave = append(waves, tasks[first:i]), i, load{}
		}
		wave = wave.plus(size)
		largestBytes = max(largestBytes, wave.encoded)
	}
	return append(waves, tasks[first:]), largestBytes
}

// attemptInWaves attempts tasks that share a hop, and returns how long the last wave waited for its turn. It keeps its room from the
// first wave to the last. If a crowd of calls queued for each wave, none would end before they all did.
func (m *Method[Req, Resp]) attemptInWaves(ctx context.Context, to hop, tasks []*task[Req, Resp]) time.Duration {
	if m.room == nil {
		m.attemptAsModeSays(ctx, to, tasks)
		return 0
	}
	waves, largestBytes := inWaves(tasks, m.shared)
	began := time.Now()
	held, err := m.roomToSend(ctx, tasks[0].req, largestBytes)
	waited := time.Since(began)
	if err != nil {
		failAll(tasks, err)
		return waited
	}
	defer held.Release()
	for _, wave := range waves {
		waited = time.Since(began)
		m.attemptAsModeSays(ctx, to, wave)
	}
	return waited
}

func (m *Method[Req, Resp]) attemptAsModeSays(ctx context.Context, to hop, tasks []*task[Req, Resp]) {
	if m.mode == AnyReplica {
		m.attemptHedged(ctx, to, tasks)
	} else {
		m.attemptOnLeader(ctx, to, tasks)
	}
}

// roomToSend refuses a caller's read that has waited too long. The node's own work would only begin again, so it waits on.
func (m *Method[Req, Resp]) roomToSend(ctx context.Context, req Req, bytes int64) (held admit.Reservation, err error) {
	if bytes == 0 {
		return held, nil
	}
	caller := ""
	if m.need != nil {
		caller = m.need(req).Caller
	}
	for held = m.room.sending.Reservation(caller); ; {
		switch err = held.Queue(ctx, 2*bytes); { // the parts, and the message made of them
		case err != nil && ctx.Err() != nil:
			return held, ctx.Err()
		case err == nil || caller != "":
			return held, err
		}
	}
}

// errNoRoomToServe leaves the request with its sender, which asks again and holds its own room meanwhile.
var errNoRoomToServe = recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "too many large requests are waiting for a node's memory")

// toServe waits for room to run or relay requests. queued is how many bytes of them no sender on this node has room for.
func (r *requestRoom) toServe(ctx context.Context, size load, relay bool, queued int64) (held admit.Reservation, err error) {
	if r == nil || size.encoded == 0 {
		return held, nil
	}
	if held = r.serving.Reservation(""); relay {
		held = r.relaying.Reservation("")
	}
	defer r.queuedBytes.Add(-queued)
	if others := r.queuedBytes.Add(queued) - queued; queued > 0 && others > mostQueuedBytes || held.Queue(ctx, size.unpacked) != nil {
		return held, errNoRoomToServe
	}
	return held, nil
}

// turnAway fails tasks that have not begun, so that they are attempted again.
func turnAway[Req, Resp any](tasks []*task[Req, Resp], err error) {
	for _, t := range tasks {
		t.err, t.elsewhere = err, true
	}
}
