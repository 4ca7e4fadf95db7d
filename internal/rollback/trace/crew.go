package trace

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/contain"
)

// crew shares some of a driver's work among cores, each with turns of its own. The zero crew does it all in the driver's.
type crew struct {
	ctx     context.Context
	own     Pacer
	helpers []Pacer
}

func (c crew) size() int64 { return int64(1 + len(c.helpers)) }

// each does the work numbered from 0 up to n, in any order. The driver's own has the pace given.
func (c crew) each(n int, pace func(), work func(i int, pace func())) {
	var next atomic.Int64
	take := func(pace func()) {
		for i := int(next.Add(1) - 1); i < n; i = int(next.Add(1) - 1) {
			work(i, pace)
		}
	}
	var helping sync.WaitGroup
	failures := make([]error, min(len(c.helpers), max(n-1, 0)))
	for i := range failures {
		helping.Go(func() {
			defer contain.Panic(&failures[i])
			defer c.helpers[i].Pause()
			take(paceOf(c.ctx, c.helpers[i]))
		})
	}
	if take(pace); len(failures) > 0 {
		c.own.Pause()
	}
	helping.Wait()
	for _, err := range failures {
		if err != nil { // some work has not been done
			panic(err)
		}
	}
}
