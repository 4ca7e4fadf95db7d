//go:build !linux

package drill

func keepOffCoresOf(int) (moved bool, _ error) { return false, nil }
