package client

import (
	"context"
	"reflect"
	"runtime"
	"sync/atomic"

	"github.com/harbor-mutual/recant/recantpb"
)

// The function of an edit, a transaction or an update may run many times. A change that it makes past its handle is
// applied at each of those, and may itself be why the run loses. So while the function is on a goroutine's stack, that
// goroutine may begin no other run, and may change nothing through the same client.
//
// The function is given no context, and Go has no storage for a goroutine. So the stack itself is the record: the
// function is called beneath frames that spell its client's number in binary. See journal/bugs/nested-transaction-applies-many-times.md.

var (
	errNestedRun = recantpb.Errorf(CodeInvalid, "an edit, a transaction or an update cannot begin inside the function of another, "+
		"as it would be applied each time that the function runs; pass the handle down")
	errChangeInRun = recantpb.Errorf(CodeInvalid, "the client changes nothing inside the function of an edit, a transaction or an update, "+
		"as that would be applied each time that the function runs; save through the handle, or after the call has returned")
)

var clientNumbers atomic.Uint64

// runs tells which goroutines are inside one client's functions.
type runs struct {
	number uint64 // not zero
	active atomic.Int64
}

// call calls a caller's function.
func (r *runs) call(fn func()) {
	r.active.Add(1)
	defer r.active.Add(-1)
	spell(r.number, fn)
}

// inside reports whether this goroutine is inside one of them.
func (r *runs) inside() bool { return r.active.Load() > 0 && spelled() == r.number }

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
func spellZero(rest uint64, fn func()) { spell(rest, fn) }

//go:noinline
func spellOne(rest uint64, fn func()) { spell(rest, fn) }

// zeroFrame and oneFrame are the addresses that those functions leave on a stack.
var zeroFrame, oneFrame = frameOf(spellZero), frameOf(spellOne)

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

// spelled returns the number on this goroutine's stack, or zero.
func spelled() (number uint64) {
	var frames [64]uintptr
	for skip, n := 2, len(frames); n == len(frames); skip += n {
		n = runtime.Callers(skip, frames[:])
		for _, frame := range frames[:n] {
			switch frame {
			case zeroFrame:
				number <<= 1
			case oneFrame:
				number = number<<1 | 1
			}
		}
	}
	return number
}

// refuseRun returns the reason, if any, not to begin a call that runs a function.
func refuseRun(ctx context.Context, call string) error {
	if spelled() != 0 {
		return errNestedRun
	}
	return refuseContextKey(ctx, call)
}

// errEnded is for a handle that is used after its run, when nothing would check it or run the function again.
var errEnded = recantpb.Errorf(CodeInvalid, "the function has returned, so its handle can no longer read or save")
