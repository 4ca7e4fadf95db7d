//go:build !race

package node

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

// This rests on how Go's runtime maps and clears its heap, which a new release may change.
func TestTheHeapAsksForHugePagesAndTakesNoMemoryForIt(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	peakKiB := func() (peak int) {
		status, _ := os.ReadFile("/proc/self/status")
		_, line, _ := strings.Cut(string(status), "VmHWM:")
		if _, err := fmt.Sscan(line, &peak); err != nil {
			t.Fatal(err)
		}
		return peak
	}
	before := peakKiB()
	useHugePages(2 << 30)
	if grown := peakKiB() - before; grown > 1<<20 {
		t.Errorf("the process touched %d KiB", grown)
	}
	later := make([]byte, 512<<20)
	defer runtime.KeepAlive(later)
	maps, _ := os.ReadFile("/proc/self/smaps")
	at, inside := uintptr(unsafe.Pointer(&later[len(later)-1])), false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= at && at < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Error("an array that was made afterwards has small pages")
}
