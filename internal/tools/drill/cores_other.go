//go:build !linux

package drill

func keepOffCoresOf(int) (theirCount int, moved bool, _ error) { return 0, false, nil }
