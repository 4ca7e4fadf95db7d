package arena

import "golang.org/x/sys/unix"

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
func populate(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
