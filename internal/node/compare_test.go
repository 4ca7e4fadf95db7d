package node_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const writtenKeys = 20

// stoppedFormat1 returns a cluster that has taken some writes. Small log files make for checkpoints, and large ones leave all history in the log.
func stoppedFormat1(t *testing.T, nodes int, logFileBytes int64, before ...func(*client.Client)) *nodetest.Cluster {
	c := nodetest.StartWith(t, nodes, func(fs vfs.FS, o node.InitOptions) (*cluster.Layout, string, error) {
		o.Groups = 2
		return node.Init(fs, o)
	}, func(o *node.Options) { o.LogFileBytes = logFileBytes })
	db := c.Dial()
	for _, do := range before {
		do(db)
	}
	for i := range writtenKeys {
		_, err := db.Put(t.Context(), client.Write{Key: fmt.Sprint("policy/", i), Value: fmt.Appendf(nil, "%q", c.Layout.ID)})
		succeed(t, err)
	}
	for i := range nodes {
		// Its log may lag, so it takes two turnovers of the files for a checkpoint to have some of those writes.
		for range 2 {
			live, err := filepath.Glob(filepath.Join(c.NodeDir(i), "data", "log", "*.log"))
			succeed(t, err)
			eventually(t, "a checkpoint", func() bool {
				_, err := db.Put(t.Context(), client.Write{Key: "filler", Value: fmt.Appendf(nil, "%q", rand.Text()), Overwrite: true})
				succeed(t, err)
				_, err = os.Stat(live[len(live)-1])
				return err != nil || logFileBytes > 1<<20
			})
		}
	}
	for i := range nodes {
		c.Kill(i)
	}
	for i := range nodes {
		asFromFormat1(t, c.NodeDir(i))
		succeed(t, os.Remove(filepath.Join(c.NodeDir(i), "data", "upgraded")))
	}
	return c
}

// awaitRefusal waits until node i takes no part for a reason.
func awaitRefusal(t *testing.T, c *nodetest.Cluster, i int, reason string) {
	t.Helper()
	eventually(t, reason, func() bool {
		reply, err := http.Get(c.Layout.Nodes[i].URL() + "/readyz")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		text, _ := io.ReadAll(reply.Body)
		if reply.StatusCode == http.StatusOK {
			t.Fatalf("n%d takes part", i+1)
		}
		return strings.Contains(string(text), reason)
	})
}

func wantOwnValues(t *testing.T, c *nodetest.Cluster) {
	db := c.Dial()
	for i := range writtenKeys {
		record, err := db.Get(t.Context(), fmt.Sprint("policy/", i))
		if succeed(t, err); string(record.Value) != fmt.Sprintf("%q", c.Layout.ID) {
			t.Errorf("%s is %s", record.Key, record.Value)
		}
	}
}

func wantNotUpgraded(t *testing.T, dir string) {
	for name := range filesIn(t, dir) {
		if base := filepath.Base(name); base == "owner" || base == "upgraded" {
			t.Errorf("%s was written", name)
		}
	}
}

func restartAll(c *nodetest.Cluster) {
	for i := range c.Layout.Nodes {
		c.Restart(i)
	}
}

// wantLeftOut starts all three nodes, of which the second must say why it takes no part, and do so again beside running peers.
func wantLeftOut(t *testing.T, c *nodetest.Cluster, reason string, mend func()) {
	restartAll(c)
	for range 2 {
		awaitRefusal(t, c, 1, fmt.Sprintf("n1 %s; n3 %s", reason, reason))
		c.AwaitReady(0)
		c.AwaitReady(2)
		c.Restart(1)
	}
	c.Stop(1)
	wantNotUpgraded(t, c.NodeDir(1))
	mend()
	c.Restart(1)
	c.AwaitReady(1)
	wantOwnValues(t, c)
}

func TestTheFirstStartAfterAnUpgradeRefusesAnotherClustersData(t *testing.T) {
	slow.Test(t)
	const checkpoints, onlyLog = 1 << 10, 128 << 20
	for name, c := range map[string]struct {
		own, foreign int64
	}{
		"both have checkpoints": {checkpoints, checkpoints},
		"neither has":           {onlyLog, onlyLog},
		"the other has":         {onlyLog, checkpoints},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own, foreign := stoppedFormat1(t, 3, c.own), stoppedFormat1(t, 3, c.foreign)
			exchange := func() { swap(t, filepath.Join(own.NodeDir(1), "data"), filepath.Join(foreign.NodeDir(1), "data")) }
			exchange()
			wantLeftOut(t, own, "holds a different history", exchange)
		})
	}
}

