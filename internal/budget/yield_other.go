//go:build !linux

package budget

func yieldCore() {}
