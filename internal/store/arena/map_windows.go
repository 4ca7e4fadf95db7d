package arena

// reserve uses the heap, as no node runs on Windows.
func reserve(size int) ([]byte, error) { return make([]byte, size), nil }

func release([]byte) {}
