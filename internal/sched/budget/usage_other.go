//go:build !linux

package budget

import "time"

var processStart = time.Now()

// readThreadUsage has no clock for a thread here, so all the time that passes counts as used.
func readThreadUsage() threadUsage { return threadUsage{cpu: time.Since(processStart)} }

// readProcessCPU is zero here, so no quota holds anything back.
func readProcessCPU() time.Duration { return 0 }
