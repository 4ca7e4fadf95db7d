//go:build !unix

package wal

func heldByAnother(uintptr) bool { return false }
