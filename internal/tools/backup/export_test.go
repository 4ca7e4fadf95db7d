package backup

import (
	"testing"
	"time"
)

func set[T any](t *testing.T, setting *T, value T) {
	was := *setting
	*setting = value
	t.Cleanup(func() { *setting = was })
}

func SetRunsInAList(t *testing.T, runs int)         { set(t, &runsInAList, runs) }
func SetRenewEvery(t *testing.T, gap time.Duration) { set(t, &renewEvery, gap) }

// Save stores a manifest as a forger would, with a checksum that fits.
func (b *Backup) Save(t *testing.T) {
	if err := b.save(t.Context(), b.Groups); err != nil {
		t.Fatal(err)
	}
}
