package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// cutAttempts is how often a backup begins again because a node that held rows for it was lost.
const cutAttempts = 3

// Progress counts what has been done so far. It may be read at any time.
type Progress struct {
	// Changes counts those read from the cluster, or from the shelf. Bytes counts those written to the shelf.
	Changes atomic.Uint64
	Bytes   atomic.Int64
}

// taker is one run of Take.
type taker struct {
	*Backup
	cluster  recantpb.BackupsClient
	progress *Progress
	encoder  *zstd.Encoder
	// shelved has the sizes of the pieces that need not be written again.
	shelved map[string]int64
}

// Take adds a backup to a shelf. It reads only the history that is newer than the shelf's last backup,
// and writes only the pieces that the shelf lacks. With full, it trusts nothing that is there.
func Take(ctx context.Context, cluster recantpb.BackupsClient, s shelf.Shelf, full bool, progress *Progress) (*Backup, error) {
	t := &taker{Backup: &Backup{Format: formatVersion, shelf: s, decoder: newDecoder()}, cluster: cluster, progress: progress, encoder: newEncoder()}
	base, err := t.survey(ctx, full)
	if err != nil {
		return nil, err
	}
	// The rows go first, because nodes hold them only for a while. History can be read at any time.
	for attempt := 1; ; attempt++ {
		cursors, err := t.begin(ctx, base)
		if err != nil {
			return nil, err
		}
		err = eachGroup(ctx, t.Groups, func(ctx context.Context, g int) error { return t.copyRows(ctx, g, cursors[g]) })
		if err == nil {
			break
		}
		if code := recantpb.CodeOf(err); attempt == cutAttempts || code != recantpb.Code_CODE_UNAVAILABLE && code != recantpb.Code_CODE_NOT_FOUND {
			return nil, err
		}
	}
	if err := eachGroup(ctx, t.Groups, t.copyHistory); err != nil {
		return nil, err
	}
	return t.Backup, t.save(ctx)
}

func eachGroup(ctx context.Context, groups []group, do func(ctx context.Context, g int) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(parallelGroups)
	for g := range groups {
		work.Go(func() error { return do(ctx, g) })
	}
	return work.Wait()
}

// survey finds what the shelf holds, and returns its newest backup, or nil.
func (t *taker) survey(ctx context.Context, full bool) (*Backup, error) {
	ids, err := List(ctx, t.shelf)
	if err == nil && !full {
		t.shelved, err = t.shelf.List(ctx, pieceSection)
	}
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	base, err := Open(ctx, t.shelf, ids[len(ids)-1], "")
	if err != nil && !full {
		return nil, fmt.Errorf("%w; a backup with --full does not need it", err)
	}
	return base, nil
}

// begin fixes the cut, and starts each group from as much of base's history as is still on the shelf.
func (t *taker) begin(ctx context.Context, base *Backup) (rowCursors []string, err error) {
	cut, err := t.cluster.BeginBackup(ctx, &recantpb.BeginBackupRequest{})
	if err != nil {
		return nil, err
	}
	t.Signed = cut.Checkpoint
	if t.Checkpoint, err = evidence.OpenCheckpoint(t.Signed, t.Key()); err != nil {
		return nil, err
	}
	if t.Groups = make([]group, len(t.Checkpoint.Groups)); len(cut.RowCursors) != len(t.Groups) {
		return nil, fmt.Errorf("the cluster offers the rows of %d groups, and has %d", len(cut.RowCursors), len(t.Groups))
	}
	if base == nil {
		return cut.RowCursors, nil
	}
	if base.Checkpoint.Cluster != t.Checkpoint.Cluster {
		return nil, recantpb.Invalidf("that place holds the backups of cluster %s, and this is cluster %s; give each cluster its own folder or prefix",
			base.Checkpoint.Cluster, t.Checkpoint.Cluster)
	}
	ancestors, ok := base.Checkpoint.Ancestors(t.Checkpoint.GroupRanges())
	if !ok {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node has yet to hear of a split that the last backup knows")
	}
	for g, ancestor := range ancestors {
		runs := slices.Clone(base.Groups[ancestor].History)
		for i := range runs {
			if g > 0 && ancestors[g-1] == ancestor { // the first heir counts them
				runs[i].Changes = 0
			}
		}
		if lost := slices.IndexFunc(runs, func(r run) bool { return t.shelved[r.Piece.name()] != r.Piece.Bytes }); lost >= 0 {
			runs = runs[:lost]
		}
		t.Groups[g].History = runs
	}
	return cut.RowCursors, nil
}

func (t *taker) copyRows(ctx context.Context, g int, cursor string) error {
	for cursor != "" {
		page, err := t.cluster.ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor})
		if err != nil {
			return err
		}
		if cursor = page.Cursor; len(page.Data) > 0 {
			p, err := t.put(ctx, page.Data)
			if err != nil {
				return err
			}
			t.Groups[g].Rows = append(t.Groups[g].Rows, p)
		}
	}
	return nil
}

// copyHistory hashes what it reads, so it need not trust the replicas that it is read from.
func (t *taker) copyHistory(ctx context.Context, g int) error {
	at, held := t.Groups[g].end(), t.Checkpoint.GroupRanges()[g]
	var content []byte
	var changes, own uint64
	for at.Stamp < t.Cut() {
		page, err := t.cluster.ReadBackupHistory(ctx, &recantpb.ReadBackupHistoryRequest{Group: uint32(held.Group), After: uint64(at.Stamp), UpTo: uint64(t.Cut())})
		if err != nil {
			return err
		}
		read, reached, err := store.Unpack(page.Data, at.Stamp)
		if err != nil {
			return err
		}
		within := store.CountWithin(read, held.Span(), t.Checkpoint.Shards)
		at, changes, own = store.Place{Stamp: reached, Chain: at.Chain.Extend(read, nil)}, changes+uint64(len(read)), own+within
		t.progress.Changes.Add(within)
		content = append(content, page.Data...)
		if changes > 0 && (len(content) >= pieceBytes || at.Stamp == t.Cut()) {
			p, err := t.put(ctx, content)
			if err != nil {
				return err
			}
			t.Groups[g].History = append(t.Groups[g].History, run{p, own, evidence.Stamp(at.Stamp), evidence.Hash(at.Chain)})
			content, changes, own = content[:0], 0, 0
		}
	}
	if at != t.Checkpoint.Groups[g].End() {
		return fmt.Errorf("the history of group %d, with the earlier backups, does not lead to the hash chain that the cluster signed; "+
			"one of them has been altered, so keep both and run recant verify", g)
	}
	return nil
}

func (t *taker) put(ctx context.Context, content []byte) (piece, error) {
	stored := t.encoder.EncodeAll(content, nil)
	p := piece{sha256.Sum256(content), int64(len(stored))}
	if t.shelved[p.name()] == p.Bytes {
		return p, nil
	}
	t.progress.Bytes.Add(p.Bytes)
	return p, t.shelf.Put(ctx, p.name(), stored)
}
