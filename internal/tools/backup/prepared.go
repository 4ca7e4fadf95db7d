package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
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

// preparation says what the stores in PreparedDir are. Invariant: each replica holds the first so many
// of its group's runs, and each of those led to the chain that is listed here.
type preparation struct {
	Cluster   string             `json:"cluster"`
	Placement map[string]placing `json:"placement"`
	Groups    []group            `json:"groups"`
}

// placing is a node's place in a layout. Its store's groups and their members follow from all of these.
type placing struct {
	ID     cluster.NodeID    `json:"id"`
	Groups []cluster.GroupID `json:"groups"`
}

func (l *loader) preparation() *preparation {
	p := &preparation{Cluster: l.Checkpoint.Cluster, Placement: map[string]placing{}}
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
func (l *loader) openPrepared(dir, staging string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		draft := filepath.Join(staging, PreparedDir)
		if err := errors.Join(l.moveStores(staging, draft), l.preparation().save(draft)); err != nil {
			return err
		}
		if err := rename(draft, dir); err != nil {
			return err
		}
	}
	if err := l.resume(dir); err != nil {
		return fmt.Errorf("the restore that was begun in %s cannot go on: %w; delete that folder to start afresh", dir, err)
	}
	return l.preparation().save(dir)
}

func (l *loader) resume(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, preparationFile))
	if err != nil {
		return err
	}
	was, now := &preparation{}, l.preparation()
	if err := json.Unmarshal(text, was, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if was.Cluster != now.Cluster {
		return fmt.Errorf("it is of cluster %s, and this backup of %s", was.Cluster, now.Cluster)
	}
	if len(was.Groups) != len(now.Groups) {
		return fmt.Errorf("it is of a backup with %d groups, and this one has %d", len(was.Groups), len(now.Groups))
	}
	if !maps.EqualFunc(was.Placement, now.Placement, func(a, b placing) bool { return a.ID == b.ID && slices.Equal(a.Groups, b.Groups) }) {
		return errors.New("it was given other nodes, replicas or groups")
	}
	if err := l.open(dir); err != nil {
		return err
	}
	for _, s := range l.stores {
		if slices.ContainsFunc(s.Groups(), func(g *store.Group) bool { return g.Applied().Index == 0 || g.Damaged() }) {
			return errors.New("some of its files are missing or damaged")
		}
	}
	for g, begun := range was.Groups {
		_, held := l.stamps(g)
		if held > begun.end().Stamp {
			return errors.New("it was stopped in its last step")
		}
		runs := now.Groups[g].History
		for i, r := range begun.History {
			if r.end().Stamp <= held && (i >= len(runs) || runs[i].end() != r.end()) {
				return errors.New("this backup does not add to the one that it was given; it is older, or was taken with --full")
			}
		}
	}
	return nil
}

// moveStores moves each node's store from its folder under one folder to its folder under another.
func (l *loader) moveStores(from, to string) error {
	for _, n := range l.layout.Nodes {
		target := node.StoreDir(filepath.Join(to, n.Name))
		if err := errors.Join(os.RemoveAll(target), durable.MakeDir(vfs.Default, filepath.Dir(target))); err != nil {
			return err
		}
		if err := rename(node.StoreDir(filepath.Join(from, n.Name)), target); err != nil {
			return err
		}
	}
	return nil
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(to))
}
