package drill

import (
	"errors"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// keepOffCoresOf moves this process off the cores that another may use, and counts them. If that would
// leave it none, it stays where it is and reports false.
func keepOffCoresOf(pid int) (theirCount int, moved bool, _ error) {
	var ours, theirs unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &ours), unix.SchedGetaffinity(pid, &theirs)); err != nil {
		return 0, false, err
	}
	for i := range ours {
		ours[i] &^= theirs[i]
	}
	if ours.Count() == 0 {
		return theirs.Count(), false, nil
	}
	// Affinity belongs to threads. The second pass catches one that an unmoved thread started meanwhile.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return 0, false, err
		}
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			if err == nil {
				err = unix.SchedSetaffinity(id, &ours)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return 0, false, err
			}
		}
	}
	runtime.SetDefaultGOMAXPROCS()
	return theirs.Count(), true, nil
}
