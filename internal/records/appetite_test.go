package records

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStreamOfLargeReadsIsGreedy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a readSizes
		for range 1000 {
			time.Sleep(timePerMiB)
			a.note("steady", 1<<20)
			for range 10 {
				a.note("small", largeReadBytes-1)
				a.note("flood", 1<<20)
			}
			if a.greedy("steady") || a.greedy("small") || !a.greedy("flood") {
				t.Fatalf("steady %v, small %v, flood %v", a.greedy("steady"), a.greedy("small"), a.greedy("flood"))
			}
		}
		if time.Sleep(3 * burst); a.greedy("flood") {
			t.Error("the flood is not forgotten")
		}
	})
}
