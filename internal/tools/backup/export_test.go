package backup

import (
	"context"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/node"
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

// RestoreUpToTheMoves is Restore without its last renames.
func (b *Backup) RestoreUpToTheMoves(ctx context.Context, o node.InitOptions) error {
	return exclusively(o.Dir, func() error {
		_, err := b.restore(ctx, o, &Progress{}, true)
		return err
	})
}
