package route

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestLargeRequestsToManyGroupsGoInWaves(t *testing.T) {
	const groups = 512
	for bytes, most := range map[int]int{100: groups, 50 << 10: 13, 1 << 20: 3, maxWaveBytes + 1: 1} {
		req, tasks := &wire.Part{Body: make([]byte, bytes)}, make([]*task[*wire.Part, *wire.Part], groups)
		for g := range tasks {
			tasks[g] = &task[*wire.Part, *wire.Part]{group: cluster.GroupID(g), req: req}
		}
		waves, _ := inWaves(tasks, nil)
		if !slices.EqualFunc(waves, slices.Collect(slices.Chunk(tasks, most)), slices.Equal) {
			t.Errorf("with %d bytes each, there are %d waves, and the first has %d calls; want %d in each", bytes, len(waves), len(waves[0]), most)
		}
	}
}

// wholePool is more than any pool has.
const wholePool = 1 << 30

func TestOnlyACallersReadGivesUpItsWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Method[*wire.AuditPart, *wire.Part]{room: new(requestRoom)}
		m.Metered(func(req *wire.AuditPart) Need { return Need{Caller: req.Caller} })
		send := func(caller string, bytes int64) error {
			held, err := m.roomToSend(t.Context(), &wire.AuditPart{Caller: caller}, bytes)
			time.AfterFunc(time.Minute, held.Release)
			return err
		}
		began := time.Now()
		if err := errors.Join(send("job", wholePool), send("staff", 0)); err != nil || time.Since(began) > 0 {
			t.Fatalf("after %v: %v", time.Since(began), err)
		}
		if err := send("job", 1<<20); recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
			t.Errorf("a read with no room got %v", err)
		}
		if err := send("", 1<<20); err != nil || time.Since(began) != time.Minute {
			t.Errorf("the node's own work got %v after %v", err, time.Since(began))
		}
	})
}

func TestANodeTurnsAwayWhatItCannotQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room requestRoom
		serve := func(ctx context.Context, relay bool) error {
			_, err := room.toServe(ctx, load{wholePool, wholePool}, relay, wholePool)
			return err
		}
		began := time.Now()
		if err := errors.Join(serve(t.Context(), true), serve(t.Context(), false)); err != nil {
			t.Fatalf("a relay and the replica that it waits for got %v", err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = serve(ctx, false) }()
		synctest.Wait()
		if err := serve(t.Context(), false); !awaitsHeir(err) || time.Since(began) > 0 {
			t.Errorf("behind a full queue, a request got %v after %v", err, time.Since(began))
		}
		cancel()
		if synctest.Wait(); room.queuedBytes.Load() != 0 {
			t.Errorf("%d bytes are still counted", room.queuedBytes.Load())
		}
	})
}

// The call's patience is extended by what this returns. If earlier waves used it up, an election during the last would fail the call at once.
func TestEarlierWavesDoNotUseUpACallsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self, waves = 1, 3
		m := &Method[*wire.Part, *wire.Part]{router: &Router{host: &replica.Host{Config: replica.Config{Self: self}}}, room: new(requestRoom)}
		// With no room to serve them, each wave takes equally long to be turned away.
		if _, err := m.room.toServe(t.Context(), load{wholePool, wholePool}, false, 0); err != nil {
			t.Fatal(err)
		}
		req, tasks := &wire.Part{Body: make([]byte, maxWaveBytes/4)}, make([]*task[*wire.Part, *wire.Part], waves)
		for g := range tasks {
			tasks[g] = &task[*wire.Part, *wire.Part]{group: cluster.GroupID(g), req: req}
		}
		began := time.Now()
		extension := m.attemptInWaves(t.Context(), hop{node: self}, tasks)
		if took := time.Since(began); took < patience || took-extension != took/waves {
			t.Errorf("%d waves took %v, of which %v count against the patience", waves, took, took-extension)
		}
	})
}
