package store

import (
	"errors"
	"slices"
	"testing"
)

func TestCollectingCopiesLittleBetweenSteps(t *testing.T) {
	for _, count := range []int{0, 1, warmRows, 3*warmRows + 7} {
		want, steps := make([]int, count), 0
		for i := range want {
			want[i] = i
		}
		got, err := collectInSteps(slices.Values(want), func() error { steps++; return nil })
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("%d of %d values were collected, or in another order: %v", len(got), count, err)
		}
		if cap(got) != count || steps != 2*(count/warmRows) {
			t.Errorf("%d values grew into room for %d, in %d steps", count, cap(got), steps)
		}
		for failing := range steps {
			_, err := collectInSteps(slices.Values(want), func() error {
				if failing--; failing < 0 {
					return errInterrupted
				}
				return nil
			})
			if !errors.Is(err, errInterrupted) {
				t.Errorf("a step of %d values failed, and the result was %v", count, err)
			}
		}
	}
}
