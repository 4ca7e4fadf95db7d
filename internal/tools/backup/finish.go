package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
}

// commit makes draft the finished cluster of dir.
func (o *outcome) commit(draft, dir string) error {
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	if err := durable.ReplacePrivate(filepath.Join(draft, outcomeFile), text); err != nil {
		return err
	}
	return rename(draft, filepath.Join(dir, finishedDir))
}

// finishedIn returns the cluster that waits in dir to be moved into place, or nil.
func (b *Backup) finishedIn(dir string) (*outcome, error) {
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
	return o, nil
}

// moveIntoPlace gives each node its store, and then shows the nodes' folders and the files beside them.
func (o *outcome) moveIntoPlace(dir string) error {
	finished, prepared := filepath.Join(dir, finishedDir), filepath.Join(dir, PreparedDir)
	for _, n := range o.Layout.Nodes {
		if _, err := os.Stat(node.StoreDir(filepath.Join(prepared, n.Name))); errors.Is(err, fs.ErrNotExist) {
			continue // it has been moved
		}
		if err := moveStore(n, prepared, finished); err != nil {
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
