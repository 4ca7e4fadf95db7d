package route

import (
	"context"

	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// A person's call on several groups is a few microseconds' work for each, and then a wait that all of them
// share: for one probe, or one sync. A goroutine for each would cost more than that work. So a handler may
// come in two steps. The caller's goroutine starts every group, and then sees each to its end.

// Rest is what a handler has left to do once it has started.
type Rest[Resp any] struct {
	Run func() (Resp, error)
	// Apart says that Run may be long at work of its own, or on the disk, so that it should run beside the others.
	Apart bool
}

// Failed is the rest of a handler that could not start.
func Failed[Resp any](err error) Rest[Resp] { return Done(*new(Resp), err) }

// Done is the rest of a handler that has its result already.
func Done[Resp any](resp Resp, err error) Rest[Resp] {
	return Rest[Resp]{Run: func() (Resp, error) { return resp, err }}
}

// RegisterInSteps is Register for a handler in two steps. The other groups of the call wait while start runs.
// Its requests must be Divided.
func RegisterInSteps[Req, Resp Message](rt *Router, name string, mode Mode, start func(context.Context, *replica.Replica, Req) Rest[Resp]) *Method[Req, Resp] {
	m := &Method[Req, Resp]{router: rt, name: name, mode: mode, start: start}
	rt.methods[name] = m.serve
	return m
}
