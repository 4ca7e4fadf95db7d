//go:build !linux

package rawio

import "time"

func unanswered(uintptr) time.Duration { return Never }
