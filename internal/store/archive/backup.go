package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/harbor-mutual/recant/internal/base/shelf"
)

// CheckOutsideBackup fails unless this location would outlast the place of the backup that the cluster was restored from.
func (p Present) CheckOutsideBackup(ctx context.Context) error {
	settings := p.archive.opts.Settings()
	inside, err := p.insideBackup(ctx, wholePatience)
	if inside {
		return settings.CheckWritable(settings.Backup)
	} else if err != nil {
		return failure(settings.Backup, Bundle{}, err)
	}
	return nil
}

// insideBackup looks for the marker anywhere in the backup's place. No comparison of names would see through a second mount.
func (p Present) insideBackup(ctx context.Context, patience time.Duration) (bool, error) {
	backup := p.archive.opts.Settings().Backup
	if backup == "" {
		return false, nil
	}
	place, err := p.archive.placeAt(backup)
	if err != nil { // a bucket that has been retired, with its endpoint
		return false, nil //nolint:nilerr // a folder always opens
	}
	if _, folder := place.shelf.(shelf.Mounted); !folder { // a bucket has no mounts, and one that was deleted may refuse in any way
		return Present{p.Marker, p.archive, backup}.findMarker(ctx) == nil, nil
	}
	return request(ctx, p.archive, backup, patience, func(ctx context.Context, s watched) (found bool, _ error) {
		err := fs.WalkDir(os.DirFS(backup), ".", func(_ string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // as lost+found gives
				return nil
			} else if err != nil {
				return err
			}
			if s.came(0); entry.Name() == p.Marker {
				found = true
				return fs.SkipAll
			}
			return ctx.Err()
		})
		return found, err
	})
}
