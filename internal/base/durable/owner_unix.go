//go:build unix

package durable

import (
	"os"
	"syscall"
)

// keepOwner gives a draft the owner of the file that it replaces, who could not read it if root had written it.
func keepOwner(draft *os.File, path string) {
	if info, err := os.Stat(path); err == nil {
		if old, ok := info.Sys().(*syscall.Stat_t); ok {
			_ = draft.Chown(int(old.Uid), int(old.Gid)) // only root may, and anyone else keeps the file
		}
	}
}
