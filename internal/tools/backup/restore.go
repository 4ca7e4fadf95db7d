package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// CheckpointFile is the backup's signed checkpoint, beside a restored cluster's nodes.
	CheckpointFile = "checkpoint.json"
	// stagingDir holds the nodes' folders until they are whole, and keeps a second restore out.
	stagingDir = ".restoring"
)

// Restore is node.Init for a cluster that starts with everything in the backup. It has the backup's
// shards, on any nodes, and new keys. It has the backup's groups too, unless o asks for more.
//
// It goes on from the history that Prepare, or a Restore that failed, has loaded in the same folder from
// this backup or an earlier one. It shows no node's folder until all are whole.
func (b *Backup) Restore(ctx context.Context, o node.InitOptions, progress *Progress) (_ *cluster.Layout, token string, err error) {
	var made *outcome
	err = exclusively(o.Dir, func() (err error) {
		if made, err = b.finishedIn(o, false); err == nil && made == nil {
			made, err = b.restore(ctx, o, progress, true)
		}
		if err != nil {
			return err
		}
		return made.moveIntoPlace(o.Dir)
	})
	if err != nil {
		return nil, "", err
	}
	return made.Layout, made.Token, nil
}

// Prepare is the long part of Restore: it loads the history into PreparedDir.
func (b *Backup) Prepare(ctx context.Context, o node.InitOptions, progress *Progress) error {
	return exclusively(o.Dir, func() error {
		if _, err := os.Stat(filepath.Join(o.Dir, finishedDir)); err == nil {
			return fmt.Errorf("a restore has all but ended in %s; finish it without --prepare, or use a new folder", o.Dir)
		}
		_, err := b.restore(ctx, o, progress, false)
		return err
	})
}

// exclusively runs work while dir has an empty staging folder, which it holds locked against any other restore.
func exclusively(dir string, work func() error) error {
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	staging := filepath.Join(dir, stagingDir)
	leftOver := os.Mkdir(staging, 0o700)
	held, err := os.Open(staging)
	if err != nil {
		return cmp.Or(leftOver, err)
	}
	defer held.Close()
	// Where there are no locks, only the one that made the folder may use it.
	if err := tryLock(held); errors.Is(err, syscall.EWOULDBLOCK) || !isAt(held, staging) {
		return fmt.Errorf("another restore is running in %s", dir)
	} else if err != nil && leftOver != nil {
		return fmt.Errorf("%w; if no other restore is running, delete it", leftOver)
	}
	for _, draft := range []string{finishedDir, PreparedDir} {
		if err := os.RemoveAll(filepath.Join(staging, draft)); err != nil {
			return err
		}
	}
	return errors.Join(work(), os.RemoveAll(staging))
}

func isAt(file *os.File, path string) bool {
	opened, err := file.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(opened, named)
}

// shape fills in what a new cluster takes from the backup, and returns what each of the backup's groups becomes there.
func (b *Backup) shape(o node.InitOptions) (_ node.InitOptions, heirs [][]cluster.GroupID, err error) {
	o.Shards, o.Groups, o.Cut = int(b.Checkpoint.Shards), cmp.Or(o.Groups, len(b.Groups)), b.Cut().Time()
	o.Gaps, o.LogEnds, o.Partitions = evidence.GapsOf(b.Checkpoint.Gaps), evidence.GapsOf(b.Checkpoint.LogEnds), b.Checkpoint.Partitions
	o.Origin = &node.Origin{Backup: b.Cut().String(), Cluster: b.Checkpoint.Cluster, Final: b.Final() && !b.MayBeBehind, Key: b.Key()}
	if o.Ranges, heirs, err = b.heirsIn(o.Groups); err != nil {
		return o, nil, err
	}
	if had := b.Replicas(); o.Replicas == 0 && had > cluster.DefaultReplicas {
		if o.Replicas = had; len(o.Nodes) < had {
			return o, nil, recantpb.Invalidf("the backup's cluster kept %d replicas of each shard; give at least so many nodes, or say --replicas to keep fewer", had)
		}
	}
	return o, heirs, nil
}

