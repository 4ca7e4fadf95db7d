//go:build !linux

package direct

import "github.com/cockroachdb/pebble/v2/vfs"

// Open returns nil, as only Linux reads directly.
func Open(vfs.FS, string) vfs.File { return nil }

func bypassCache(vfs.File) bool { return false }

func overwritesInPlace(vfs.File) bool { return false }

func useCache(vfs.File) error { return nil }

func writeDurably(vfs.File, []byte, int64) error { return errNotDirect }

func readCached(vfs.File, []byte, int64) bool { return false }

func writeDirectly(file vfs.File, data []byte, offset int64) (int, error) {
	return file.WriteAt(data, offset)
}

func readDirectly(ranges []Range, _ Visitor) (rest []int) {
	for i := range ranges {
		rest = append(rest, i)
	}
	return rest
}
