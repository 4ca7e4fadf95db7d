//go:build !linux

package arena

func joinPages([]byte) {}