// epochs returns the highest number that a recovery has taken. A backup from before format 5 does not say, so its history is searched.
func (b *Backup) epochs(ctx context.Context) (uint64, error) {
	if b.Format.Has(format.BackupEpochs) {
		return b.Checkpoint.Epochs, nil
	}
	highest := make([]uint64, len(b.Groups))
	err := eachGroup(ctx, b.Groups, func(ctx context.Context, g int) error {
		return b.readHistory(ctx, g, 0, new(Progress), func(changes []*store.Packed, _ hlc.Timestamp) error {
			for _, c := range changes {
				if text, ok := strings.CutPrefix(c.Key(), store.RecoveryPrefix); ok {
					epoch, _ := strconv.ParseUint(text, 10, 64) // any other record there counts as none
					highest[g] = max(highest[g], epoch)
				}
			}
			return nil
		})
	})
	return slices.Max(highest), err
}

// restore loads the history and, to finish, the rows.
func (b *Backup) restore(ctx context.Context, o node.InitOptions, progress *Progress, finish bool) (_ *outcome, err error) {
	l, dir := &loader{Backup: b, planned: !finish, finishing: finish}, o.Dir
	draft, prepared := filepath.Join(dir, stagingDir, finishedDir), filepath.Join(dir, PreparedDir)
	if o, l.heirs, err = b.shape(o); err != nil {
		return nil, err
	}
	if finish {
		if o.Epochs, err = b.epochs(ctx); err != nil {
			return nil, err
		}
	}
	o.Dir = draft
	made, err := b.initialize(o, dir)
	if err != nil {
		return nil, err
	}
	l.layout = made.Layout
	err = l.load(ctx, prepared, draft, progress, finish)
	if err = errors.Join(err, l.close()); errors.Is(err, errAltered) {
		err = errors.Join(err, os.RemoveAll(prepared))
	}
	if err != nil || !finish {
		return nil, err
	}
	return made, made.commit(draft, dir)
}

func (l *loader) load(ctx context.Context, prepared, draft string, progress *Progress, finish bool) error {
	err := l.openPrepared(ctx, prepared, draft, finish)
	if err == nil {
		err = l.loadHistory(ctx, progress)
	}
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("the restore was interrupted (%w); run it again to go on from %s", cmp.Or(err, ctx.Err()), prepared)
	case err != nil || !finish:
		return err
	}
	return l.loadRows(ctx)
}

// Replicas returns how many replicas of each shard the cluster kept, or 0 if the backup does not say.
func (b *Backup) Replicas() int {
	if b.Checkpoint.Backup == nil {
		return 0
	}
	return b.Checkpoint.Backup.Replicas
}

// heirsIn returns the ranges of a cluster with so many groups, and what each of the backup's groups becomes there.
func (b *Backup) heirsIn(groups int) (cluster.Ranges, [][]cluster.GroupID, error) {
	var ranges cluster.Ranges
	switch shards := b.Checkpoint.Shards; {
	case b.Checkpoint.Ranges != nil && groups != len(b.Groups):
		return nil, nil, recantpb.Invalidf("the backup's %d groups come of splits, and are restored as they are; they split again as the cluster grows", len(b.Groups))
	case b.Checkpoint.Ranges != nil:
		for g, r := range b.Checkpoint.Ranges {
			r.Group, r.Epoch = cluster.GroupID(g), 1
			ranges = append(ranges, r)
		}
	case groups > 0 && groups <= int(shards):
		ranges = cluster.EvenRanges(shards, groups)
	}
	if heirs, ok := ranges.Heirs(b.Checkpoint.GroupRanges()); ok {
		return ranges, heirs, nil
	}
	return nil, nil, recantpb.Invalidf("the backup's groups can be divided but not joined, so there cannot be %d; choose a multiple of its %d up to %d, or %[3]d, which is one for each shard",
		groups, len(b.Groups), b.Checkpoint.Shards)
}

// initialize makes an empty cluster, and checks that it can be moved to dir.
func (b *Backup) initialize(o node.InitOptions, dir string) (_ *outcome, err error) {
	made := &outcome{Backup: b.Checkpoint.Cut}
	if made.Layout, made.Token, err = node.Init(vfs.Default, o); err != nil {
		return nil, err
	}
	for name, text := range map[string]string{CheckpointFile: string(b.Signed), node.AdminTokenFile: made.Token} {
		if err := durable.ReplacePrivate(filepath.Join(o.Dir, name), []byte(text+"\n")); err != nil {
			return nil, err
		}
	}
	entries, err := os.ReadDir(o.Dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is in the way; a restored cluster needs a new folder", path)
		}
	}
	return made, err
}
