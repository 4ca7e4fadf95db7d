package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
)

// A node's folder holds its identity and its data. The data can be lost; the identity cannot.
const (
	identityFile = "node.json"
	// layoutFile has the newest layout that the node has heard of. It can be lost too.
	layoutFile = "layout"
	// joinKeyFile has a new node's key until it has an identity.
	joinKeyFile = "join.key"
	dataDir     = "data"
	storeDir    = dataDir + "/store"
	logDir      = dataDir + "/log"
	// damagedDir keeps a store with damaged rows until its replacement is whole.
	damagedDir = dataDir + "/store.damaged"
	// divergedDir keeps, until an operator deletes it, each history that differed from the other replicas'.
	divergedDir = dataDir + "/diverged"
	// authorityFile, beside the nodes' folders, is what clients trust.
	authorityFile = "ca.pem"
	// AdminTokenFile, beside it, is where the command line keeps the token that Init returns.
	AdminTokenFile = "admin.token"

	adminTokenLife = 365 * 24 * time.Hour
)

// InitOptions describes a new cluster. Zero shards, replicas or groups means the default.
type InitOptions struct {
	Dir                      string
	Nodes                    []cluster.Node
	Shards, Replicas, Groups int
	// Ranges, if a restore gives them, has one for each group, in the order of their numbers.
	Ranges cluster.Ranges
	// Cut is a restored backup's. The token is dated no earlier, or a revocation in the backup could cover it.
	Cut time.Time
	// Origin is what a restored cluster is to put on record.
	Origin *Origin
	// Fetch has each node load its own groups at its first start, and Archive says where their old history then is.
	Fetch   *BackupOrder
	Archive cluster.Archive
	// Epochs, Gaps, LogEnds and Partitions are those of a restored history.
	Epochs        uint64
	Gaps, LogEnds []cluster.Gap
	Partitions    []string
}

// InitFunc is Init, or something that stands in for it, as a restore does.
type InitFunc func(fs vfs.FS, o InitOptions) (layout *cluster.Layout, token string, err error)

// StoreDir returns where the node in a folder keeps its store.
func StoreDir(dir string) string { return filepath.Join(dir, storeDir) }

// Init creates a cluster: a folder for each node, to be moved to its machine, and a token with every
// role. It is the only thing that creates shards. A node with no data never takes itself for a new one.
func Init(fs vfs.FS, o InitOptions) (layout *cluster.Layout, token string, err error) {
	if layout, err = cluster.NewLayout(o.Nodes, o.Shards, o.Replicas, o.Groups); err != nil {
		return nil, "", err
	}
	layout.Partitions, layout.LogEnds, layout.InheritedEpochs, layout.Archive = o.Partitions, o.LogEnds, o.Epochs, o.Archive
	if layout.Inherit(o.Gaps); o.Ranges != nil {
		layout.Ranges = o.Ranges
	}
	if o.Origin != nil && !o.Origin.Final && layout.Has(format.Seams) {
		layout.OpenSeam(hlc.FromTime(o.Cut))
	}
	identities, err := cluster.NewIdentities(layout)
	if err != nil {
		return nil, "", err
	}
	var names []string
	for _, n := range layout.Nodes {
		names = append(names, n.Name)
	}
	for _, name := range append(names, authorityFile, AdminTokenFile) {
		if _, err := fs.Stat(fs.PathJoin(o.Dir, name)); !errors.Is(err, os.ErrNotExist) {
			return nil, "", fmt.Errorf("%s is in the way; a new cluster needs a new folder", fs.PathJoin(o.Dir, name))
		}
	}
	for _, id := range identities {
		dir := fs.PathJoin(o.Dir, layout.Node(id.Self).Name)
		if err = createFolder(fs, dir, id, o.Fetch); err == nil && o.Origin != nil {
			err = o.Origin.write(fs, dir)
		}
		if err != nil {
			return nil, "", err
		}
	}
	if err := durable.Replace(fs, fs.PathJoin(o.Dir, authorityFile), []byte(identities[0].Authority)); err != nil {
		return nil, "", err
	}
	issued := slices.MaxFunc([]time.Time{time.Now(), o.Cut}, time.Time.Compare)
	token, _, err = auth.NewSigner(identities[0].TokenKey, layout.ID, time.Now).
		Issue(auth.Grant{Subject: "admin", Roles: auth.AllRoles, TTL: adminTokenLife, Issued: issued})
	return layout, token, err
}

func createFolder(fs vfs.FS, dir string, id *cluster.Identity, fetch *BackupOrder) error {
	if err := durable.MakeDir(fs, dir); err != nil { // its mode keeps the keys private
		return err
	}
	// The store is labelled at its first start, as a restore puts another in its place.
	if err := labelOf(id).write(Options{FS: fs, Dir: dir}, dataDir); err != nil {
		return err
	}
	members := func(g cluster.GroupID) []byte { return replica.FirstMembers(id.Layout, g) }
	if err := store.Seed(fs, fs.PathJoin(dir, storeDir), id.Layout.GroupsOn(id.Self), members); err != nil {
		return err
	}
	return storedIdentity{Identity: id, Fetch: fetch}.writeSummed(fs, dir)
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// A small file that steers a node is a checksum and then its content.
const checksumBytes = 4

func withChecksum(content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)), content...)
}

func cutChecksum(data []byte) (content []byte, sound bool) {
	if len(data) <= checksumBytes {
		return nil, false
	}
	return data[checksumBytes:], binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[checksumBytes:])
}

// setAsideStore makes room for a store rebuilt from the other replicas. It deletes nothing that was
// ever whole: until the rebuilding is done, the old history may be the last copy.
func setAsideStore(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(fs.PathJoin(dir, damagedDir)); err == nil {
		return store.Wipe(fs, fs.PathJoin(dir, storeDir))
	}
	if err := moveStoreAside(fs, dir); err != nil {
		return err
	}
	if err := durable.SyncDir(fs, fs.PathJoin(dir, dataDir)); err != nil { // or a power cut could keep only the new, empty store
		return err
	}
	o := Options{FS: fs, Dir: dir}
	own, err := readLabel(o, dataDir)
	if err != nil || own == (label{}) { // data from format 1 may have none yet
		return err
	}
	return own.write(o, storeDir)
}
