package node

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/access/orders"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	// epochFile has the plan that began the data's epoch, and says whether the node is frozen.
	epochFile = dataDir + "/epoch"
	// fencedFile is there while the node is fenced.
	fencedFile = "fenced"
	// salvageDir keeps, until an operator deletes them, the changes that the node held when it was fenced and the cluster lacked.
	salvageDir = "salvage"
)

// summedFile is a folderFile with a checksum.
type summedFile struct{ folderFile }

func (f summedFile) String() string { return f.path }

func (f summedFile) Read() ([]byte, error) {
	data, err := f.folderFile.Read()
	text, sound := cutChecksum(data)
	if err == nil && !sound {
		err = errors.New("it does not match its checksum")
	}
	return text, err
}

func (f summedFile) Replace(text []byte) error { return f.folderFile.Replace(withChecksum(text)) }

func (f summedFile) Remove() error {
	return errors.Join(f.fs.RemoveAll(f.path), durable.SyncDir(f.fs, f.fs.PathDir(f.path)))
}

func openEpoch(o Options) (*epoch.Folder, error) {
	file := func(name string) summedFile { return summedFile{folderFile{o.FS, o.FS.PathJoin(o.Dir, name)}} }
	return epoch.OpenFolder(file(epochFile), file(fencedFile))
}

// settle salvages a fenced node's data, while the node is stopped.
func (p *process) settle(ctx context.Context, due *epoch.Due) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.stopAtCrash(ctx, cancel)
	return p.withStore(budget.New(p.Cores), func(o Options, st *store.Store) error {
		logged, _, err := wal.Read(wal.Options{FS: o.FS, Dir: o.FS.PathJoin(o.Dir, logDir), MarkFS: o.MarkFS, MarkPath: o.markPathOf(p.identity)})
		if err != nil {
			return err
		}
		taped, _, err := wal.Read(wal.Options{FS: o.FS, Dir: o.FS.PathJoin(o.Dir, tapeDir), MarkFS: vfs.NewMem()})
		if err != nil {
			return err
		}
		p.settled = due.Settle(ctx, p.folder, epoch.Data{
			Self: p.identity.Layout.Node(p.identity.Self), Layout: p.view.Layout(), Store: st, Logged: logged, Taped: taped, DivideRows: DivideRows,
			Salvage: o.writeSalvage, OfferOrders: orders.Offer, Log: o.Log,
		}, p.settled)
		return nil
	})
}

// writeSalvage returns the path of the file to import. The other has each change as an audit shows it.
func (o Options) writeSalvage(name string, changes salvage.Changes) (string, error) {
	dir := o.FS.PathJoin(o.Dir, salvageDir)
	write := func(name string, encode func(io.Writer, salvage.Changes) error) error {
		draft := o.FS.PathJoin(dir, durable.DraftPrefix+name)
		file, err := o.FS.Create(draft, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		out := bufio.NewWriter(file)
		if err := errors.Join(encode(out, changes), out.Flush(), file.Sync(), file.Close()); err != nil {
			return errors.Join(err, o.FS.Remove(draft))
		}
		return o.FS.Rename(draft, o.FS.PathJoin(dir, name))
	}
	return o.FS.PathJoin(dir, name+".jsonl"),
		errors.Join(durable.MakeDir(o.FS, dir), write(name+".jsonl", salvage.Write), write(name+".history.jsonl", salvage.WriteHistory), durable.SyncDir(o.FS, dir))
}

// empty leaves the node as after the loss of its data, but in a layout's epoch. The labels stay, as the folders may be volumes.
func (p *process) empty(layout *cluster.Layout) error {
	p.Log.Warn("emptying this fenced node, which then fills from the other replicas")
	for _, name := range []string{logDir, storeDir} {
		dir := p.FS.PathJoin(p.Dir, name)
		names, err := p.FS.List(dir)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		for _, name := range names {
			if name != labelFile && name != lostAndFound && name != p.FS.PathBase(damagedWithinDir) {
				err = errors.Join(err, p.FS.RemoveAll(p.FS.PathJoin(dir, name)))
			}
		}
		if err := errors.Join(err, durable.SyncDir(p.FS, dir)); err != nil {
			return err
		}
	}
	policy := (&node{Options: p.Options, identity: p.identity}).policyCopy()
	_ = p.MarkFS.RemoveAll(policy.markPath) // with no file, a mark shows nothing to be whole
	return errors.Join(p.FS.RemoveAll(stampPath(p.Options, damagedDir)), p.FS.RemoveAll(policy.path), saveLayout(p.Options, layout))
}

// watchSalvage notes that the folder has some until an operator deletes it. None is added while the node runs.
func (n *node) watchSalvage(ctx context.Context) {
	for awake := true; awake; awake = wait.Sleep(ctx, time.Second) {
		names, _ := n.FS.List(n.FS.PathJoin(n.Dir, salvageDir)) // usually there is no such folder
		if n.hasSalvage.Store(slices.ContainsFunc(names, func(name string) bool { return !strings.HasPrefix(name, ".") })); !n.hasSalvage.Load() {
			return
		}
	}
}
