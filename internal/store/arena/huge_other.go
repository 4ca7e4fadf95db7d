//go:build !linux

package arena

func adviseHugePages([]byte) {}

func populate([]byte) {}
