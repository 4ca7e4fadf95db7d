package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A restored folder reaches its machine by a copy, often over the store that a prepared restore sent ahead. That store is sound,
// and only lacks the newest history, so nothing in it shows that the copy broke off. Nor would a file that marks the finished
// store, as a copy may bring that first. So the identity, without which nothing starts, has a fingerprint of all the store's files.
//
// The store is compared until it has a label, which it gets before it is first opened, or a stamp.

// fingerprintEndBytes is how much of each end of a file counts, beside its name and size. To read it all would keep writes
// stopped for as long as a restore that was not prepared.
const fingerprintEndBytes = 4 << 10

// ExpectStore has the node in dir start only with a whole copy of the closed store in finished.
func ExpectStore(fs vfs.FS, dir, finished string) error {
	identity, err := readStoredIdentity(fs, dir)
	if err != nil {
		return err
	}
	if identity.RestoredStore, err = fingerprint(fs, finished); err != nil {
		return err
	}
	return identity.writeSummed(fs, dir)
}

// BackupOrder names the backup of a direct restore, and the key that must have signed it. It is part of the identity,
// so no copy of a folder can bring the empty store without it.
type BackupOrder struct {
	Place  string `json:"place"`
	Backup string `json:"backup"`
	Key    string `json:"key"`
}

// FetchFunc loads a node's groups into its closed store, or goes on with that.
type FetchFunc func(ctx context.Context, o Options, id *cluster.Identity, from BackupOrder) error

// fetchRestored returns nil once the store is loaded, if the node comes of a direct restore. A new disk is filled from the other replicas.
func fetchRestored(ctx context.Context, o Options) error {
	identity, err := readStoredIdentity(o.FS, o.Dir)
	if err != nil || !identity.fetches(o) {
		return err
	}
	if o.Fetch == nil {
		return errors.New("the node has yet to load its backup, which `recant node` does")
	}
	err = o.Fetch(ctx, o, identity.Identity, *identity.Fetch)
	if ctx.Err() != nil {
		return errStopped
	} else if err != nil {
		return fmt.Errorf("loading backup %s from %s: %w. Start the node again to go on", identity.Fetch.Backup, identity.Fetch.Place, err)
	}
	return nil
}

func (s storedIdentity) fetches(o Options) bool {
	return s.Fetch != nil && !storeWasOpened(o) && !isEmpty(o, storeDir)
}

// Fetching reports whether the node in a folder has yet to finish loading its backup.
func Fetching(fs vfs.FS, dir string) bool {
	identity, err := readStoredIdentity(fs, dir)
	return err == nil && identity.fetches(Options{FS: fs, Dir: dir})
}

func storeWasOpened(o Options) bool {
	return isLabelled(o, storeDir) || exists(o, o.FS.PathJoin(storeDir, stampFile))
}

// checkRestoredStore refuses a store that is not the one that the node's restore finished, and changes nothing.
func checkRestoredStore(o Options) error {
	identity, err := readStoredIdentity(o.FS, o.Dir)
	if err != nil || identity.RestoredStore == "" || storeWasOpened(o) {
		return err
	}
	dir, fault := o.FS.PathJoin(o.Dir, storeDir), "is empty"
	neverRan := exists(o, originFile) && !isLabelled(o, logDir) // a new disk gets only the identity
	switch {
	case !isEmpty(o, storeDir):
		found, err := fingerprint(o.FS, dir)
		if err != nil || found == identity.RestoredStore {
			return err
		}
		fault = "is not the store that the restore finished"
	case !neverRan || exists(o, acceptFile):
		return nil
	}
	return fmt.Errorf("%s comes from a restore, and %s %s, as when the last copy broke off. Nothing has been changed. Copy this node's folder again, with `rsync -aH --delete`. "+
		"If that is lost for good, and other replicas have theirs, empty the store and create the empty file %s: the node then catches up from them",
		identityFile, dir, fault, o.FS.PathJoin(o.Dir, acceptFile))
}

func fingerprint(fs vfs.FS, dir string) (string, error) {
	sum := sha256.New()
	if err := describeFolder(sum, fs, dir, ""); err != nil {
		return "", fmt.Errorf("reading the restored store: %w", err)
	}
	return hex.EncodeToString(sum.Sum(nil)), nil
}

// describeFolder leaves out hidden files, which file systems and copying tools add, and a store has none of.
func describeFolder(w io.Writer, fs vfs.FS, dir, prefix string) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if !isData(name) || strings.HasPrefix(name, ".") {
			continue
		}
		path := fs.PathJoin(dir, name)
		info, err := fs.Stat(path)
		if err != nil {
			return err
		}
		if info.IsDir() {
			err = describeFolder(w, fs, path, prefix+name+"/")
		} else {
			fmt.Fprintf(w, "%q %d\n", prefix+name, info.Size())
			err = copyEnds(w, fs, path, info.Size())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyEnds(w io.Writer, fs vfs.FS, path string, size int64) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	n := min(size, fingerprintEndBytes)
	_, err = io.Copy(w, io.MultiReader(io.NewSectionReader(file, 0, n), io.NewSectionReader(file, size-n, n)))
	return err
}
