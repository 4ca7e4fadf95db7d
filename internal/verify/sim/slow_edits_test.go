package sim

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// editSlowly increments a counter, and thinks between its read and its save.
func editSlowly(ctx context.Context, c *client.Client, key string, think func()) error {
	return c.Edit(ctx, func(e *client.Editor) error {
		record, err := e.Get(key)
		if err != nil {
			return err
		}
		think()
		n, _ := strconv.Atoi(string(record.Value))
		_, err = e.Put(key, fmt.Append(nil, n+1))
		return err
	})
}

func TestAnEditIsNotStarvedByQuickerOnes(t *testing.T) {
	const key = "counter"
	for name, thinks := range map[string][]time.Duration{
		"in one client":           {5 * time.Millisecond, 5 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond},
		"apart":                   {5 * time.Millisecond, 5 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond},
		"by one that never loses": {10 * time.Millisecond, 500 * time.Millisecond},
	} {
		runScenario(t, oneGroup(3), func(s *scenario) {
			s.overwrite(s.machines[0], key, "0")
			var c *client.Client
			var editors sync.WaitGroup
			var edits atomic.Int64
			end := time.Now().Add(5 * time.Second)
			for _, think := range thinks {
				if c == nil || name != "in one client" {
					c = s.readyClient(key)
					defer c.Close()
				}
				c := c
				editors.Go(func() {
					for began := time.Now(); began.Before(end); began = time.Now() {
						if err := editSlowly(s.t.Context(), c, key, func() { time.Sleep(think) }); err != nil || time.Since(began) > 3*time.Second {
							t.Errorf("%s: an edit that thinks for %v took %v: %v", name, think, time.Since(began), err)
							return
						}
						edits.Add(1)
					}
				})
			}
			editors.Wait()
			if record, err := get(s.machines[0], key); string(record.GetValue()) != fmt.Sprint(edits.Load()) {
				t.Errorf("%s: %d edits left %v, %v", name, edits.Load(), record, err)
			}
		})
	}
}

func TestAStuckEditHoldsOthersUpOnlyForItsTurn(t *testing.T) {
	const key = "counter"
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.overwrite(s.machines[0], key, "0")
		s.overwrite(s.machines[0], "other", "0")
		c := s.readyClient(key)
		defer c.Close()
		stuck, release, runs := make(chan struct{}), make(chan struct{}), 0
		defer close(release)
		go func() {
			_ = editSlowly(s.t.Context(), c, key, func() {
				if runs++; runs == 1 {
					time.Sleep(2 * time.Second)
					s.overwrite(s.machines[0], key, "10")
				} else if runs == 2 {
					close(stuck)
					<-release
				}
			})
		}()
		<-stuck
		timed := func(ctx context.Context, key string) (time.Duration, error) {
			began := time.Now()
			err := editSlowly(ctx, c, key, func() {})
			return time.Since(began).Round(time.Second), err
		}
		if took, err := timed(s.t.Context(), "other"); took != 0 || err != nil {
			t.Errorf("an edit of another key took %v: %v", took, err)
		}
		brief, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		if took, err := timed(brief, key); took != time.Second || client.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("an edit with a second to spare took %v: %v", took, err)
		}
		if took, err := timed(s.t.Context(), key); took != 3*time.Second || err != nil {
			t.Errorf("an edit behind it took %v, not the rest of a turn of 4 s: %v", took, err)
		}
	})
}

func TestEditorsWithPlainTurnsLoseNoRace(t *testing.T) {
	const key, editors, edits = "counter", 9, 10
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(2 * time.Second) // the preferred leader takes the group
		s.overwrite(s.machines[0], key, "0")
		var running sync.WaitGroup
		began := time.Now()
		for i := range editors {
			running.Go(func() {
				for via := s.machines[i%3]; time.Since(began) < time.Minute; {
					record := s.getOne(via, &recantpb.GetRequest{Keys: []string{key}, TurnMs: 5000})
					n, _ := strconv.Atoi(string(record.Value))
					write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: fmt.Append(nil, n+1), IfVersion: record.Version}
					if reply, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}}); err != nil || reply.Results[0].Error != nil {
						t.Errorf("a save in turn gave %v, %v", reply, err)
					}
					if n >= editors*edits {
						return
					}
				}
			})
		}
		if running.Wait(); time.Since(began) >= 5*time.Second {
			t.Errorf("it took %v, so some turn did not end with its write", time.Since(began))
		}
	})
}
