package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// cutAttempts is how often a backup begins again because a node that held rows for it was lost.
const cutAttempts = 3

// renewEvery is a tenth of the time for which a node holds rows that nobody asks for.
var renewEvery = time.Minute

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
	// shelved has the sizes of the pieces that need not be written again, and sent those that this run wrote.
	shelved map[string]int64
	sent    sync.Map
}

// Take adds a backup to a shelf. It reads only the history that is newer than the shelf's last backup,
// and writes only the pieces that the shelf lacks. With full, or if a gap is newer than that backup, it trusts nothing that is there.
func Take(ctx context.Context, cluster recantpb.BackupsClient, s shelf.Shelf, full bool, progress *Progress) (*Backup, error) {
	return take(ctx, cluster, s, full, progress, nil)
}

// take is Take, with any images in place of the last backup's.
func take(ctx context.Context, cluster recantpb.BackupsClient, s shelf.Shelf, full bool, progress *Progress, fresh *freshImages) (*Backup, error) {
	t := &taker{Backup: &Backup{shelf: s, decoder: newDecoder()}, cluster: cluster, progress: progress, encoder: newEncoder()}
	found, err := survey(ctx, s, full)
	if err == nil && !full {
		t.shelved, err = s.List(ctx, pieceSection)
	}
	if err != nil {
		return nil, err
	}
	// The rows go first, because nodes hold them only for a while. History can be read at any time.
	for attempt := 1; ; attempt++ {
		groups := len(t.Groups)
		cursors, err := t.begin(ctx, found)
		if errors.Is(err, errNewGap) {
			return take(ctx, cluster, s, true, progress, fresh)
		} else if err != nil {
			return nil, err
		}
		// A full backup that ends after this cut adds one with a later cut. One that has ended before it must be built on.
		if labels, err := readLabels(ctx, s); err != nil {
			return nil, err
		} else if labels.series > found.series && !full {
			return take(ctx, cluster, s, false, progress, fresh)
		}
		if len(t.Groups) > groups { // a split ends its parent's hold on rows too, and splits come to an end
			attempt = 1
		}
		if err = t.copyAllRows(ctx, cursors); err == nil {
			break
		}
		if code := recantpb.CodeOf(err); attempt == cutAttempts || code != recantpb.Code_CODE_UNAVAILABLE && code != recantpb.Code_CODE_NOT_FOUND {
			return nil, err
		}
	}
	if err := eachGroup(ctx, t.Groups, t.copyHistory); err != nil {
		return nil, err
	}
	if fresh != nil {
		err = fresh.adopt(ctx, t)
	} else {
		err = t.dropLostImages(ctx)
	}
	if err != nil {
		return nil, err
	}
	if len(found.clusters) == 0 {
		if err := t.claim(ctx); err != nil {
			return nil, err
		}
	}
	ids, err := t.finish(ctx)
	if err != nil {
		return nil, err
	}
	// A backup of the old series may have begun meanwhile, and need not have ended. A restore must not pick that one.
	if full && len(ids) > 1 {
		return Take(ctx, cluster, s, false, progress)
	}
	return t.Backup, nil
}

// finish stores the manifest, and returns the shelf's backups. It believes the shelf's listing,
// which is how a restore finds things, and not its word that something was stored.
func (t *taker) finish(ctx context.Context) ([]hlc.Timestamp, error) {
	if err := t.checkRows(); err != nil {
		return nil, err
	}
	groups, err := t.withLists(ctx)
	if err != nil {
		return nil, err
	}
	pieces := t.pieceNames(groups)
	if err := t.checkListed(ctx, pieceSection, pieces, ""); err != nil {
		return nil, err
	}
	if err := t.save(ctx, groups); err != nil {
		return nil, err
	}
	ids, err := List(ctx, t.shelf)
	if err != nil {
		return nil, err
	} else if !slices.Contains(ids, t.Cut()) {
		return nil, fmt.Errorf("the place took %s, and does not list it", manifestName(t.Cut()))
	}
	if t.Series == t.Checkpoint.Cut {
		if err := t.labelSeries(ctx); err != nil {
			return nil, err
		}
		if err := t.checkListed(ctx, seriesSection, []string{t.seriesLabel()}, manifestName(t.Cut())); err != nil {
			return nil, err
		}
	}
	// A folder may have been unmounted meanwhile, and the manifest then lies where its pieces do not.
	return ids, t.checkListed(ctx, pieceSection, pieces, manifestName(t.Cut()))
}

// pieceNames returns those of every piece that the backup rests on, whichever run wrote it. stored is withLists' result.
func (t *taker) pieceNames(stored []group) (names []string) {
	for i, g := range t.Groups {
		for _, p := range slices.Concat(g.Rows, stored[i].Older) {
			names = append(names, p.name())
		}
		for _, r := range g.History {
			names = append(names, r.Piece.name())
		}
	}
	return names
}

// checkListed requires a section to have some objects. Given a witness, a folder must have them in the very place that has that.
func (t *taker) checkListed(ctx context.Context, section string, names []string, witness string) (err error) {
	listed := map[string]int64{}
	if folder, ok := t.shelf.(shelf.Mounted); ok && witness != "" {
		var beside []string
		if beside, err = folder.ListBeside(witness, section); errors.Is(err, shelf.ErrElsewhere) {
			names, err = []string{witness}, nil
		}
		for _, name := range beside {
			listed[name] = 1
		}
	} else {
		listed, err = t.shelf.List(ctx, section)
	}
	if i := slices.IndexFunc(names, func(name string) bool { return listed[name] == 0 }); i >= 0 && err == nil {
		return fmt.Errorf("the place took %s, and does not list it; see that it is mounted, and back up again", names[i])
	}
	return err
}

