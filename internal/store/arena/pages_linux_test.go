package arena_test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/store/arena"
)

// A hash table's first keys land all over it, and each would wait for a huge page under its lock.
func TestOnlyALogAsksForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages to ask for")
	}
	const size = 8 << 20
	log := arena.NewLog(size)
	defer runtime.KeepAlive(log)
	if flags := flagsOf(t, arena.Make[byte](log, size)); slices.Contains(flags, "hg") || !slices.Contains(flags, "nh") {
		t.Errorf("a table does not refuse huge pages: %v", flags)
	}
	if !slices.Contains(flagsOf(t, log.Bytes), "hg") {
		t.Error("a log does not ask for huge pages")
	}
}

func TestATableAsksForHugePagesOnceItFillsAndKeepsItsContent(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages to ask for")
	}
	const size, page = 8 << 20, 4 << 10
	table := arena.NewTable[byte](size)
	defer runtime.KeepAlive(table)
	for at := 0; at < size; at += page {
		if at == size/2 && slices.Contains(flagsOf(t, table.Items), "hg") {
			t.Fatal("it asked before it had filled")
		}
		table.Items[at] = byte(at / page)
		table.Added()
	}
	for deadline := time.Now().Add(time.Minute); !slices.Contains(flagsOf(t, table.Items), "hg"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never asked")
		}
	}
	for at := 0; at < size; at += page {
		if table.Items[at] != byte(at/page) {
			t.Fatalf("byte %d has changed", at)
		}
	}
}

// flagsOf reads the advice that the kernel holds for memory's mapping.
func flagsOf(t *testing.T, memory []byte) []string {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	at, inside := uintptr(unsafe.Pointer(&memory[0])), false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= at && at < to
		} else if flags, ok := strings.CutPrefix(line, "VmFlags:"); ok && inside {
			return strings.Fields(flags)
		}
	}
	t.Fatalf("no mapping holds %#x", at)
	return nil
}
