package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// firstWrite returns the log's data for a new group's first change.
func firstWrite(t *testing.T, id cluster.GroupID, value string) []byte {
	st, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{id}, store.Options{CacheBytes: 1 << 20})
	succeed(t, err)
	w := st.Group(id).NewWriter()
	w.Begin(hlc.FromTime(time.Now()))
	succeed(t, w.Append(&change.Change{Key: "policy/1", Op: change.Put, Actor: "admin"}, store.Content{Value: []byte(value)}))
	data, _ := w.Commit()
	succeed(t, st.Close())
	return data
}

// logOnly gives a stopped node the data of a new one from format 1, whose log has these entries.
func logOnly(t *testing.T, dir string, id cluster.GroupID, entries ...*wire.LogEntry) {
	succeed(t, os.RemoveAll(node.StoreDir(dir)), os.RemoveAll(filepath.Join(dir, "data", "log")))
	identity, err := node.ReadIdentity(vfs.Default, dir)
	succeed(t, err)
	members := func(g cluster.GroupID) []byte { return replica.FirstMembers(identity.Layout, g) }
	succeed(t, store.Seed(vfs.Default, node.StoreDir(dir), []cluster.GroupID{id, cluster.ControlGroup}, members))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Dir: filepath.Join(dir, "data", "log"), MarkFS: vfs.NewMem(), MarkPath: "/mark", FileBytes: 1 << 20})
	succeed(t, err)
	last := entries[len(entries)-1]
	succeed(t, log.Append([]*wire.LogRecord{
		{Group: uint32(id), Entries: entries, State: &wire.VoterState{Term: last.Term, LastIndex: last.Index}},
		{Group: uint32(cluster.ControlGroup), Entries: entries[:1], State: &wire.VoterState{Term: 1, LastIndex: 1}},
	}), log.Close())
	asFromFormat1(t, dir)
	succeed(t, os.Remove(filepath.Join(dir, "data", "upgraded")))
}

// The third node led the first term, and logged a write that the others never got. They took another in the second.
func TestAFirstWriteThatWasNeverCommittedHoldsUpNoUpgrade(t *testing.T) {
	c := nodetest.StartWith(t, 3, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 1
		return node.Init(fs, o)
	})
	for i := range 3 {
		c.Kill(i)
	}
	id, elected := c.Layout.GroupOf("policy/1"), &wire.LogEntry{Index: 1, Term: 1}
	own := firstWrite(t, id, `"own"`)
	for i := range 2 {
		logOnly(t, c.NodeDir(i), id, elected, &wire.LogEntry{Index: 2, Term: 2}, &wire.LogEntry{Index: 3, Term: 2, Data: own})
	}
	logOnly(t, c.NodeDir(2), id, elected, &wire.LogEntry{Index: 2, Term: 1, Data: firstWrite(t, id, `"maybe"`)})
	acceptData(t, c.NodeDir(0))
	marks := vfs.NewMem() // the machines have rebooted
	c.Tune(func(o *node.Options) { o.MarkFS, o.UpgradeWithout = marks, []string{"n3"} })
	for i := range 2 {
		c.Restart(i)
	}
	for i := range 2 {
		eventually(t, "the upgrade of "+c.NodeDir(i), func() bool {
			_, err := os.Stat(filepath.Join(c.NodeDir(i), "data", "upgraded"))
			return err == nil
		})
	}
	c.Restart(2)
	awaitRefusal(t, c, 2, "create the file "+acceptDataPath(c.NodeDir(2))) // another cluster's data would look the same
	acceptData(t, c.NodeDir(2))
	c.AwaitReady(2)
	record, err := c.Dial().Get(t.Context(), "policy/1")
	if succeed(t, err); string(record.Value) != `"own"` {
		t.Errorf("the record is %s", record.Value)
	}
}
