package client

import (
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/recantpb"
)

// The function of an edit, a transaction or an update may run many times. A change that it makes past its handle is
// applied at each of those, and may itself be why the run loses. So while the function runs, its goroutine may change
// nothing through the same client, and another run that it begins may only read.
//
// The function is given no context, and Go has no storage for a goroutine. So the stack itself is the record: the
// function is called beneath frames that spell its run's number in binary. See journal/bugs/nested-transaction-applies-many-times.md.

var (
	errNestedRun = recantpb.Errorf(CodeInvalid, "an edit, a transaction or an update cannot save inside the function of another, "+
		"as it would be applied each time that the function runs; pass the handle down")
	errChangeInRun = recantpb.Errorf(CodeInvalid, "the client changes nothing inside the function of an edit, a transaction or an update, "+
		"as that would be applied each time that the function runs; save through the handle, or after the call has returned")
	// errEnded is for a handle that is used after its run, when nothing would check it or run the function again.
	errEnded = recantpb.Errorf(CodeInvalid, "the function has returned, so its handle can no longer read or save")
)

// runs tells which goroutines are inside one client's functions.
type runs struct{ active atomic.Int64 }

// call calls a caller's function.
func (r *runs) call(fn func()) {
	number, returned := running.begin(r), false
	r.active.Add(1)
	defer func() {
		r.active.Add(-1)
		running.end(number, returned)
	}()
	spellWhole(number, fn)
	returned = true
}

// inside reports whether this goroutine is inside one of them.
func (r *runs) inside() bool { return r.active.Load() > 0 && slices.Contains(enclosing(), r) }

// insideAnyRun is inside, for all clients.
func insideAnyRun() bool { return len(enclosing()) > 0 }

// running has the functions of all clients that have begun and not ended.
var running = runNumbers{owners: map[uint64]*runs{}}

// runNumbers keeps the numbers small, as each bit costs frames.
type runNumbers struct {
	mu     sync.Mutex
	owners map[uint64]*runs
	free   []uint64
	next   uint64
}

func (n *runNumbers) begin(owner *runs) (number uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := len(n.free) - 1; last >= 0 {
		number, n.free = n.free[last], n.free[:last]
	} else {
		number = n.next
		n.next++
	}
	n.owners[number] = owner
	return number
}

// end frees a number only if its function returned. After a panic or a Goexit its frames stay, while the callers' deferred functions run.
func (n *runNumbers) end(number uint64, returned bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if delete(n.owners, number); returned {
		n.free = append(n.free, number)
	}
}

func (n *runNumbers) owner(number uint64) *runs {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.owners[number]
}

// spell puts the lowest bit outermost.
//
//go:noinline
func spell(number uint64, fn func()) {
	switch {
	case number == 0:
		fn()
	case number&1 == 0:
		spellZero(number>>1, fn)
	default:
		spellOne(number>>1, fn)
	}
}

//go:noinline
func spellWhole(number uint64, fn func()) { spell(number, fn) }

//go:noinline
func spellZero(rest uint64, fn func()) { spell(rest, fn) }

//go:noinline
func spellOne(rest uint64, fn func()) { spell(rest, fn) }

// These are the addresses that those functions leave on a stack.
var wholeFrame, zeroFrame, oneFrame = frameOf(spellWhole), frameOf(spellZero), frameOf(spellOne)

func frameOf(digit func(uint64, func())) uintptr {
	var frames [8]uintptr
	digit(0, func() { runtime.Callers(1, frames[:]) })
	for _, frame := range frames {
		if runtime.FuncForPC(frame-1).Name() == runtime.FuncForPC(reflect.ValueOf(digit).Pointer()).Name() {
			return frame
		}
	}
	panic("client: a function is missing from its own stack")
}

// enclosing returns the owners of the functions that this goroutine is inside.
func enclosing() (owners []*runs) {
	frames := make([]uintptr, 128)
	depth := runtime.Callers(2, frames)
	for ; depth == len(frames); depth = runtime.Callers(2, frames) { // skipping frames costs as much as taking them
		frames = make([]uintptr, 8*depth)
	}
	var number uint64
	for _, frame := range frames[:depth] {
		switch frame {
		case zeroFrame:
			number <<= 1
		case oneFrame:
			number = number<<1 | 1
		case wholeFrame:
			if owner := running.owner(number); owner != nil {
				owners = append(owners, owner)
			}
			number = 0
		}
	}
	return owners
}
