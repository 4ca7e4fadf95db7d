package evidence

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A forged file is deleted as it is found, and no node can know that its reply was read. So a note goes beside the evidence of
// diverged histories, where it raises the same alert, and each verification reports it until an operator deletes it.
//
// The name says it all: the kind, the shards, which outlast a split, the versions, and the check that found them.
const noteName = "%s shards %d-%d versions %d-%d found %d"

type forgeryNotes struct {
	fs  vfs.FS
	dir string
}

// keeper returns what keeps the notes of one check. Each widens as more is found.
func (n forgeryNotes) keeper(shards cluster.Span, began hlc.Timestamp) func(store.Forgeries) error {
	paths := map[string]string{}
	keep := func(kind string, span store.Range) error {
		was, path := paths[kind], n.fs.PathJoin(n.dir, fmt.Sprintf(noteName, kind, shards.First, shards.Last, uint64(span.After), uint64(span.UpTo), uint64(began)))
		if span.UpTo == 0 || path == was {
			return nil
		}
		if err := durable.MakeDir(n.fs, n.dir); err != nil {
			return err
		}
		if err := errors.Join(durable.Write(n.fs, path, nil), durable.SyncDir(n.fs, n.dir)); err != nil {
			return err
		}
		if paths[kind] = path; was == "" {
			return nil
		}
		return n.fs.RemoveAll(was)
	}
	return func(found store.Forgeries) error {
		return errors.Join(keep(LiveDiffers, found.Live), keep(IndexDiffers, found.Index))
	}
}

// about returns one alteration for each kind that has been noted in some of the shards.
func (n forgeryNotes) about(shards cluster.Span) (found []*recantpb.Alteration, _ error) {
	names, err := n.fs.List(n.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		var noted cluster.Span
		a := &recantpb.Alteration{}
		if _, err := fmt.Sscanf(name, noteName, &a.Kind, &noted.First, &noted.Last, &a.After, &a.UpTo, new(uint64)); err != nil || noted.Last < shards.First || shards.Last < noted.First {
			continue
		}
		if len(found) == 0 || found[len(found)-1].Kind != a.Kind {
			found = append(found, a)
		}
		same := found[len(found)-1]
		same.After, same.UpTo = min(same.After, a.After), max(same.UpTo, a.UpTo)
	}
	return found, err
}
