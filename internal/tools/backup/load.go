package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// dirtyBytes of heads, indexes and rows gather between checkpoints. The nodes share them, down to a floor
	// that keeps each checkpoint worth its syncs.
	dirtyBytes, minDirtyBytes = 384 << 20, 8 << 20
	// historyBytes are loaded between checkpoints at most. Until the next, each heir has its own copy of what it shares.
	historyBytes     = 256 << 20
	loaderCacheBytes = 16 << 20
)

// loader fills the stores of a new cluster from a backup. It gives all of a group's replicas the same
// entries, so they start level.
type loader struct {
	*Backup
	layout *cluster.Layout
	// heirs has an element for each of the backup's groups, and stores one for each node. That is nil if another process loads it.
	heirs  [][]cluster.GroupID
	stores []*store.Store
	// planned is preparation.Planned, and finishing says that replicas may come to hold this backup's rows.
	planned, finishing bool
	// loadedBytes counts the history that has been loaded.
	loadedBytes atomic.Int64
}

// open opens the store in each node's folder under dir.
func (l *loader) open(dir string) error {
	l.stores = make([]*store.Store, len(l.layout.Nodes))
	workers := newWorkers()
	for i, n := range l.layout.Nodes {
		workers.Go(func() (err error) {
			l.stores[i], err = store.Open(vfs.Default, node.StoreDir(filepath.Join(dir, n.Name)), l.layout.GroupsOn(n.ID), store.Options{CacheBytes: loaderCacheBytes, Unpaced: true})
			return err
		})
	}
	return workers.Wait()
}

// close drops whatever was loaded since the last checkpoint.
func (l *loader) close() error {
	workers := newWorkers()
	for _, s := range l.stores {
		if s != nil {
			workers.Go(s.Close)
		}
	}
	return workers.Wait()
}

func newWorkers() *errgroup.Group {
	workers := &errgroup.Group{}
	workers.SetLimit(runtime.GOMAXPROCS(0))
	return workers
}

// checkpoint makes durable each store that has at least so many bytes of rows in memory.
func (l *loader) checkpoint(from int) error {
	workers := newWorkers()
	for _, s := range l.stores {
		if s != nil && s.DirtyBytes() >= from {
			workers.Go(func() error {
				if err := s.Checkpoint(); err != nil {
					return err
				}
				return s.LinkTwins()
			})
		}
	}
	return workers.Wait()
}

func (l *loader) replicas(g cluster.GroupID) (replicas []*store.Group) {
	for _, id := range l.layout.Groups[g] {
		if s := l.stores[id-1]; s != nil {
			replicas = append(replicas, s.Group(g))
		}
	}
	return replicas
}

