package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// A restore is put on record by the cluster that it made, at its first start, so the record has the agreed time. The clock of the
// machine that restored could be wrong, and would carry every later version with it.
const (
	// originFile is in each folder that a restore has made, until the node has seen the record.
	originFile = "origin"
	// originKeyPrefix begins that record's key.
	originKeyPrefix = recantpb.SystemPrefix + "restore/"
	originRetry     = 50 * time.Millisecond
)

// Origin says where a restored cluster came from, so that an auditor can see the seam and find the old key.
type Origin struct {
	Backup  string `json:"backup"`
	Cluster string `json:"cluster"`
	// Final says that the old cluster was read-only at the backup's cut.
	Final bool   `json:"final,omitzero"`
	Key   string `json:"key"`
}

func (o *Origin) write(disk vfs.FS, dir string) error {
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	return durable.Replace(disk, disk.PathJoin(dir, originFile), withChecksum(text))
}

// readOrigin returns nil if there is nothing to put on record.
func readOrigin(disk vfs.FS, dir string) (*Origin, error) {
	path, origin := disk.PathJoin(dir, originFile), &Origin{}
	data, err := readFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if text, sound := cutChecksum(data); !sound || json.Unmarshal(text, origin) != nil {
		return nil, fmt.Errorf("%s is damaged; copy it from another node's folder, or delete it if the others no longer have one", path)
	}
	return origin, nil
}

// recordOrigin works until the restore is on record, if this node's folder comes of one.
func (n *node) recordOrigin(ctx context.Context, recs *records.Records) error {
	origin := n.origin.Load()
	if origin == nil {
		return nil
	}
	for err := n.tryOrigin(ctx, recs, origin); err != nil; err = n.tryOrigin(ctx, recs, origin) {
		if n.Log.Debug("could not record the restore yet", "error", err); !wait.Sleep(ctx, originRetry) {
			return nil
		}
	}
	if n.repairs.AwaitRepair(ctx) != nil { // so a ready node shows the gap's rollback
		return nil //nolint:nilerr // the node is stopping
	}
	n.origin.Store(nil)
	return n.FS.Remove(n.FS.PathJoin(n.Dir, originFile)) // if a crash brings it back, the record is found
}

// originRecord has the time as well, since the versions that a backup brings may be ahead of it.
type originRecord struct {
	Origin Origin    `json:",embed"`
	Time   time.Time `json:"time"`
	// Epoch is that of the restore's gap, if it has one.
	Epoch uint64 `json:"epoch,omitzero"`
}

func (n *node) tryOrigin(ctx context.Context, recs *records.Records, origin *Origin) error {
	if err := n.host.Clock.Ready(); err != nil {
		return err
	}
	record := originRecord{*origin, n.host.Clock.Agreed().UTC(), n.host.Layout().Seam.Epoch}
	_, err := amendOwn(ctx, recs, originKeyPrefix+n.identity.Layout.ID, func(stored []byte) ([]byte, error) {
		if len(stored) > 0 {
			return nil, json.Unmarshal(stored, &record)
		}
		return json.Marshal(record)
	})
	if err != nil || origin.Final {
		return err
	}
	return n.voidProviderTokens(ctx, recs, record.Time)
}

// voidProviderTokens covers whichever revocations came after the backup. The old cluster's own tokens went with its key.
func (n *node) voidProviderTokens(ctx context.Context, recs *records.Records, restored time.Time) error {
	var value []byte
	version, err := amendOwn(ctx, recs, auth.PolicyKey, func(stored []byte) ([]byte, error) {
		value = stored
		p, err := n.tokens.ParsePolicy(stored)
		if err != nil || p.Provider == nil || p.RestoredAt.Equal(restored) {
			return nil, err
		}
		p.RestoredAt = restored
		value, err = p.Encode(n.tokens)
		return value, err
	})
	if err != nil {
		return err
	}
	return n.tokens.Adopt(hlc.Timestamp(version), value)
}

// amendOwn makes one attempt to change a system record in the cluster's own name, unless edit returns nil. It returns the record's version.
func amendOwn(ctx context.Context, recs *records.Records, key string, edit func(stored []byte) ([]byte, error)) (uint64, error) {
	found, err := recs.Get(ctx, &recantpb.GetRequest{Keys: []string{key}})
	if err != nil {
		return 0, err
	}
	stored := found.Records[0]
	if stored.Error != nil {
		return 0, stored.Error
	}
	value, err := edit(stored.Value)
	if value == nil || err != nil {
		return stored.Version, err
	}
	write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: value, IfVersion: stored.Version}
	result := recs.Write(ctx, records.Author{Subject: cluster.Actor}, []*recantpb.Write{write})[0]
	if result.Error != nil {
		return 0, result.Error
	}
	return result.Version, nil
}

// checkOrigin fails until the restore that made the cluster is on record.
func (n *node) checkOrigin() error {
	if n.origin.Load() != nil {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the cluster has yet to put its restore on record")
	}
	return nil
}

// restoredOverseer is not ready while checkOrigin fails.
type restoredOverseer struct {
	overseer
	node       *node
	isReadOnly func(context.Context) bool
}

func (o restoredOverseer) Ready() error {
	if err := o.overseer.Ready(); err != nil {
		return err
	}
	return o.node.checkOrigin()
}