func TestNumbersAloneDoNotSettleWhoseDataIsForeign(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		part    string
		swapped []int
		reboot  bool
	}{
		"most folders":                {"data", []int{1, 2}, false},
		"most folders, on a new boot": {"data", []int{1, 2}, true},
		"most stores":                 {"data/store", []int{1, 2}, false},
		"only a store":                {"data/store", []int{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own, foreign := stoppedFormat1(t, 3, 1<<10), stoppedFormat1(t, 3, 1<<10)
			exchange := func() {
				for _, i := range c.swapped {
					swap(t, filepath.Join(own.NodeDir(i), c.part), filepath.Join(foreign.NodeDir(i), c.part))
				}
			}
			if c.reboot {
				marks := vfs.NewMem()
				own.Tune(func(o *node.Options) { o.MarkFS = marks })
			}
			exchange()
			restartAll(own)
			awaitRefusal(t, own, 0, "n2 holds a different history")
			awaitRefusal(t, own, 1, "n1 holds a different history")
			awaitRefusal(t, own, 2, "holds a different history")
			for i := range 3 {
				own.Stop(i)
				wantNotUpgraded(t, own.NodeDir(i))
			}
			if exchange(); c.reboot {
				acceptData(t, own.NodeDir(0))
			}
			restartAll(own)
			wantOwnValues(t, own)
		})
	}
}

// shortenMarks makes the boot marks as format 1 wrote them, and returns the path of the last.
func shortenMarks(t *testing.T, c *nodetest.Cluster) (path string) {
	for _, n := range c.Layout.Nodes {
		path = fmt.Sprintf("/recant-%s-%d.mark", c.Layout.ID, n.ID)
		file, err := c.Marks().Open(path)
		succeed(t, err)
		mark, err := io.ReadAll(io.LimitReader(file, 16))
		succeed(t, err, file.Close(), durable.Replace(c.Marks(), path, mark))
	}
	return path
}

func TestBootMarksGiveAwayForeignDataThatNoPeerContradicts(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			own, foreign := stoppedFormat1(t, nodes, 128<<20), stoppedFormat1(t, nodes, 128<<20)
			exchange := func() {
				for i := range nodes {
					swap(t, filepath.Join(own.NodeDir(i), "data"), filepath.Join(foreign.NodeDir(i), "data"))
				}
			}
			mark := shortenMarks(t, own)
			exchange()
			restartAll(own)
			awaitRefusal(t, own, nodes-1, "delete "+mark)
			for i := range nodes {
				own.Stop(i)
				wantNotUpgraded(t, own.NodeDir(i))
			}
			exchange()
			restartAll(own)
			wantOwnValues(t, own)
		})
	}
}

func TestTheOthersFollowAnEmptiedNodeThatUpgradesWithoutAMember(t *testing.T) {
	c := stoppedFormat1(t, 5, 128<<20)
	succeed(t, os.RemoveAll(filepath.Join(c.NodeDir(0), "data")))
	marks := vfs.NewMem()
	c.Tune(func(o *node.Options) {
		if o.MarkFS = marks; o.Dir == c.NodeDir(0) {
			o.UpgradeWithout = []string{"n3"}
		}
	})
	present := []int{0, 1, 3, 4}
	for _, i := range present[1:] {
		acceptData(t, c.NodeDir(i))
	}
	for _, i := range present {
		c.Restart(i)
	}
	for _, i := range present {
		eventually(t, "the upgrade of "+c.NodeDir(i), func() bool {
			_, err := os.Stat(filepath.Join(c.NodeDir(i), "data", "upgraded"))
			return err == nil
		})
	}
}

