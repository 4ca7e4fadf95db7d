package budget

import (
	"testing"
	"time"
)

func TestAWaitForALullEndsAtTheFirstOfItsThreeCauses(t *testing.T) {
	const never = time.Second
	for name, c := range map[string]struct{ batches, atMost, hurry time.Duration }{
		"no batch waits":  {0, never, never},
		"the batches end": {20 * itemLength, never, never},
		"the time is up":  {100 * itemLength, 30 * itemLength, never},
		"it is hurried":   {100 * itemLength, never, 10 * itemLength},
	} {
		t.Run(name, func(t *testing.T) {
			bubble(t, func(t *testing.T) {
				b, began := simulated(1), time.Now()
				for range c.batches / itemLength {
					go b.Bulk(t.Context(), func() error { b.compute(itemLength); return nil }) //nolint:errcheck // the last are cancelled
				}
				time.Sleep(time.Microsecond)
				defer time.AfterFunc(c.hurry, func() { b.Hurry()() }).Stop()
				b.AwaitLull(c.atMost)
				if took, want := time.Since(began), min(c.batches, c.atMost, c.hurry); (took - want).Abs() > itemLength {
					t.Errorf("it waited for %v, not %v", took, want)
				}
			})
		})
	}
}

func TestABreatherGoesBehindPeopleAndAheadOfBatches(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		go b.compute(10 * itemLength) // a person's
		b.saturate(t.Context())
		breather, began := b.Breather(), time.Now()
		if breather.Step(); time.Since(began) > 0 {
			t.Errorf("it waited for %v before it had done anything", time.Since(began))
		}
		time.Sleep(2 * turnLength)
		defer b.Hurry()() // as a late read does
		if breather.Step(); time.Since(began).Round(time.Microsecond) != 10*itemLength {
			t.Errorf("it went on after %v, and the person's work took %v", time.Since(began), 10*itemLength)
		}
	})
}
