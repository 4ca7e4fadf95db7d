package backup

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/recantpb"
)

// A series is a backup that holds everything anew, and those that build on it. Its label is an object named
// by that backup's ID and its cluster's, so a listing shows which series is newest, and whose the place is.
const seriesSection = "series"

func (b *Backup) seriesLabel() string {
	return fmt.Sprintf("%s/%s-%s", seriesSection, b.Cut(), b.Checkpoint.Cluster)
}

func (b *Backup) labelSeries(ctx context.Context) error {
	return b.shelf.Put(ctx, b.seriesLabel(), []byte("\n"))
}

// contents is what a place held as a backup began.
type contents struct {
	// clusters are those whose backups are known to be there.
	clusters []string
	// series is the newest that had a label.
	series hlc.Timestamp
	// starts has them all.
	starts []hlc.Timestamp
	// base is the backup to build on, or nil.
	base *Backup
}

func readLabels(ctx context.Context, s shelf.Shelf) (c contents, err error) {
	labels, err := s.List(ctx, seriesSection)
	for name := range labels {
		text, cluster, _ := strings.Cut(strings.TrimPrefix(name, seriesSection+"/"), "-")
		if id, err := hlc.Parse(text); err == nil {
			c.series, c.starts, c.clusters = max(c.series, id), append(c.starts, id), append(c.clusters, cluster)
		}
	}
	return c, err
}

// survey finds the newest backup of the newest series. That need not be the newest of all: one
// that began during a full backup has a later ID, and may need the very piece that was damaged.
// With full, it only finds out whose the place is.
func survey(ctx context.Context, s shelf.Shelf, full bool) (c contents, err error) {
	if c, err = readLabels(ctx, s); err != nil {
		return c, err
	}
	ids, err := List(ctx, s)
	if err != nil || full && len(c.clusters) > 0 {
		return c, err
	}
	var unreadable error
	for _, id := range slices.Backward(ids) {
		if id < c.series {
			break
		}
		b, err := open(ctx, s, id, "", true)
		switch {
		case err != nil && full:
			unreadable = err
			continue
		case err != nil:
			return c, fmt.Errorf("%w; a backup with --full does not need it", err)
		}
		if c.clusters = append(c.clusters, b.Checkpoint.Cluster); full {
			return c, nil
		} else if hlc.Timestamp(b.Series) >= c.series {
			c.base = b
			return c, nil
		}
	}
	if unreadable != nil {
		return c, fmt.Errorf("no backup in that place can be read, so it may be another cluster's; use a new place: %w", unreadable)
	}
	return c, nil
}

func (c contents) checkOwner(cluster string) error {
	if i := slices.IndexFunc(c.clusters, func(other string) bool { return other != cluster }); i >= 0 {
		return recantpb.Invalidf("that place holds the backups of cluster %s, and this is cluster %s; give each cluster its own folder or prefix", c.clusters[i], cluster)
	}
	return nil
}

// claimSection has an object for each cluster that has found the place empty and gone on to its first manifest.
const claimSection = "claims"

// clusterID tells a claim from what servers and file managers leave in a folder, such as an empty object with the folder's name.
var clusterID = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// claim lets at most one of the clusters whose first backups overlap go on, as each looks only after it has written.
func (b *Backup) claim(ctx context.Context) error {
	if err := b.shelf.Put(ctx, claimSection+"/"+b.Checkpoint.Cluster, []byte("\n")); err != nil {
		return err
	}
	claims, err := b.shelf.List(ctx, claimSection)
	var found contents
	for name := range claims {
		if id := strings.TrimPrefix(name, claimSection+"/"); clusterID.MatchString(id) {
			found.clusters = append(found.clusters, id)
		}
	}
	return cmp.Or(err, found.checkOwner(b.Checkpoint.Cluster))
}