func TestALoneNodeFromFormat1GoesByTheClusterThatItsRecordsName(t *testing.T) {
	const ancestor = "ANCESTOR"
	signIn := map[string]string{"_signin": `{"signing":{"cluster":"` + ancestor + `"}}`}
	for name, c := range map[string]struct {
		records           map[string]string
		restored, refused bool
	}{
		"another's sign-in":      {signIn, false, true},
		"another's restore":      {map[string]string{"_restore/" + ancestor: "{}"}, false, true},
		"its ancestor's sign-in": {signIn, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			layout, _, err := node.Init(vfs.Default, initOptions(dir, "n1"))
			succeed(t, err)
			dir, records := filepath.Join(dir, "n1"), maps.Clone(c.records)
			if c.restored {
				records["_restore/"+layout.ID] = "{}"
			}
			st, err := store.Open(vfs.Default, node.StoreDir(dir), nil, store.Options{CacheBytes: 1 << 20})
			succeed(t, err)
			for key, value := range records {
				g := st.Group(layout.GroupOf(key))
				w := g.NewWriter()
				w.Begin(g.Applied().Stamp + 1)
				succeed(t, w.Append(&change.Change{Key: key, Op: change.Put, Actor: "admin"}, store.Content{Value: []byte(value)}))
				fragment, _ := w.Commit()
				succeed(t, g.Load(fragment))
			}
			succeed(t, st.Checkpoint(), st.Close())
			asFromFormat1(t, dir)
			if err := startAndStop(dir); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "holds the data of cluster "+ancestor) {
				t.Errorf("the start gave %v", err)
			}
		})
	}
}

func TestALoneNodeFromFormat1RefusesDataThatNamesAnotherCluster(t *testing.T) {
	own, _ := usedFolders(t)
	asFromFormat1(t, own)
	foreign := stoppedFormat1(t, 1, 1<<10, func(db *client.Client) {
		_, err := db.Service().Configure(t.Context(), &recantpb.ConfigureRequest{ReplaceAfterS: 3600})
		succeed(t, err)
	})
	swap(t, filepath.Join(own, "data", "store"), filepath.Join(foreign.NodeDir(0), "data", "store"))
	if err := startAndStop(own); err == nil || !strings.Contains(err.Error(), "holds the data of cluster "+foreign.Layout.ID) {
		t.Errorf("the start gave %v", err)
	}
}

// The machines have rebooted, all the folders agree, and no row or record names a cluster.
func TestDataThatNothingTiesToTheClusterWaitsForAnOperator(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			t.Parallel()
			own, foreign := stoppedFormat1(t, nodes, 128<<20), stoppedFormat1(t, nodes, 128<<20)
			marks := vfs.NewMem()
			own.Tune(func(o *node.Options) { o.MarkFS = marks })
			for range 2 { // with the other cluster's data, and then with its own
				for i := range nodes {
					own.Stop(i)
					wantNotUpgraded(t, own.NodeDir(i))
					swap(t, filepath.Join(own.NodeDir(i), "data"), filepath.Join(foreign.NodeDir(i), "data"))
				}
				restartAll(own)
				for i := range nodes {
					awaitRefusal(t, own, i, "create the file "+acceptDataPath(own.NodeDir(i)))
				}
			}
			acceptData(t, own.NodeDir(0))
			for i := range nodes {
				own.AwaitReady(i)
			}
			wantOwnValues(t, own)
		})
	}
}

func acceptDataPath(dir string) string { return filepath.Join(dir, "data", "accept-data") }

func acceptData(t *testing.T, dir string) { succeed(t, os.WriteFile(acceptDataPath(dir), nil, 0o600)) }

// damageIdentity edits a node.json that has no checksum.
func damageIdentity(t *testing.T, dir string, damage func(identity map[string]any)) (mend func()) {
	path := filepath.Join(dir, "node.json")
	sound, identity := []byte(filesIn(t, dir)[path]), map[string]any{}
	succeed(t, json.Unmarshal(sound, &identity))
	damage(identity)
	text, err := json.Marshal(identity)
	succeed(t, err, os.WriteFile(path, text, 0o600))
	return func() { succeed(t, os.WriteFile(path, sound, 0o600)) }
}

func TestTheFirstStartAfterAnUpgradeRefusesADamagedIdentity(t *testing.T) {
	c := stoppedFormat1(t, 3, 128<<20)
	for _, damage := range []func(map[string]any){
		func(id map[string]any) { id["self"] = 3 },
		func(id map[string]any) { id["token_key"] = "AAAAAAAA" + id["token_key"].(string)[8:] },
	} {
		mend := damageIdentity(t, c.NodeDir(1), damage)
		wantRefused(t, c.NodeDir(1), "node.json is damaged")
		mend()
	}
	wantLeftOut(t, c, "has other facts in its node.json", damageIdentity(t, c.NodeDir(1), func(id map[string]any) {
		layout := id["layout"].(map[string]any)
		layout["shards"] = 513
		delete(layout, "ranges") // format 1 had none
	}))
}
