package local

import (
	"fmt"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startOn starts cmd confined to the given cores, if there are any. A child inherits the affinity
// of the thread that forks it, so this thread takes it on for a moment.
func startOn(cores []int, cmd *exec.Cmd) error {
	if len(cores) == 0 {
		return cmd.Start()
	}
	var own, want, got unix.CPUSet
	for _, core := range cores {
		want.Set(core)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &own) //nolint:errcheck // The thread had these cores a moment ago.
	if unix.SchedSetaffinity(0, &want) != nil || unix.SchedGetaffinity(0, &got) != nil || got != want {
		return fmt.Errorf("this machine does not offer all of the cores %v", cores)
	}
	return cmd.Start()
}
