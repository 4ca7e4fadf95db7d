//go:build !linux

package durable

// Forget does nothing here.
func Forget(uintptr, int64, int64) {}
