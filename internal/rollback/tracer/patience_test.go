package tracer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Large requests reach a node's groups one after another, and each call waits a while for its work.
func TestAPartWorksOnWhileItsDriverAsksTheOtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		work, cancel := context.WithCancel(t.Context())
		w := &worker{part: trace.NewPart(trace.Config{Memory: &trace.Memory{}}), last: &turn{cancel: cancel, done: make(chan struct{})}, askedAt: time.Now()}
		context.AfterFunc(work, func() { close(w.last.done) })
		all := &parts{lead: &term.Term{Ctx: t.Context()}, byRows: map[string]*worker{"pass": w}}
		go all.watch("pass", w)
		for range 10 {
			if time.Sleep(30 * time.Second); work.Err() != nil {
				t.Fatal("the work was given up")
			}
			all.mu.Lock()
			w.askedAt = time.Now()
			all.mu.Unlock()
		}
		if time.Sleep(2 * unloadAfter); work.Err() == nil {
			t.Error("the work goes on for a driver that has gone")
		}
	})
}
