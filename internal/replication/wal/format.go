package wal

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasFormat1 reports whether the log in dir has a live file that was begun in format 1. It passes over what it cannot read.
func HasFormat1(fs vfs.FS, dir string) bool {
	names, _ := fs.List(dir)
	return slices.ContainsFunc(names, func(name string) bool {
		f, err := fs.Open(fs.PathJoin(dir, name))
		if err != nil {
			return false
		}
		defer f.Close()
		header := make([]byte, headerBytes)
		n, _ := f.ReadAt(header, 0)
		return strings.HasSuffix(name, logSuffix) && n == headerBytes && header[headerBytes-1] == 1
	})
}
