//go:build !linux

package hlc

import "time"

// bootLead sees no suspension here. The peers' readings put the time right.
func bootLead(time.Time) time.Duration { return 0 }
