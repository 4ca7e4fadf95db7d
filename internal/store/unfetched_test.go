package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/harbor-mutual/recant/internal/base/change"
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
