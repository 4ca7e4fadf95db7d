//go:build !linux || race

package node

// useHugePages does nothing under the race detector either, which would keep a shadow of all that memory.
func useHugePages(int64) {}
