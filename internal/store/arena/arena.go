// Package arena hands out memory for caches. It lies outside Go's heap, so a large cache does not
// raise the collector's target. Pages take no memory until they are touched.
package arena

import (
	"fmt"
	"runtime"
	"unsafe"
)

// Make returns n zero values of a type that has no pointers. They last as long as owner is
// reachable, so code that uses them must use owner afterwards: unlocking its mutex will do.
//
// Its pages are small. A hash table's first few hundred keys would each wait for a huge one.
func Make[T, Owner any](owner *Owner, n int) []T {
	var zero T
	size := n * int(unsafe.Sizeof(zero))
	memory, err := reserve(size)
	if err != nil {
		panic(fmt.Sprintf("cannot reserve %d bytes for a cache: %v", size, err))
	}
	advisePages(memory, false)
	runtime.AddCleanup(owner, release, memory)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)
}
