package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// TakeFinal makes the cluster read-only and adds a backup of it, which so lacks nothing that the cluster has acknowledged.
// An ordinary backup goes first. That keeps the stop short, and finds a bad place or token while writes still go on.
func TakeFinal(ctx context.Context, cluster recantpb.BackupsClient, s shelf.Shelf, full bool, progress *Progress) (*Backup, error) {
	first, err := Take(ctx, cluster, s, full, progress)
	if err != nil {
		return nil, err
	}
	if first.lostImages { // without them the move would be slow, and would still lose nothing
		_, _ = TakeImages(ctx, cluster, first, false, progress)
	}
	_, err = cluster.SetReadOnly(ctx, &recantpb.SetReadOnlyRequest{ReadOnly: true, Reason: "a final backup"})
	if recantpb.CodeOf(err) == recantpb.Code_CODE_FORBIDDEN {
		return nil, err
	}
	var b *Backup
	if err == nil {
		b, err = Take(ctx, cluster, s, false, progress)
	}
	if err != nil { // its own code would say that nothing has changed
		return nil, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the cluster may be read-only now, so repeat the backup or run `recant backup reopen`: %v", err)
	}
	if !b.Final() {
		return nil, fmt.Errorf("backup %s is not final, as the cluster was reopened before its cut", b.Cut())
	}
	return b, nil
}

// Final reports whether the cluster was read-only at the backup's cut.
func (b *Backup) Final() bool { return b.Checkpoint.Backup != nil && b.Checkpoint.Backup.Final }

// Planned reports whether Prepare has run in a folder, so that a restore there ends a planned move.
func Planned(dir string) (bool, error) {
	p, err := readPreparation(filepath.Join(dir, PreparedDir))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && p.Planned, err
}

// Lack is what a cluster has that its backup does not.
type Lack struct {
	// Changes counts those to callers' records, and SystemChanges the rest.
	Changes, SystemChanges uint64
	// SystemKeys has the first few keys of the latter, such as suspensions and the sign-in record.
	SystemKeys []string
}

const namedSystemKeys = 20

// ErrOtherCluster says that a backup is not of the cluster that was asked.
var ErrOtherCluster = errors.New("the backup is of another cluster")

// Lacks asks the backup's cluster what it has taken since the cut. The records that it keeps of its own nodes do not count.
// It calls answered before the long part. With an error, it returns what it has counted so far.
func (b *Backup) Lacks(ctx context.Context, c *client.Client, answered func()) (Lack, error) {
	var lack Lack
	if key, err := c.Evidence().GetSigningKey(ctx, &recantpb.GetSigningKeyRequest{}); err != nil {
		return lack, err
	} else if key.Cluster != b.Checkpoint.Cluster {
		return lack, ErrOtherCluster
	}
	answered()
	since := uint64(b.Cut()) + 1
	summary, err := c.Summarize(ctx, &recantpb.SummarizeRequest{Audit: &recantpb.AuditRequest{From: since}, By: []string{"hour"}})
	if err != nil {
		return lack, err
	}
	lack.Changes = summary.Total
	for change, err := range c.Audit(ctx, &recantpb.AuditRequest{Prefix: recantpb.SystemPrefix, From: since}) {
		if err != nil {
			return lack, err
		}
		if store.IsAboutNodes(change.Key, change.Actor, change.Via) {
			continue
		}
		if lack.SystemChanges++; len(lack.SystemKeys) < namedSystemKeys && !slices.Contains(lack.SystemKeys, change.Key) {
			lack.SystemKeys = append(lack.SystemKeys, change.Key)
		}
	}
	return lack, nil
}
