//go:build !linux

package cpu

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// AwaitIdle lets the goroutines that are runnable go first.
func AwaitIdle() { runtime.Gosched() }

// Disk is the system's files.
var Disk = vfs.Default

// Settle does nothing here.
func Settle() {}

func shortenTimeSlices() {}

func keepSeats(int) {}

func queueOnce() { runtime.Gosched() }
