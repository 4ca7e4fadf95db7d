// Package contain keeps a panic in work that only reads from ending the node.
//
// History is never deleted, and background work begins again on each new leader. So a stored change on which
// some reader panics would otherwise end one node after another, at every start.
package contain

import (
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

// Enabled is false in tests, so that a retry cannot hide a panic from them.
var Enabled = !testing.Testing()

// ErrPanic is the error of work that has panicked.
var ErrPanic = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a node met a bug in Recant, and its log has the details")

// fatal is a panic that must not be contained.
type fatal struct{ cause any }

func (f fatal) Error() string { return fmt.Sprint(f.cause) }

// Panic must be deferred. It logs a panic with its stack, and makes it the function's error.
func Panic(err *error) {
	if !Enabled {
		return
	}
	cause := recover()
	if cause == nil {
		return
	}
	if _, inWrite := cause.(fatal); inWrite || inSharedLayer(callers()) {
		panic(cause)
	}
	slog.Error("some work met a bug in Recant and failed; the node goes on", "panic", cause, "stack", string(debug.Stack()))
	*err = ErrPanic
}

// Never must be deferred, by work that may leave a group's state half changed. A panic there ends the node, whoever called it.
func Never() {
	if cause := recover(); cause != nil {
		panic(fatal{cause})
	}
}

// callers names the innermost functions. During a panic, those include the one in which it began.
func callers() (names []string) {
	places := make([]uintptr, 64)
	for frames, more := runtime.CallersFrames(places[:runtime.Callers(0, places)]), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		names = append(names, frame.Function)
	}
	return names
}

// inSharedLayer reports whether a panic began in storage, replication or scheduling, or in a library that one of them called.
// It may have left their locks held, and a node that hangs does more harm than one that restarts.
func inSharedLayer(callers []string) bool {
	for _, name := range callers {
		if path, own := strings.CutPrefix(name, "github.com/harbor-mutual/recant/internal/"); own {
			if layer := path[:strings.IndexAny(path, "./")]; layer != "base" {
				return layer == "store" || layer == "replication" || layer == "sched"
			}
		}
	}
	return false
}
