package node_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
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

// wantLeftOut starts all three nodes, of which the second must say why it takes no part, and do so again beside running peers.
func wantLeftOut(t *testing.T, c *nodetest.Cluster, reason string, mend func()) {
	for i := range 3 {
		c.Restart(i)
	}
	for range 2 {
		eventually(t, "n2 to be outvoted", func() bool {
			reply, err := http.Get(c.Layout.Nodes[1].URL() + "/readyz")
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			if reply.StatusCode == http.StatusOK {
				t.Fatal("n2 takes part")
			}
			return strings.Contains(string(text), fmt.Sprintf("n1 %s; n3 %s", reason, reason))
		})
		c.AwaitReady(0)
		c.AwaitReady(2)
		c.Restart(1)
	}
	c.Stop(1)
	for name := range filesIn(t, c.NodeDir(1)) {
		if base := filepath.Base(name); base == "owner" || base == "upgraded" {
			t.Errorf("it wrote %s", name)
		}
	}
	mend()
	c.Restart(1)
	c.AwaitReady(1)
	db := c.Dial()
	for i := range writtenKeys {
		record, err := db.Get(t.Context(), fmt.Sprint("policy/", i))
		if succeed(t, err); string(record.Value) != fmt.Sprintf("%q", c.Layout.ID) {
			t.Errorf("%s is %s", record.Key, record.Value)
		}
	}
}

func TestTheFirstStartAfterAnUpgradeRefusesAnotherClustersData(t *testing.T) {
	const checkpoints, onlyLog = 1 << 10, 128 << 20
	for name, c := range map[string]struct {
		own, foreign int64
		part         string
	}{
		"both have checkpoints": {checkpoints, checkpoints, "data"},
		"neither has":           {onlyLog, onlyLog, "data"},
		"the other has":         {onlyLog, checkpoints, "data"},
		"only a store":          {checkpoints, checkpoints, "data/store"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own, foreign := stoppedFormat1(t, 3, c.own), stoppedFormat1(t, 3, c.foreign)
			exchange := func() { swap(t, filepath.Join(own.NodeDir(1), c.part), filepath.Join(foreign.NodeDir(1), c.part)) }
			exchange()
			wantLeftOut(t, own, "holds a different history", exchange)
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

// The node holds its shards' only replicas, and neither cluster's layout has ever changed.
func TestALoneNodeFromFormat1RefusesAnotherClustersWholeData(t *testing.T) {
	own, _ := usedFolders(t)
	foreign, _ := usedFolders(t)
	asFromFormat1(t, own)
	asFromFormat1(t, foreign)
	swap(t, filepath.Join(own, "data"), filepath.Join(foreign, "data"))
	var broken error
	if startAndStop(own) == nil {
		broken = errors.New("the node opened it")
	}
	knownbug.Shows(t, "release-data-believed-once", broken)
}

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
