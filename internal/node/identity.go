package node

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/strict"
)

// storedIdentity is what identityFile holds.
type storedIdentity struct {
	*cluster.Identity
	// RestoredStore is the fingerprint of the store that a restore made for this node, if one did (restored.go).
	RestoredStore string `json:"restored_store,omitempty"`
	// Fetch is the backup from which the node loads its own store, if it comes of a direct restore (restored.go).
	Fetch *BackupOrder `json:"fetch,omitempty"`
	// Checksum covers the other members. Format 1 had none, and its folders get one when their data is labelled.
	Checksum string `json:"checksum,omitempty"`
}

// sumOf returns the checksum of a JSON object's members, but for the checksum itself. White space does not count.
func sumOf(object []byte) (string, error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(object, &members); err != nil {
		return "", err
	}
	delete(members, "checksum")
	compact, err := json.Marshal(members)
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(compact)), err
}

// ReadIdentity reads the identity in a node's folder.
func ReadIdentity(fs vfs.FS, dir string) (*cluster.Identity, error) {
	stored, err := readStoredIdentity(fs, dir)
	return stored.Identity, err
}

func readStoredIdentity(fs vfs.FS, dir string) (storedIdentity, error) {
	path := fs.PathJoin(dir, identityFile)
	text, err := readFile(fs, path)
	if err != nil {
		return storedIdentity{}, fmt.Errorf("%s is not a node's folder, as `recant init` and `recant node --join` make them: %w", dir, err)
	}
	stored := storedIdentity{Identity: &cluster.Identity{}}
	if err := strict.JSON(text, &stored); err != nil {
		return storedIdentity{}, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Checksum != "" || stored.Format.Has(format.Checksums) {
		if sum, err := sumOf(text); err != nil || sum != stored.Checksum {
			return storedIdentity{}, fmt.Errorf("%s does not match its checksum, so it is damaged or was edited; put back a copy of this node's own", path)
		}
	}
	if stored.Layout == nil || !stored.Layout.HasNode(stored.Self) {
		return storedIdentity{}, fmt.Errorf("%s names no node of its cluster", path)
	}
	return stored, nil
}

// writeIdentity gives the file a checksum, unless it replaces one of format 1 that has none yet.
func writeIdentity(fs vfs.FS, dir string, id *cluster.Identity) error {
	stored, err := readStoredIdentity(fs, dir)
	stored.Identity = id
	if err == nil && stored.Checksum == "" {
		return stored.write(fs, dir)
	}
	return stored.writeSummed(fs, dir)
}

func (s storedIdentity) writeSummed(fs vfs.FS, dir string) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if s.Checksum, err = sumOf(text); err != nil {
		return err
	}
	return s.write(fs, dir)
}

func (s storedIdentity) write(fs vfs.FS, dir string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return durable.ReplaceSecret(fs, fs.PathJoin(dir, identityFile), text)
}

// hideIdentity takes the keys from other users' sight, where a copy or release 0.1.0 has left them.
func hideIdentity(o Options) {
	path := o.FS.PathJoin(o.Dir, identityFile)
	if info, err := o.FS.Stat(path); o.FS == vfs.Default && err == nil && info.Mode()&0o007 != 0 {
		if err := os.Chmod(path, 0o600); err != nil {
			o.Log.Warn("every user may read the cluster's keys", "error", err)
		}
	}
}
