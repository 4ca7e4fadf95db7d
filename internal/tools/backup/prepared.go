package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// PreparedDir is where, in a restore's folder, each node's store is while history is loaded. The
	// folders there have no identity, so no part of a backup can be started.
	PreparedDir = "prepared.history"
	// preparationFile is beside those folders. No node's name has a dot.
	preparationFile = "preparation.json"
)

// preparation says what the stores in PreparedDir are. Invariant: each replica's history ends where
// one of the runs that are listed here for its group does, at that run's chain.
type preparation struct {
	Cluster   string             `json:"cluster"`
	Placement map[string]placing `json:"placement"`
	Groups    []group            `json:"groups"`
	// Planned says that Prepare has run here, and not only a restore that was interrupted.
	Planned bool `json:"planned,omitzero"`
	// Finishing is the cut of the backup whose rows may have been added. A replica past it is the exception to the invariant.
	Finishing evidence.Stamp `json:"finishing,omitzero"`
}

func readPreparation(dir string) (*preparation, error) {
	path, p := filepath.Join(dir, preparationFile), &preparation{}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, p, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// placing is a node's place in a layout. Its store's groups and their members follow from all of these.
type placing struct {
	ID     cluster.NodeID    `json:"id"`
	Groups []cluster.GroupID `json:"groups"`
}

func (l *loader) preparation() *preparation {
	p := &preparation{Cluster: l.Checkpoint.Cluster, Placement: map[string]placing{}, Planned: l.planned}
	if l.finishing {
		p.Finishing = l.Checkpoint.Cut
	}
	for _, n := range l.layout.Nodes {
		p.Placement[n.Name] = placing{n.ID, l.layout.GroupsOn(n.ID)}
	}
	for _, g := range l.Groups {
		p.Groups = append(p.Groups, group{History: g.History})
	}
	return p
}

func (p *preparation) save(dir string) error {
	text, err := json.Marshal(p, json.Deterministic(true))
	if err != nil {
		return err
	}
	return durable.Replace(vfs.Default, filepath.Join(dir, preparationFile), text)
}

// openPrepared opens the stores in dir. If there is no such folder, it makes one with the empty stores in staging.
// Stores that have waited there are read through before they are finished.
func (l *loader) openPrepared(ctx context.Context, dir, staging string, finish bool) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		draft := filepath.Join(filepath.Dir(staging), PreparedDir)
		for _, n := range l.layout.Nodes {
			if err := moveStore(n, staging, draft); err != nil {
				return err
			}
		}
		if err := l.preparation().save(draft); err != nil {
			return err
		}
		if err := rename(draft, dir); err != nil {
			return err
		}
	}
	ends, err := l.resume(dir)
	if err == nil && finish {
		err = l.scrub(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return fmt.Errorf("the restore that was begun in %s cannot go on: %w; delete that folder to start afresh", dir, err)
	}
	now := l.preparation()
	for g := range now.Groups {
		now.Groups[g].History = slices.Concat(ends[g], now.Groups[g].History)
	}
	// The list must have the new ends before a replica reaches one, and these only once they are known to agree.
	for g := range ends {
		for _, end := range ends[g] {
			if err := l.checkEnd(ctx, g, end.end()); err != nil {
				return fmt.Errorf("the restore that was begun in %s cannot go on: %w", dir, err)
			}
		}
	}
	if err := now.save(dir); err != nil {
		return err
	}
	return eachGroup(ctx, l.Groups, func(ctx context.Context, g int) error { return l.level(ctx, g, ends[g]) })
}

