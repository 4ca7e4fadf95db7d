//go:build !amd64 && !arm64

package arena

import "unsafe"

// Fetch is only a hint, which this processor does without.
func Fetch(unsafe.Pointer, int) {}
