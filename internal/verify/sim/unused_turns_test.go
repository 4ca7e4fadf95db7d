package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestLosersWithNothingLeftToSaveKeepNobodyWaiting(t *testing.T) {
	const key = "claim"
	take := func(record client.Record, err error, put func() error) error {
		if err != nil || string(record.Value) != "0" {
			return err
		}
		time.Sleep(time.Second)
		return put()
	}
	for name, work := range map[string]func(context.Context, *client.Client) error{
		"transactions": func(ctx context.Context, c *client.Client) error {
			_, err := c.Transact(ctx, func(tx *client.Tx) error {
				record, err := tx.Get(key)
				return take(record, err, func() error { return tx.Put(key, []byte("1")) })
			})
			return err
		},
		"edits that take their turn only to save": func(ctx context.Context, c *client.Client) error {
			return c.Edit(ctx, func(e *client.Editor) error {
				read, err := e.Read([]string{key}, 0)
				if err != nil {
					return err
				}
				time.Sleep(time.Second)
				_, err = e.Put(key, read.Records[0].Value)
				return err
			})
		},
	} {
		runScenario(t, oneGroup(3), func(s *scenario) {
			s.overwrite(s.machines[0], key, "0")
			c, began := s.readyClient(key), time.Now()
			defer c.Close()
			var workers sync.WaitGroup
			for range 8 {
				workers.Go(func() {
					if err := work(s.t.Context(), c); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			workers.Wait()
			if most := map[bool]time.Duration{true: 2 * time.Second, false: 11 * time.Second}[name == "transactions"]; time.Since(began) > most {
				t.Errorf("%s took %v", name, time.Since(began))
			}
		})
	}
}

func TestEditorsThatHaveGivenUpKeepNobodyWaiting(t *testing.T) {
	const key = "counter"
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.overwrite(s.machines[0], key, "0")
		c := s.readyClient(key)
		defer c.Close()
		outrun := sync.OnceFunc(func() { s.overwrite(s.machines[0], key, "10") })
		if err := editSlowly(s.t.Context(), c, key, outrun); err != nil { // so that the key is busy
			t.Fatal(err)
		}
		s.getOne(s.machines[0], &recantpb.GetRequest{Keys: []string{key}, TurnMs: 1000})
		began := time.Now()
		brief, cancel := context.WithTimeout(s.t.Context(), 500*time.Millisecond)
		defer cancel()
		var editors sync.WaitGroup
		for range 200 {
			editors.Go(func() { _ = editSlowly(brief, c, key, func() {}) }) // each gives up
		}
		editors.Wait()
		if err := editSlowly(s.t.Context(), c, key, func() {}); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("behind a turn of a second, an edit took %v: %v", time.Since(began), err)
		}
	})
}

func TestABacklogOfEditsWaitsWithoutAskingAgain(t *testing.T) {
	const key, backlog = "counter", 1000
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.overwrite(s.machines[0], key, "0")
		c := s.readyClient(key)
		defer c.Close()
		outrun := sync.OnceFunc(func() { s.overwrite(s.machines[0], key, "10") })
		if err := editSlowly(s.t.Context(), c, key, outrun); err != nil { // so that the key is busy
			t.Fatal(err)
		}
		s.getOne(s.machines[0], &recantpb.GetRequest{Keys: []string{key}, TurnMs: 1000})
		var editors sync.WaitGroup
		for range backlog {
			editors.Go(func() {
				if err := editSlowly(s.t.Context(), c, key, func() {}); err != nil {
					t.Error(err)
				}
			})
		}
		editors.Wait()
		leader, _ := s.roles()
		if asked := leader.metric(`request_seconds_count\{call="get_for_update"\}`); asked < backlog || asked > 1.1*backlog {
			t.Errorf("%d edits asked for %v turns", backlog, asked)
		}
	})
}
