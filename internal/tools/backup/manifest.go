// Package backup copies a running cluster, as it was at one cut, to a shelf, and builds a new cluster
// from the copy. It runs in the caller's process; package source is the nodes' side.
//
// A backup is a manifest that lists pieces. A piece never changes and is named by its hash, so later
// backups share it. The manifest is written last, and only if the history leads to the hash chains that
// the cluster signed. docs/backup.md has the format.
package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/zstd"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	manifestSection = "backups"
	manifestSuffix  = ".json"
	// maxManifestBytes is ten times what 512 groups' runs can take.
	maxManifestBytes = 1 << 30
	// parallelGroups is how many groups are copied at once, each with a piece in memory.
	parallelGroups = 4
)

// Backup is one backup's manifest.
type Backup struct {
	Format cluster.Format `json:"format"`
	// Signed is the cluster's checkpoint at the cut.
	Signed jsontext.Value `json:"checkpoint"`
	// Series is the ID of the backup that began this one's series. Release 0.1.0 wrote neither it nor Checksum.
	Series evidence.Stamp `json:"series,omitzero"`
	Groups []group        `json:"groups"`
	// Checksum covers all the rest, against damage. Only what the cluster signed stands against a forger.
	Checksum evidence.Hash `json:"checksum,omitzero"`

	// Checkpoint is what Signed states.
	Checkpoint *evidence.Checkpoint `json:"-"`
	// MayBeBehind is for a restore's caller to set, unless it knows that the cluster has taken nothing since. It may have been reopened.
	MayBeBehind bool `json:"-"`
	shelf       shelf.Shelf
	decoder     *zstd.Decoder
	// lostLists has, for each group, the list that could not be read, if it was opened as a base.
	lostLists []piece
	// lostImages says that Take has left out some image, as the place had lost a part of it.
	lostImages bool
}

type group struct {
	// Older has lists of the runs before History. It is empty but in the stored form.
	Older   []piece `json:"older,omitempty"`
	History []run   `json:"history"`
	Rows    []piece `json:"rows"`
	// SignedRows is the cluster's hash of Rows.
	SignedRows jsontext.Value `json:"signed_rows,omitzero"`
	Image      *image         `json:"image,omitzero"`
}

// run is a piece with the changes above the run before, up to UpTo, and the hash chain after them. The heirs of
// a split have the same first runs. Over all groups, Changes counts each change once.
type run struct {
	Piece   piece          `json:",embed"`
	Changes uint64         `json:"changes"`
	UpTo    evidence.Stamp `json:"up_to"`
	Chain   evidence.Hash  `json:"chain"`
}

// end returns where the group's last run ends.
func (g *group) end() store.Place {
	if len(g.History) == 0 {
		return store.Place{}
	}
	return g.History[len(g.History)-1].end()
}

func (r run) end() store.Place {
	return store.Place{Stamp: hlc.Timestamp(r.UpTo), Chain: store.Hash(r.Chain)}
}

// Cut returns the moment of the backup. As text, it is the backup's ID.
func (b *Backup) Cut() hlc.Timestamp { return hlc.Timestamp(b.Checkpoint.Cut) }

// Key returns the key that signed the backup's checkpoint.
func (b *Backup) Key() string { return evidence.SignerOf(b.Signed) }

// Size returns how many changes the backup holds, and the stored bytes of all its pieces.
func (b *Backup) Size() (changes uint64, bytes int64) {
	pieces := map[piece]bool{}
	for _, g := range b.Groups {
		for _, r := range g.History {
			changes, pieces[r.Piece] = changes+r.Changes, true
		}
		for _, p := range g.Rows {
			pieces[p] = true
		}
	}
	for p := range pieces {
		bytes += p.Bytes
	}
	return changes, bytes
}

// adoptFormat gives a new backup its cluster's format, so that only the builds that could run the cluster restore it.
func (b *Backup) adoptFormat() error {
	if b.Format = format.Framing; b.Checkpoint.Backup != nil {
		b.Format = max(b.Format, b.Checkpoint.Backup.Format)
	}
	return cluster.CheckReadable("the cluster", b.Format)
}

func manifestName(id hlc.Timestamp) string {
	return manifestSection + "/" + id.String() + manifestSuffix
}

