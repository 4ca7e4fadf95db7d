//go:build amd64 || arm64

package arena

import "unsafe"

// Fetch asks the processor to bring some bytes into its cache, and does not wait for them. They need not be mapped.
//
//go:noescape
func Fetch(start unsafe.Pointer, bytes int)
