package evidence_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store/live"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestVerifyNamesAReplicaWithAForgedLiveState(t *testing.T) {
	t.Parallel()
	settle := 100 * time.Millisecond
	h := &harness{t: t, Cluster: nodetest.StartWith(t, 1, node.Init, func(o *node.Options) { o.Store.SettleTime = settle })}
	h.client = h.Dial()
	version, group := hlc.Timestamp(h.fill(0, 1)[0]), h.Layout.GroupOf(policy(0))
	checkpoint := h.checkpoint(nil)
	h.verify(checkpoint) // it makes the history durable, for which a sweep waits
	h.await("a kit", func() bool {
		files := must(live.Open(vfs.Default, evidencetest.HistoryDir(h.NodeDir(0), group)))
		defer files.Close()
		return files.Covers(version)
	})
	if v := h.verify(checkpoint); !v.Intact {
		t.Fatalf("with sound kits: %v", v)
	}
	h.Stop(0)
	evidencetest.ForgeKits(t, h.NodeDir(0), group, premium(0), premium(999999))
	settle = -1 // so no sweep mends it
	h.Restart(0)
	h.AwaitReady(0)
	value := func() string { return string(must(h.client.Get(t.Context(), policy(0))).Value) }
	if value() != premium(999999) {
		t.Fatalf("the forged record reads %s", value())
	}

	want := &recantpb.Alteration{Node: "n1", Shards: h.Layout.Describe(group), Kind: evidence.LiveDiffers, After: uint64(version - 1), UpTo: uint64(version)}
	if v := h.verify(checkpoint); v.Intact || len(v.Alterations) != 1 || !proto.Equal(v.Alterations[0], want) {
		t.Fatalf("with a forged kit: %v", v)
	}
	// The caller may never have read that.
	h.Restart(0)
	h.AwaitReady(0)
	if v := h.verify(checkpoint); v.Intact || len(v.Alterations) != 1 || !proto.Equal(v.Alterations[0], want) || value() != premium(0) {
		t.Fatalf("the next time the record reads %s, and verify says %v", value(), v)
	}
	must(0, os.RemoveAll(filepath.Join(h.NodeDir(0), "data", "diverged")))
	if v := h.verify(checkpoint); !v.Intact || value() != premium(0) {
		t.Errorf("afterwards the record reads %s, and verify says %v", value(), v)
	}
}
