package arena

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

const smallPageBytes = 4 << 10

// Table is cache memory for a hash table. It starts with small pages, or its first few hundred keys would
// each wait for a huge one, and take all the memory. Once keys have landed on most of them, they are joined into
// huge ones in the background, since a page-table walk costs more than the look-up.
type Table[T any] struct {
	Items     []T
	untilHuge atomic.Int64
}

// NewTable returns n zero values of a type that has no pointers. They last as long as the Table is reachable.
func NewTable[T any](n int) *Table[T] {
	t := new(Table[T])
	t.Items = Make[T](t, n)
	if size := len(t.bytes()); size >= 2*hugePageBytes {
		t.untilHuge.Store(int64(size / smallPageBytes))
	}
	return t
}

func (t *Table[T]) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&t.Items[0])), len(t.Items)*int(unsafe.Sizeof(t.Items[0])))
}

// Added says that the table has taken a new key.
func (t *Table[T]) Added() {
	if t.untilHuge.Load() > 0 && t.untilHuge.Add(-1) == 0 {
		go func() {
			joinPages(t.bytes())
			runtime.KeepAlive(t)
		}()
	}
}
