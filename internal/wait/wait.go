// Package wait holds the two steps that background loops share: a sleep that ends with its
// context, and a wake-up that never blocks.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Nudge wakes whoever receives from c, which must have a buffer of one. Nudges that arrive while
// the receiver is busy count as one, and none is lost.
func Nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
