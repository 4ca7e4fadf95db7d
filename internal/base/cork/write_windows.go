package cork

// writeNow leaves everything to Send, since a write to one of Go's sockets on Windows may wait.
func writeNow(uintptr, []byte) int { return 0 }
