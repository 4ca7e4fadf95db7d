package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

func TestAFragmentGetsAllThatItNeedsOfTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, noise, value := newArchived(t, 4), rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
		old := make([]change.Change, 2*maxFetchedBytes/len(value))
		for i := range old {
			old[i] = change.Change{Key: fmt.Sprint("large/", i), Op: change.Put}
			_, _ = noise.Read(value)
			a.commit(func(w *Writer) error {
				return errors.Join(w.Append(&old[i], Content{Value: value}), w.Append(&change.Change{Key: old[i].Key, Op: change.Delete}, Content{}))
			})
		}
		m, floor := a.open(newDisk(t)), a.log.last().stamp
		a.prepare(m, floor)
		check(t, m.work.Evict(floor))
		w, attempts := m.NewWriter(), 0
		check(t, Fetching(t.Context(), func() error {
			if attempts++; attempts > 10*len(old) {
				return errors.New("it asks for the same records again and again")
			}
			w.Begin(1)
			for _, c := range old {
				if _, err := w.Value(c.Version); err != nil {
					return err
				}
			}
			return nil
		}))
		same(t, "it fetched more than is otherwise kept", (attempts-1)*len(value) > maxFetchedBytes, true)
		same(t, "most of that has been let go", w.fetched.bytes <= maxFetchedBytes, true)
	})
}

func TestAFragmentDoesNotHoldWhatItsValuesAreBuiltFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const smallBytes = 1 << 10
		a, noise, large := newArchived(t, 4), rand.NewChaCha8([32]byte{}), make([]byte, 1<<20)
		var shorten delta.Builder
		shorten.Keep(smallBytes)
		shorten.Drop(len(large) - smallBytes)
		cut := make([]change.Change, 32)
		for i := range cut {
			cut[i] = change.Change{Key: fmt.Sprint("large/", i), Op: change.Patch}
			_, _ = noise.Read(large)
			a.commit(func(w *Writer) error {
				return errors.Join(w.Append(&change.Change{Key: cut[i].Key, Op: change.Put}, Content{Value: large}),
					w.Append(&cut[i], Content{Value: large[:smallBytes], Delta: shorten.Delta()}),
					w.Append(&change.Change{Key: cut[i].Key, Op: change.Delete}, Content{}))
			})
		}
		m, floor := a.open(newDisk(t)), a.log.last().stamp
		a.prepare(m, floor)
		check(t, m.work.Evict(floor))
		w, held := m.NewWriter(), 0
		check(t, Fetching(t.Context(), func() (err error) {
			w.Begin(1)
			for i := 0; i < len(cut) && err == nil; i++ {
				_, err = w.Value(cut[i].Version)
			}
			for i := 0; i < len(cut) && err == nil; i++ {
				err = w.Append(&change.Change{Key: cut[i].Key, Op: change.Revert, Restores: cut[i].Version}, Content{})
			}
			return err
		}))
		for _, record := range w.fetched.records {
			held += cap(record)
		}
		if held == 0 || held > 2*len(cut)*smallBytes {
			t.Errorf("%d values of %d bytes took %d", len(cut), smallBytes, held)
		}
	})
}

// checkInRelays has each of some keys checked by one transaction after another, which overlap unless somebody older waits for it.
func checkInRelays(ctx context.Context, keeper *locks.Keeper, keys []string, lasting time.Duration) {
	for _, key := range keys {
		go func() {
			for checks := []locks.Entry{{Key: key, Shared: true}}; ctx.Err() == nil; time.Sleep(lasting / 2) {
				if attempt := rand.Uint64(); keeper.Busy(locks.Ticket{Since: 1}, checks) == nil {
					keeper.Put(&locks.Lock{Attempt: attempt, Stamp: 1, Entries: checks})
					time.AfterFunc(lasting, func() { keeper.Put(&locks.Lock{Attempt: attempt}) })
				}
			}
		}()
	}
	synctest.Wait()
}

func TestAFragmentGetsAllItsKeysFromTransactionsThatCheckThem(t *testing.T) {
	const lasting = 100 * time.Millisecond
	keys := make([]string, 30)
	for i := range keys {
		keys[i] = fmt.Sprint("policy/", i)
	}
	for name, c := range map[string]struct {
		atOnce, attempts int
		admission        time.Duration
	}{
		"meeting them one by one": {atOnce: 1, attempts: len(keys) + 1},
		"naming them all":         {atOnce: len(keys), attempts: 2},
		"slow to be admitted":     {atOnce: len(keys), attempts: 2, admission: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer time.Sleep(lasting)
				defer stop()
				w, attempts := &Writer{locks: locks.NewKeeper(&locks.Table{})}, 0
				checkInRelays(ctx, w.locks, keys, lasting)
				check(t, Fetching(ctx, func() error {
					if attempts++; attempts > c.attempts {
						return errors.New("the transactions keep it waiting")
					}
					time.Sleep(c.admission)
					for some := range slices.Chunk(keys, c.atOnce) {
						if err := w.CheckUnlocked(some...); err != nil {
							return err
						}
					}
					return nil
				}))
				time.Sleep(lasting)
				for _, key := range keys {
					same(t, "transactions have the key again", w.locks.Holds(key), true)
				}
			})
		})
	}
}
