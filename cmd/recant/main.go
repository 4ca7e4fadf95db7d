// Recant is a sharded record store that keeps every change, records who made it, and can undo a
// chosen set of changes under live traffic. This one program is both a node and its command line.
package main

import (
	"os"
	"runtime"

	"github.com/harbor-mutual/recant/internal/tools/cli"
)

// The first thread does no work, as a node may bind any other to a core (internal/sched/cpu), but never that one.
func init() { runtime.LockOSThread() }

func main() {
	go func() { os.Exit(cli.Main()) }()
	select {}
}
