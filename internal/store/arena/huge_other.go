//go:build !linux

package arena

func advisePages([]byte, bool) {}

func populate([]byte) {}
