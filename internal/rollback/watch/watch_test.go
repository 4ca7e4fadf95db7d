package watch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
)

// saved is some rollbacks' tainted keys, with their index.
type saved struct {
	*Index
	t    *testing.T
	keys map[string][]string
	left atomic.Int64
	// reading is called for each key that is read.
	reading func() error
}

func newSaved(t *testing.T, room int64) *saved {
	s := &saved{t: t, keys: map[string][]string{}, reading: func() error { return nil }}
	s.left.Store(room)
	s.Index = New(func(id string) iter.Seq2[Key, error] {
		return func(yield func(Key, error) bool) {
			for _, name := range slices.Sorted(slices.Values(s.keys[id])) {
				if !yield(Key{Name: name, Since: 1, Minds: Read}, s.reading()) {
					return
				}
			}
		}
	}, &s.left)
	return s
}

func (*saved) Step(context.Context) error { return nil }

func (*saved) Pause() {}

func (s *saved) save(id string, keys ...string) {
	s.keys[id] = keys
	s.Changed(id, 0)
}

// wantTouched tries both a read of a key, and a scan of it.
func (s *saved) wantTouched(key string, want ...string) {
	s.t.Helper()
	for _, got := range [][]string{
		s.Touched(s.t.Context(), s, slices.Values([]Touch{{xxhash.Sum64String(key), 2, Read}}), nil),
		s.Touched(s.t.Context(), s, slices.Values([]Touch{}), []change.Scan{{Prefix: key, Through: key, AsOf: 2}}),
	} {
		if slices.Sort(got); !slices.Equal(slices.Compact(got), want) {
			s.t.Fatalf("%s touches %v, want %v", key, got, want)
		}
	}
}

func manyKeys(n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint("key/", i))
	}
	return keys
}

func TestAKeyTouchesJustTheRollbacksThatHaveItNow(t *testing.T) {
	const room = 1 << 20
	s, rng, all := newSaved(t, room), rand.New(rand.NewPCG(1, 1)), manyKeys(300)
	for range 2000 {
		first := rng.IntN(len(all))
		s.save(fmt.Sprint(10+rng.IntN(40)), all[first:min(first+rng.IntN(1<<rng.IntN(8)), len(all))]...)
		s.Refresh(t.Context(), s)
		key, want := all[rng.IntN(len(all))], []string(nil)
		for id, keys := range s.keys {
			if slices.Contains(keys, key) {
				want = append(want, id)
			}
		}
		if s.wantTouched(key, slices.Sorted(slices.Values(want))...); len(s.held.list) > 6 || room-s.left.Load() > 2*s.held.liveBytes {
			t.Fatalf("%d runs take %d bytes, for %d", len(s.held.list), room-s.left.Load(), s.held.liveBytes)
		}
	}
	if s.Close(); s.left.Load() != room {
		t.Errorf("%d bytes are left", s.left.Load())
	}
}

func TestEverythingTouchesARollbackUntilItHasBeenRead(t *testing.T) {
	for why, hinder := range map[string]func(s *saved) (relent func()){
		"it is large": func(s *saved) func() {
			s.save("rb", manyKeys(3*fewKeys)...)
			return func() {}
		},
		"there is no room": func(s *saved) func() {
			was := s.left.Swap(0)
			return func() { s.left.Add(was) }
		},
		"its rows are damaged": func(s *saved) func() {
			s.reading = func() error { return errors.New("damaged") }
			return func() { s.reading = func() error { return nil } }
		},
	} {
		t.Run(why, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSaved(t, 1<<30)
				s.save("rb", "key/0")
				s.wantTouched("other", "rb")
				relent := hinder(s)
				s.Refresh(t.Context(), s)
				s.wantTouched("other", "rb")
				relent()
				time.Sleep(time.Minute)
				s.Refresh(t.Context(), s)
				s.wantTouched("other")
				s.wantTouched("key/0", "rb")
			})
		})
	}
}

func TestASaveDuringAReadingIsNotMissed(t *testing.T) {
	s := newSaved(t, 1<<20)
	s.save("rb", "first")
	s.reading = func() error {
		if len(s.keys["rb"]) == 1 {
			s.save("rb", "first", "second")
		}
		return nil
	}
	s.Refresh(t.Context(), s)
	s.wantTouched("second", "rb")
}
