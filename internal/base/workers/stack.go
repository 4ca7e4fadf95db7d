package workers

// GrowStack gives a new goroutine the stack that a read or write of the store takes. Now that copies
// next to nothing. Later it would copy and adjust every frame, twice.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	keep(frame[:])
}

//go:noinline
func keep([]byte) {}