// toHeirs loads something into every replica of each heir of one of the backup's groups.
func (l *loader) toHeirs(g int, load func(heir int, replica *store.Group) error) error {
	workers := newWorkers()
	for heir, id := range l.heirs[g] {
		for _, replica := range l.replicas(id) {
			workers.Go(func() error { return load(heir, replica) })
		}
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return l.checkpoint(max(dirtyBytes/len(l.stores), minDirtyBytes))
}

// stamps returns the least and the greatest stamp among the replicas of a group's heirs.
func (l *loader) stamps(g int) (least, greatest hlc.Timestamp) {
	least = hlc.Max
	for _, id := range l.heirs[g] {
		for _, replica := range l.replicas(id) {
			least, greatest = min(least, replica.Applied().Stamp), max(greatest, replica.Applied().Stamp)
		}
	}
	return least, greatest
}

// pack returns a fragment for each heir of a group. One that stays whole gets the very bytes that it had, and so the same bundles.
func (l *loader) pack(g int, changes []*store.Packed, upTo hlc.Timestamp) ([][]byte, error) {
	parts, err := heirs{l.layout, l.heirs[g]}.splitHistory(changes)
	if len(parts) == 1 {
		return [][]byte{l.replicas(l.heirs[g][0])[0].PackAsStored(parts[0], upTo)}, nil
	}
	fragments := make([][]byte, len(parts))
	for heir, part := range parts {
		fragments[heir] = store.Pack(part, upTo)
	}
	return fragments, err
}

// lineage returns the splits that a group's history went through, if it is restored as the heir that it was.
func (l *loader) lineage(g int) (store.Lineage, error) {
	if r := l.layout.RangeOf(l.heirs[g][0]); r.Stored() == r.Span() || l.Checkpoint.Backup == nil {
		return nil, nil
	}
	return store.ParseLineage(l.Checkpoint.Backup.Lineages[g])
}

// loadHistory gives each replica the runs that it lacks. A run, or each part of it between splits, is one entry for
// every heir, even one that it has no change for, so a replica's stamp says which it has.
func (l *loader) loadHistory(ctx context.Context, progress *Progress) error {
	err := eachGroup(ctx, l.Groups, func(ctx context.Context, g int) error { return l.loadHistoryOf(ctx, g, progress) })
	return errors.Join(err, l.checkpoint(0))
}

func (l *loader) loadHistoryOf(ctx context.Context, g int, progress *Progress) error {
	lineage, err := l.lineage(g)
	if err != nil {
		return err
	}
	held, _ := l.stamps(g)
	err = l.readHistory(ctx, g, held, progress, func(changes []*store.Packed, upTo hlc.Timestamp) error {
		return l.loadRun(g, lineage, changes, store.Range{After: held, UpTo: upTo})
	})
	if err != nil || len(l.heirs[g]) > 1 { // those have other chains, and openPrepared has checked what they held
		return err
	}
	// Only the last run meets what the cluster signed, and an earlier attempt may have loaded the others from another manifest.
	for _, replica := range l.replicas(l.heirs[g][0]) {
		if _, chain := replica.Ancestry(); store.Hash(chain) != l.Checkpoint.Groups[g].End().Chain {
			return fmt.Errorf("what has been loaded of group %d is not the history that the cluster signed, as %w or had been; "+
				"check it, and restore it again into new folders", g, errAltered)
		}
	}
	return nil
}

// loadRun gives a run, or the rest of one, to the replicas whose stamps are from span's start to below its end.
func (l *loader) loadRun(g int, lineage store.Lineage, changes []*store.Packed, span store.Range) error {
	for _, a := range lineage {
		if n := slices.IndexFunc(changes, func(c *store.Packed) bool { return c.Version() > a.End.Stamp }); n > 0 {
			if err := l.loadChanges(g, lineage, changes[:n], store.Range{After: span.After, UpTo: a.End.Stamp}); err != nil {
				return err
			}
			changes = changes[n:]
		}
	}
	return l.loadChanges(g, lineage, changes, span)
}

func (l *loader) loadChanges(g int, lineage store.Lineage, changes []*store.Packed, span store.Range) error {
	fragments, err := l.pack(g, changes, span.UpTo)
	if err != nil {
		return err
	}
	if size := int64(len(fragments[0])); l.loadedBytes.Add(size)%historyBytes < size {
		if err := l.checkpoint(0); err != nil {
			return err
		}
	}
	return l.toHeirs(g, func(heir int, replica *store.Group) error {
		if held := replica.Applied().Stamp; held < span.After || held >= span.UpTo {
			return nil
		}
		replica.SealAtSplit(lineage)
		return replica.Load(fragments[heir])
	})
}

// loadRows takes every replica past the cut, after which no more history can be added.
func (l *loader) loadRows(ctx context.Context) error {
	if err := eachGroup(ctx, l.Groups, l.loadRowsOf); err != nil {
		return err
	}
	return l.checkpoint(0)
}

func (l *loader) loadRowsOf(ctx context.Context, g int) error {
	lineage, err := l.lineage(g)
	if err != nil {
		return err
	}
	splitter := heirs{l.layout, l.heirs[g]}.newRowSplitter()
	// Each page takes one stamp above the cut, so a replica's stamp says which pages it has.
	stamp := l.Cut()
	load := func(page []byte) error {
		pages, err := splitter.split(page)
		if err != nil {
			return err
		}
		stamp++
		return l.toHeirs(g, func(heir int, replica *store.Group) error {
			if replica.Applied().Stamp >= stamp {
				return nil
			}
			replica.SealAtSplit(lineage)
			return replica.LoadRows(pages[heir], l.Cut())
		})
	}
	if err := l.readRows(ctx, g, load); err != nil {
		return err
	}
	// Even a group with no rows must be past the cut, or it could take a change that the checkpoint denies.
	if err := load(store.PartitionsPage(l.Checkpoint.Partitions)); err != nil {
		return err
	}
	if r := l.layout.RangeOf(l.heirs[g][0]); r.Stored() != r.Span() {
		return l.toHeirs(g, func(_ int, replica *store.Group) error {
			if _, done, err := replica.OwnShards(); done || err != nil {
				return err
			}
			return replica.Narrow(r.Span(), l.layout.Shards, lineage)
		})
	}
	return nil
}