func eachGroup(ctx context.Context, groups []group, do func(ctx context.Context, g int) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(parallelGroups)
	for g := range groups {
		work.Go(func() error { return do(ctx, g) })
	}
	return work.Wait()
}

var errNewGap = errors.New("a recovery may have lost history that the last backup has")

// begin fixes the cut, and starts each group from as much of the base's history as is still on the shelf.
func (t *taker) begin(ctx context.Context, found contents) (rowCursors []string, err error) {
	cut, err := t.cluster.BeginBackup(ctx, &recantpb.BeginBackupRequest{SignRows: true})
	if recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID { // that release could not restore what this one writes
		return nil, fmt.Errorf("%w; while the nodes run release 0.1.0, back them up with that release's program", err)
	} else if err != nil {
		return nil, err
	}
	t.Signed = cut.Checkpoint
	if t.Checkpoint, err = evidence.OpenCheckpoint(t.Signed, t.Key()); err != nil {
		return nil, err
	}
	if err := t.adoptFormat(); err != nil {
		return nil, err
	}
	if t.Groups = make([]group, len(t.Checkpoint.Groups)); len(cut.RowCursors) != len(t.Groups) {
		return nil, fmt.Errorf("the cluster offers the rows of %d groups, and has %d", len(cut.RowCursors), len(t.Groups))
	}
	if err := found.checkOwner(t.Checkpoint.Cluster); err != nil {
		return nil, err
	}
	base := found.base
	if t.Series = t.Checkpoint.Cut; base == nil {
		return cut.RowCursors, t.checkNotSuperseded(ctx)
	}
	if !slices.Equal(base.Checkpoint.Gaps, t.Checkpoint.Gaps) {
		return nil, errNewGap
	}
	t.Series = base.Series
	for _, list := range base.lostLists {
		delete(t.shelved, list.name())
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
		if base.Key() == t.Key() { // a former key's word is not passed on
			t.Groups[g].Image = base.Groups[ancestor].Image
		}
	}
	return cut.RowCursors, nil
}

// checkNotSuperseded is for the start of a series. A backup that goes on with one has the gaps of its base.
func (t *taker) checkNotSuperseded(ctx context.Context) error {
	other, err := findSuperseding(ctx, t.shelf, t.Checkpoint, "")
	if other == nil {
		return err
	}
	return recantpb.Invalidf("backup %s in that place knows of a takeover or a recovery that these nodes have not been through, so they have been left behind; "+
		"back up the nodes that went through it, or if those have been given up, use a new place", other.Cut())
}

// copyAllRows has the nodes go on holding the rows of the groups that wait their turn.
func (t *taker) copyAllRows(ctx context.Context, cursors []string) error {
	copied := make([]atomic.Bool, len(cursors))
	var renewing sync.WaitGroup
	defer renewing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	renewing.Go(func() {
		for wait.Sleep(ctx, renewEvery) {
			for g, cursor := range cursors {
				if !copied[g].Load() { // if they are lost, reading them says so
					_, _ = t.cluster.ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor, Renew: true})
				}
			}
		}
	})
	return eachGroup(ctx, t.Groups, func(ctx context.Context, g int) error {
		defer copied[g].Store(true)
		return t.copyRows(ctx, g, cursors[g])
	})
}

func (t *taker) copyRows(ctx context.Context, g int, cursor string) error {
	for cursor != "" {
		page, err := t.cluster.ReadBackupRows(ctx, &recantpb.ReadBackupRowsRequest{Cursor: cursor})
		if err != nil {
			return err
		}
		if cursor, t.Groups[g].SignedRows = page.Cursor, page.Signed; len(page.Data) > 0 {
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
		within := store.CountWithin(read, held.Span(), t.Checkpoint.Shards, t.Checkpoint.Partitions)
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
			"one of them has been altered, so keep both and run recant verify; "+
			"if old disks have since been vouched for, back up with --full, or to a new place", g)
	}
	return nil
}

func (t *taker) put(ctx context.Context, content []byte) (piece, error) {
	return t.putIn(ctx, 0, content)
}

// putIn stores a piece in the folder of some images or, with zero, among the other pieces.
func (t *taker) putIn(ctx context.Context, image evidence.Stamp, content []byte) (piece, error) {
	if len(content) > maxPieceBytes {
		return piece{}, fmt.Errorf("the cluster has sent an object of %d bytes, and none over %d is stored", len(content), maxPieceBytes)
	}
	stored := t.encoder.EncodeAll(content, nil)
	p := piece{sha256.Sum256(content), int64(len(stored)), image}
	return p, t.putOnce(ctx, p.name(), stored)
}

func (t *taker) putOnce(ctx context.Context, name string, stored []byte) error {
	if _, sent := t.sent.Load(name); sent || t.shelved[name] == int64(len(stored)) {
		return nil
	}
	if err := t.shelf.Put(ctx, name, stored); err != nil {
		return err
	}
	t.progress.Bytes.Add(int64(len(stored)))
	t.sent.Store(name, true)
	return nil
}
