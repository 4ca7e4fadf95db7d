package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// editSlowly increments a counter, and thinks between its read and its save.
func editSlowly(ctx context.Context, c *client.Client, key string, think time.Duration) error {
	return c.Edit(ctx, func(e *client.Editor) error {
		if _, err := e.Get(key); err != nil {
			return err
		}
		time.Sleep(think)
		return increment(e, key)
	})
}

func startCounter(t *testing.T) *client.Client {
	f := startFake(t)
	f.delay = func(*recantpb.StreamRequest) time.Duration { return 20 * time.Millisecond }
	c := dial(t, f.config())
	mustPut(t, c, "n", "0")
	return c
}

func TestAnEditIsNotStarvedByQuickerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCounter(t)
		var editors sync.WaitGroup
		end := time.Now().Add(time.Minute)
		for _, think := range []time.Duration{0, 0, 100 * time.Millisecond, 200 * time.Millisecond} {
			editors.Go(func() {
				for began := time.Now(); began.Before(end); began = time.Now() {
					if err := editSlowly(t.Context(), c, "n", think); err != nil || time.Since(began) > 4*time.Second {
						t.Errorf("an edit that thinks for %v took %v: %v", think, time.Since(began), err)
						return
					}
				}
			})
		}
		editors.Wait()
	})
}

func TestAStuckEditHoldsOthersUpOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCounter(t)
		stuck, release := make(chan struct{}), make(chan struct{})
		defer close(release)
		sticks := func(e *client.Editor) error {
			select {
			case <-stuck:
				<-release
				return nil
			default:
			}
			_, _ = e.Get("n")
			time.Sleep(2 * time.Second)
			mustPut(t, c, "n", "10")
			defer close(stuck)
			return increment(e, "n")
		}
		go func() { _ = c.Edit(t.Context(), sticks) }()
		<-stuck
		time.Sleep(time.Second)
		timed := func(ctx context.Context, key string) (time.Duration, error) {
			began := time.Now()
			err := c.Edit(ctx, func(e *client.Editor) error { return increment(e, key) })
			return time.Since(began).Truncate(time.Second), err
		}
		if took, err := timed(t.Context(), "other"); took != 0 || err != nil {
			t.Errorf("an edit of another key took %v: %v", took, err)
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if took, err := timed(brief, "n"); took != time.Second || client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("an edit with a second to spare took %v: %v", took, err)
		}
		if took, err := timed(t.Context(), "n"); took != 15*time.Second || err != nil {
			t.Errorf("an edit behind it took %v, not half of RetryFor: %v", took, err)
		}
	})
}
