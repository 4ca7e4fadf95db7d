package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A direct restore makes only the nodes' identities. Each node then loads its own groups from the place before it first opens its
// store: the image, the history after that, and the rows. All of a group's replicas load the same entries, so they start level, as
// those of any restore do.

// RestoreDirect is node.Init for a cluster whose nodes load the backup themselves. place is where they find it.
func (b *Backup) RestoreDirect(ctx context.Context, o node.InitOptions, place string) (_ *cluster.Layout, token string, err error) {
	if o.Groups != 0 && o.Groups != len(b.Groups) {
		return nil, "", recantpb.Invalidf("a direct restore keeps the backup's %d groups; they split as the cluster grows, or with `recant cluster set --least-groups`", len(b.Groups))
	}
	dir := o.Dir
	if o, _, err = b.shape(o); err != nil {
		return nil, "", err
	}
	if o.Epochs, err = b.epochs(ctx); err != nil {
		return nil, "", err
	}
	o.Fetch = &node.BackupOrder{Place: place, Backup: b.Cut().String(), Key: b.Key()}
	listed := newListing(b.shelf)
	for g := range b.Groups {
		if m := b.Groups[g].Image; m != nil {
			_, lacksBundles, err := b.listedBundles(ctx, g, listed)
			if err != nil {
				return nil, "", err
			}
			if whole, err := listed.hasPieces(ctx, m); !whole || lacksBundles {
				return nil, "", cmp.Or(err, fmt.Errorf("the place lacks a part of %s, or one of its bundles; restore another backup, or this one without --direct", strings.Join(b.ImageFolders(), " or ")))
			}
			o.Archive = cluster.RestoredFrom(place)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, PreparedDir)); err == nil {
		return nil, "", fmt.Errorf("another kind of restore was begun in %s; finish it without --direct, or use a new folder", dir)
	}
	var made *outcome
	err = exclusively(dir, func() (err error) {
		if made, err = b.finishedIn(node.InitOptions{Dir: dir, Nodes: o.Nodes, Replicas: o.Replicas}, true); err == nil && made == nil {
			o.Dir = filepath.Join(dir, stagingDir, finishedDir)
			if made, err = b.initialize(o, dir); err == nil {
				made.Direct = true
				err = made.commit(o.Dir, dir)
			}
		}
		if err != nil {
			return err
		}
		return made.moveIntoPlace(dir)
	})
	if err != nil {
		return nil, "", err
	}
	return made.Layout, made.Token, nil
}

// Fetch is a node.FetchFunc.
func Fetch(ctx context.Context, o node.Options, id *cluster.Identity, from node.BackupOrder) (err error) {
	cut, err := hlc.Parse(from.Backup)
	if err != nil {
		return err
	}
	place, err := o.OpenShelf(from.Place)
	if err != nil {
		return err
	}
	l := &loader{layout: id.Layout, stores: make([]*store.Store, len(id.Layout.Nodes))}
	if l.Backup, err = Open(ctx, place, cut, from.Key); err != nil {
		return err
	}
	if _, l.heirs, err = l.heirsIn(len(l.Groups)); err != nil {
		return err
	}
	options := o.Store
	options.CacheBytes, options.Unpaced = loaderCacheBytes, true
	st, err := store.Open(o.FS, node.StoreDir(o.Dir), l.layout.GroupsOn(id.Self), options)
	if err != nil {
		return err
	}
	l.stores[id.Self-1] = st
	defer func() { err = errors.Join(err, l.close()) }()
	o.Log.Info("loading this node's groups from the backup, and serving nothing until then", "place", from.Place, "backup", from.Backup)
	began := time.Now()
	err = eachGroup(ctx, l.Groups, func(ctx context.Context, g int) error {
		if len(l.replicas(cluster.GroupID(g))) == 0 {
			return nil
		}
		if err := l.fetchGroup(ctx, g); err != nil {
			return err
		}
		o.Log.Info("loaded a group from the backup", "shards", l.layout.Describe(cluster.GroupID(g)), "after", time.Since(began).Round(time.Millisecond))
		return nil
	})
	return errors.Join(err, l.checkpoint(0))
}

func (l *loader) fetchGroup(ctx context.Context, g int) error {
	replica := l.replicas(cluster.GroupID(g))[0]
	if replica.Applied().Index == 0 || replica.Damaged() {
		return fmt.Errorf("the store lacks some files of %s; copy this node's folder again", l.layout.Describe(cluster.GroupID(g)))
	}
	if m := l.Groups[g].Image; m != nil {
		signed, bundles, err := l.openBundles(ctx, g)
		if err != nil {
			return err
		}
		if err := l.checkPlace(ctx, g, signed); err != nil {
			return err
		}
		if err := store.LoadImage(replica, signed.Place(), bundles, l.series(ctx, m.Copy), l.series(ctx, m.Kits)); err != nil {
			return err
		}
		if err := l.level(ctx, g, []run{{UpTo: signed.UpTo}}); err != nil {
			return err
		}
	}
	if err := l.loadHistoryOf(ctx, g, new(Progress)); err != nil {
		return err
	}
	return l.loadRowsOf(ctx, g)
}

func (b *Backup) series(ctx context.Context, pieces []piece) store.ImageReader {
	return store.ImageReader{Count: len(pieces), Read: func(number int) ([]byte, error) { return b.read(ctx, pieces[number]) }}
}
