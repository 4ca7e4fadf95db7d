package records_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// A batch's values are sent from the cache, where patches edit them in place.
func TestABatchNeverShowsHalfAnEdit(t *testing.T) {
	slow.Test(t)
	c := nodetest.Start(t, 1).Dial()
	valueOf := func(round int) string {
		return fmt.Sprintf(`{"first":%d,"text":%q,"last":%[1]d}`, 100+round, strings.Repeat("x", 5000+round%7))
	}
	keys := make([]string, 100)
	write := func(round int) error {
		writes := make([]client.Write, len(keys))
		for i, key := range keys {
			if writes[i] = (client.Write{Op: client.OpPut, Key: key, Value: []byte(valueOf(round)), Actor: fmt.Sprint(round)}); round > 0 {
				writes[i].Op, writes[i].Unconditional = client.OpPatch, true
			}
		}
		for _, result := range c.Write(t.Context(), writes) {
			if result.Err != nil {
				return result.Err
			}
		}
		return nil
	}
	read := func(int) error {
		records, err := c.GetMany(t.Context(), keys)
		for _, r := range records {
			var round int
			if _, err := fmt.Sscan(r.Actor, &round); err != nil || string(r.Value) != valueOf(round) {
				return fmt.Errorf("the version by %q has %d bytes: %.20s", r.Actor, len(r.Value), r.Value)
			}
		}
		return err
	}
	for i := range keys {
		keys[i] = fmt.Sprint(i)
	}
	if err := write(0); err != nil {
		t.Fatal(err)
	}
	var all errgroup.Group
	for _, call := range []func(int) error{write, read, read} {
		all.Go(func() (err error) {
			for round := 1; round < 60 && err == nil; round++ {
				err = call(round)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
}
