//go:build !linux

package budget

func readThreadUsage() threadUsage { return threadUsage{} }
