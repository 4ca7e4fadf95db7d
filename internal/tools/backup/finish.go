package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
)

const (
	// finishedDir holds a cluster whose stores are loaded, until its parts have been moved into place.
	// Each of those moves can be repeated, so a restore that is killed among them goes on.
	finishedDir = "finished.cluster"
	// outcomeFile is beside the nodes' folders there.
	outcomeFile = "outcome.json"
)

// outcome is the cluster that a restore has made.
type outcome struct {
	Backup evidence.Stamp  `json:"backup"`
	Layout *cluster.Layout `json:"layout"`
	Token  string          `json:"token"`
	// Direct says that the nodes keep their empty stores, and load them.
	Direct bool `json:"direct,omitzero"`
}

// commit makes draft the finished cluster of dir.
func (o *outcome) commit(draft, dir string) error {
	for _, n := range o.Layout.Nodes {
		if o.Direct {
			break
		}
		if err := node.ExpectStore(vfs.Default, filepath.Join(draft, n.Name), node.StoreDir(filepath.Join(dir, PreparedDir, n.Name))); err != nil {
			return err
		}
		if err := os.RemoveAll(node.StoreDir(filepath.Join(draft, n.Name))); err != nil { // an empty store must never pass for the loaded one
			return err
		}
		if err := durable.SyncDir(vfs.Default, filepath.Dir(node.StoreDir(filepath.Join(draft, n.Name)))); err != nil {
			return err
		}
	}
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	if err := durable.ReplacePrivate(filepath.Join(draft, outcomeFile), text); err != nil {
		return err
	}
	return rename(draft, filepath.Join(dir, finishedDir))
}

// finishedIn returns the cluster that waits in dir to be moved into place, or nil. It must be the one that is asked for.
func (b *Backup) finishedIn(asked node.InitOptions, direct bool) (*outcome, error) {
	dir := asked.Dir
	text, err := os.ReadFile(filepath.Join(dir, finishedDir, outcomeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	o := &outcome{}
	if err := json.Unmarshal(text, o); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, finishedDir, outcomeFile), err)
	}
	if o.Backup != b.Checkpoint.Cut {
		id, _ := o.Backup.MarshalText()
		return nil, fmt.Errorf("a restore of an earlier backup has all but ended in %s; finish it with --backup %s, or use a new folder", dir, id)
	}
	if o.Direct != direct {
		return nil, fmt.Errorf("a restore has all but ended in %s; finish it with --direct=%v, or use a new folder", dir, o.Direct)
	}
	if asked, _, err = b.shape(asked); err != nil {
		return nil, err
	}
	layout, err := cluster.NewLayout(asked.Nodes, asked.Shards, asked.Replicas, asked.Groups)
	if err != nil {
		return nil, err
	}
	if was := o.Layout; !slices.Equal(layout.Nodes, was.Nodes) || layout.Replicas() != was.Replicas() || len(layout.Groups) != len(was.Groups) {
		var nodes []string
		for _, n := range was.Nodes {
			nodes = append(nodes, n.Name+"="+n.HTTP)
		}
		return nil, fmt.Errorf("a restore with --replicas %d, --groups %d and the nodes %s has all but ended in %s; finish it with the same options, or use a new folder",
			was.Replicas(), len(was.Groups), strings.Join(nodes, ", "), dir)
	}
	return o, nil
}

func hasStore(dir string, n cluster.Node) (bool, error) {
	_, err := os.Stat(node.StoreDir(filepath.Join(dir, n.Name)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// moveIntoPlace gives each node its store, and then shows the nodes' folders and the files beside them.
func (o *outcome) moveIntoPlace(dir string) error {
	finished, prepared := filepath.Join(dir, finishedDir), filepath.Join(dir, PreparedDir)
	for _, n := range o.Layout.Nodes {
		if err := giveStore(n, prepared, finished); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(finished)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() == outcomeFile {
			continue
		}
		if err := rename(filepath.Join(finished, entry.Name()), filepath.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(prepared); err != nil {
		return err
	}
	return os.RemoveAll(finished)
}

// giveStore moves a node's store into its folder, unless that has been done.
func giveStore(n cluster.Node, prepared, finished string) error {
	if _, err := os.Stat(filepath.Join(finished, n.Name)); errors.Is(err, fs.ErrNotExist) {
		return nil // the folder is in place, and none goes there before all have their stores
	}
	if given, err := hasStore(finished, n); given || err != nil {
		return err
	}
	if waiting, err := hasStore(prepared, n); err != nil {
		return err
	} else if !waiting {
		return fmt.Errorf("%s lacks the history of node %s; delete it and %s to start afresh", prepared, n.Name, finished)
	}
	return moveStore(n, prepared, finished)
}
