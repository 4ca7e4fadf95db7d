package evidence_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
)

func TestADivergedReplicaIsReplacedUnderLoadAndItsFilesAreKept(t *testing.T) {
	h := start(t)
	versions := h.fill(0, 6000)
	h.settle()
	const victim = 10
	forged := int(h.Layout.Groups[h.Layout.GroupOf(policy(victim))][0]) - 1 // it will lead the group
	h.Stop(forged)
	evidencetest.Forge(t, h.NodeDir(forged), premium(victim), premium(999999))
	segments := h.files(forged, fmt.Sprintf("store/history/%d/*.seg", h.Layout.GroupOf(policy(victim))))
	h.Restart(forged)
	h.AwaitReady(forged)

	load, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 6000; load.Err() == nil; i += 20 {
			h.fill(i, i+20)
		}
	})
	defer writer.Wait()
	defer stop()

	h.await("the forgery to be found", func() bool { return h.comparisons(forged, "diverged") > 0 })
	past := "/v1/records/" + policy(victim) + "?as_of=" + versions[victim].String()
	agreedBefore := h.comparisons(forged, "agreed")
	h.await("the repair", func() bool {
		for _, path := range []string{past, "/v1/records/" + policy(victim)} {
			if reply := h.get(forged, path); strings.Contains(reply, "999999") {
				t.Fatalf("a replica that is known to differ answered: %s", reply)
			}
		}
		return h.metric(forged, "recant_shards_damaged") == 0 && h.comparisons(forged, "agreed") >= agreedBefore+float64(len(h.Layout.Groups))
	})
	if reply := h.get(forged, past); !strings.Contains(reply, premium(victim)) {
		t.Errorf("after the repair: %s", reply)
	}
	for node := range 3 {
		want := 0.0
		if node == forged {
			want = 1
		}
		if got := h.comparisons(node, "diverged"); got != want {
			t.Errorf("node %d diverged %v times, want %v", node, got, want)
		}
	}

	kept := h.files(forged, "diverged/*/*")
	for name, content := range segments {
		if !bytes.HasPrefix(kept[name], content) {
			t.Errorf("the evidence lacks the forged %s", name)
		}
	}
	if len(segments) < 2 || len(kept["state"]) == 0 || !bytes.Contains(kept["reason.txt"], []byte("The hash chains of shards")) {
		t.Errorf("%d segments were forged; the kept state has %d bytes, and the reason is %q", len(segments), len(kept["state"]), kept["reason.txt"])
	}
}

// files returns, by name, the files that match a pattern in a node's data folder.
func (h *harness) files(node int, pattern string) map[string][]byte {
	files := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(h.NodeDir(node), "data", pattern))) {
		files[filepath.Base(path)] = must(os.ReadFile(path))
	}
	return files
}
