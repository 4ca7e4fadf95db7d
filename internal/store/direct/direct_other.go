//go:build !linux

package direct

import "github.com/cockroachdb/pebble/v2/vfs"

// Open returns nil, as only Linux reads directly.
func Open(vfs.FS, string) vfs.File { return nil }

func readCached(vfs.File, []byte, int64) bool { return false }

func readDirectly(ranges []Range, _ Visitor) (rest []int) {
	for i := range ranges {
		rest = append(rest, i)
	}
	return rest
}
