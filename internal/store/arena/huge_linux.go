package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/sched/cpu"
)

// advisePages asks for huge or small pages, whatever the kernel's default. One without huge pages is only slower.
func advisePages(memory []byte, huge bool) {
	if len(memory) < hugePageBytes { // advice keeps neighbouring mappings apart, and a process may have only so many
		return
	}
	advice := unix.MADV_NOHUGEPAGE
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(memory, advice)
}

// populate backs memory with pages and leaves its content alone. If it cannot, the first write does.
func populate(memory []byte) {
	_, _ = cpu.Block(unix.SYS_MADVISE, uintptr(unsafe.Pointer(unsafe.SliceData(memory))), uintptr(len(memory)), unix.MADV_POPULATE_WRITE, 0, 0)
}