// resume opens the stores, and returns for each group the runs at which its replicas end.
func (l *loader) resume(dir string) ([][]run, error) {
	was, err := readPreparation(dir)
	if err != nil {
		return nil, err
	}
	sameRows := was.Finishing == l.Checkpoint.Cut
	l.planned, l.finishing = l.planned || was.Planned, l.finishing || sameRows
	now := l.preparation()
	if was.Cluster != now.Cluster {
		return nil, fmt.Errorf("it is of cluster %s, and this backup of %s", was.Cluster, now.Cluster)
	}
	if len(was.Groups) != len(now.Groups) {
		return nil, fmt.Errorf("it is of a backup with %d groups, and this one has %d", len(was.Groups), len(now.Groups))
	}
	if !maps.EqualFunc(was.Placement, now.Placement, func(a, b placing) bool { return a.ID == b.ID && slices.Equal(a.Groups, b.Groups) }) {
		return nil, errors.New("it was given other nodes, replicas or groups")
	}
	if err := l.open(dir); err != nil {
		return nil, err
	}
	for _, s := range l.stores {
		if slices.ContainsFunc(s.Groups(), func(g *store.Group) bool { return g.Applied().Index == 0 || g.Damaged() }) {
			return nil, errors.New("some of its files are missing or damaged")
		}
	}
	ends := make([][]run, len(was.Groups))
	for g, begun := range was.Groups {
		for _, id := range l.heirs[g] {
			for _, replica := range l.replicas(id) {
				here := func(r run) bool { return r.end().Stamp == replica.Applied().Stamp }
				switch i := slices.IndexFunc(begun.History, here); {
				case replica.Applied().Stamp == 0 || slices.ContainsFunc(ends[g], here):
				case sameRows && replica.Applied().Stamp > l.Cut():
				case i < 0 && was.Finishing != 0:
					return nil, fmt.Errorf("it was stopped in its last step, which only --backup %s can finish", hlc.Timestamp(was.Finishing))
				case i < 0:
					return nil, errors.New("it was stopped in its last step")
				default:
					ends[g] = append(ends[g], begun.History[i])
				}
			}
		}
	}
	return ends, nil
}

// scrub reads one replica of each group from the disk. From that one, the cluster can mend the others.
func (l *loader) scrub(ctx context.Context) error {
	workers := newWorkers()
	for g := range l.layout.Groups {
		workers.Go(func() error { return l.replicas(cluster.GroupID(g))[0].Scrub(ctx.Err) })
	}
	return workers.Wait()
}

// runAround returns the changes of the run that a stamp falls inside, or none if it is at a run's end or
// past the last. Backups that overlap cut the same history into different runs. start is where they begin.
func (b *Backup) runAround(ctx context.Context, g int, stamp hlc.Timestamp) (start store.Place, changes []*store.Packed, upTo hlc.Timestamp, err error) {
	for _, r := range b.Groups[g].History {
		if r.end().Stamp > stamp {
			if start.Stamp < stamp {
				changes, err = b.readRun(ctx, g, start, r)
			}
			return start, changes, r.end().Stamp, err
		}
		start = r.end()
	}
	return start, nil, 0, nil
}

// above returns the position of the first change above a stamp.
func above(changes []*store.Packed, stamp hlc.Timestamp) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].Version() > stamp })
}

var errOtherHistory = errors.New("this backup does not add to the one that it was given; use a newer one, or delete that folder to start afresh")

// checkEnd makes sure that the backup's history passes through the place at which a replica's ends.
func (b *Backup) checkEnd(ctx context.Context, g int, end store.Place) error {
	start, changes, _, err := b.runAround(ctx, g, end.Stamp)
	if err == nil && (end.Stamp > b.Cut() || start.Chain.Extend(changes[:above(changes, end.Stamp)], nil) != end.Chain) {
		return errOtherHistory
	}
	return err
}

// level brings each replica that ends inside one of the backup's runs to the end of that run.
func (l *loader) level(ctx context.Context, g int, ends []run) error {
	lineage, err := l.lineage(g)
	if err != nil {
		return err
	}
	// The furthest go first, so that none is left between an end and that of its run.
	slices.SortFunc(ends, func(a, b run) int { return cmp.Compare(b.end().Stamp, a.end().Stamp) })
	for _, end := range ends {
		held := end.end().Stamp
		_, changes, upTo, err := l.runAround(ctx, g, held)
		if err != nil {
			return err
		} else if len(changes) == 0 {
			continue
		}
		if err := l.loadRun(g, lineage, changes[above(changes, held):], store.Range{After: held, UpTo: upTo}); err != nil {
			return err
		}
	}
	return nil
}

// moveStore moves a node's store from its folder under one folder to its folder under another.
func moveStore(n cluster.Node, from, to string) error {
	target := node.StoreDir(filepath.Join(to, n.Name))
	if err := errors.Join(os.RemoveAll(target), durable.MakeDir(vfs.Default, filepath.Dir(target))); err != nil {
		return err
	}
	return rename(node.StoreDir(filepath.Join(from, n.Name)), target)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(to))
}
