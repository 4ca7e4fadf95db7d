package drill

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestDeskKeysFollowZipfAndTheHottestAreHeldBack(t *testing.T) {
	slow.Test(t)
	const records, rate, seconds = 100_000, 20_000, 200
	m := newMix(&Options{Seed: 1, Part: 1, Parts: 1, Records: records, Rate: rate, Interface: HTTP})
	r, reads, saves := m.random(), map[check.Key]float64{}, map[check.Key]float64{}
	for range rate * seconds {
		reads[m.staffKey(r)] += 1.0 / seconds
		saves[m.keyToSave(r)] += 1.0 / seconds
	}
	var total float64
	for rank := range records {
		total += math.Pow(float64(rank+1), -0.99)
	}
	for _, rank := range []int{1, 2, 3, 10} {
		want, k := rate/2*math.Pow(float64(rank), -0.99)/total, m.hotKey(rank-1)
		near(t, "reads a second", reads[k], want, 0.04)
		near(t, "saves a second", saves[k], min(want, 200), 0.04)
	}
}

// scriptedConn fails with each of its errors in turn, and then succeeds.
type scriptedConn struct {
	plainConn
	errs  []error
	keys  []string
	after client.Version
}

func (c *scriptedConn) patch(_ context.Context, w client.Write, after client.Version) (_ client.Version, err error) {
	c.keys, c.after = append(c.keys, w.IdempotencyKey), after
	if len(c.errs) == 0 {
		return 7, nil
	}
	err, c.errs = c.errs[0], c.errs[1:]
	return 0, err
}

func TestAPlainDeskRepeatsASaveUnderOneKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own := &scriptedConn{errs: []error{recantpb.Errorf(client.CodeOverloaded, "busy"), errors.New("connection reset")}}
		next := &scriptedConn{}
		d := &plainDesk{conns: []plainConn{own, next}, refused: &refusals{}}
		if v, err := d.Patch(t.Context(), client.Write{}); v != 7 || err != nil || d.refused.requests.Load() != 1 {
			t.Fatalf("version %v, %v, after %d refusals", v, err, d.refused.requests.Load())
		}
		if key := next.keys[0]; key == "" || !slices.Equal(own.keys, []string{key, key}) {
			t.Errorf("the idempotency keys were %q and %q", own.keys, next.keys)
		}
		next.errs = []error{recantpb.Errorf(client.CodeVersionMismatch, "lost")}
		_, err := d.Patch(t.Context(), client.Write{})
		if client.CodeOf(err) != client.CodeVersionMismatch || next.after != 7 || len(next.keys) != 2 || next.keys[0] == next.keys[1] {
			t.Errorf("the next save gave %v, after %v, with the keys %q", err, next.after, next.keys)
		}
	})
}
