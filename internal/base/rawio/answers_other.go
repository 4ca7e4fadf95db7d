//go:build !linux

package rawio

import "time"

func unanswered(uintptr) time.Duration { return Never }

func resends(uintptr) int { return 0 }