// List returns the IDs of the backups on a shelf, oldest first.
func List(ctx context.Context, s shelf.Shelf) (ids []hlc.Timestamp, err error) {
	objects, err := s.List(ctx, manifestSection)
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		text := strings.TrimSuffix(strings.TrimPrefix(name, manifestSection+"/"), manifestSuffix)
		if id, err := hlc.Parse(text); err == nil && name == manifestName(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Open reads a backup's manifest. A zero ID means the newest, unless another supersedes that. Unless key is "", it must have signed it.
func Open(ctx context.Context, s shelf.Shelf, id hlc.Timestamp, key string) (*Backup, error) {
	if id != 0 {
		return open(ctx, s, id, key, false)
	}
	ids, err := List(ctx, s)
	if err != nil {
		return nil, err
	} else if len(ids) == 0 {
		return nil, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no backup in that place")
	}
	b, err := open(ctx, s, ids[len(ids)-1], key, false)
	if err != nil {
		return nil, err
	}
	other, err := findSuperseding(ctx, s, b.Checkpoint, key)
	if other != nil {
		err = recantpb.Invalidf("the newest backup, %s, is of nodes that a takeover or a recovery had left behind, and lacks the writes since; "+
			"backup %s is of those that went through it, so choose one with --backup", b.Cut(), other.Cut())
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// open is Open with an ID. For a backup that is only to be built on, a group's history ends where a list of its runs is lost.
func open(ctx context.Context, s shelf.Shelf, id hlc.Timestamp, key string, asBase bool) (*Backup, error) {
	text, err := s.Get(ctx, manifestName(id), maxManifestBytes)
	if err != nil {
		return nil, err
	}
	b := &Backup{shelf: s, decoder: newDecoder()}
	if err = b.decode(text, id, key); err == nil {
		err = b.readLists(ctx, asBase)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be used: %s", manifestName(id), recantpb.AsError(err, recantpb.Code_CODE_INVALID).Message)
	}
	return b, nil
}

func (b *Backup) decode(text []byte, id hlc.Timestamp, key string) (err error) {
	if err := json.Unmarshal(text, b, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if err := cluster.CheckReadable("it", b.Format); err != nil {
		return err
	}
	if key == "" {
		key = b.Key()
	}
	if b.Checkpoint, err = evidence.OpenCheckpoint(b.Signed, key); err != nil {
		return err
	}
	if b.Cut() != id || len(b.Groups) != len(b.Checkpoint.Groups) {
		return fmt.Errorf("its checkpoint is of %d groups at %s", len(b.Checkpoint.Groups), b.Cut())
	}
	if b.Checkpoint.Backup == nil {
		return nil
	}
	if sum, err := b.sum(); err != nil || sum != b.Checksum {
		return errors.New("it does not match its checksum")
	}
	return b.checkRows()
}

func (b Backup) sum() (evidence.Hash, error) {
	b.Checksum = evidence.Hash{}
	text, err := json.Marshal(b)
	if err == nil {
		err = (*jsontext.Value)(&text).Canonicalize()
	}
	return sha256.Sum256(text), err
}

// checkRows holds each group's list of rows against what the cluster signed as it handed them out.
func (b *Backup) checkRows() error {
	for i, g := range b.Groups {
		listed := evidence.Rows{Cut: b.Checkpoint.Cut, Group: i}
		for _, p := range g.Rows {
			listed.Add(p.SHA256)
		}
		signed, err := evidence.OpenRows(g.SignedRows, b.Key())
		if err != nil || len(signed.Next) > 0 || signed.Cut != listed.Cut || signed.Group != i || signed.Hash != listed.Hash {
			return fmt.Errorf("the rows of group %d are not those that the cluster signed; %w", i, errAltered)
		}
	}
	return nil
}

// save stores the manifest with the groups in their stored form.
func (b Backup) save(ctx context.Context, groups []group) (err error) {
	b.Groups = groups
	if b.Checksum, err = b.sum(); err != nil {
		return err
	}
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	if len(text) >= maxManifestBytes {
		return fmt.Errorf("the manifest would have %d bytes, and none over %d can be read", len(text), maxManifestBytes)
	}
	return b.shelf.Put(ctx, manifestName(b.Cut()), append(text, '\n'))
}
