package evidence_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestNoForgedValueIsServedWhileTheThirdNodeIsDown(t *testing.T) {
	h := start(t)
	versions := h.fill(0, 200)
	h.settle()
	const victim = 10
	for node := range 3 {
		h.Stop(node)
	}
	// Forge opens the log, which would pass for a reboot, and two nodes would then wait for the third.
	log, kept := filepath.Join(h.NodeDir(0), "data", "log"), filepath.Join(t.TempDir(), "log")
	must(0, os.CopyFS(kept, os.DirFS(log)))
	evidencetest.Forge(t, h.NodeDir(0), premium(victim), premium(999999))
	must(0, os.RemoveAll(log))
	must(0, os.CopyFS(log, os.DirFS(kept)))
	h.Restart(0)
	h.Restart(1)
	h.AwaitReady(0)

	wantNoAnswer := func() {
		path := "/v1/records/" + policy(victim) + "?as_of=" + versions[victim].String()
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, h.Layout.Nodes[0].URL()+path, nil))
		req.Header.Set("Authorization", "Bearer "+h.Token)
		if resp, err := (&http.Client{Timeout: time.Second}).Do(req); err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK {
			t.Fatal("a disputed replica answered")
		}
	}
	h.await("the dispute", func() bool { return h.comparisons(0, "disputed") > 0 })
	wantNoAnswer()
	h.await("the status to show it", func() bool {
		status, _ := h.client.Service().Status(t.Context(), &recantpb.StatusRequest{})
		return slices.ContainsFunc(status.GetGroups(), func(g *recantpb.GroupStatus) bool {
			return len(slices.DeleteFunc(g.Replicas, func(r *recantpb.ReplicaStatus) bool { return r.State != "disputed" })) == 2
		})
	})

	h.Restart(2)
	h.await("the repair", func() bool { return h.comparisons(0, "diverged") > 0 })
	if reply := h.get(0, "/v1/records/"+policy(victim)); !strings.Contains(reply, premium(victim)) {
		t.Errorf("after the third node's return: %s", reply)
	}
	h.Restart(0)
	h.AwaitReady(0)
	if got := h.metric(0, "recant_diverged_histories"); got != 1 {
		t.Errorf("after a restart, the node reports %v diverged histories", got)
	}
}

func TestVerifyNoticesFilesThatWereDeletedWhileOpen(t *testing.T) {
	h := start(t)
	h.fill(0, 6000)
	checkpoint := h.checkpoint(nil)
	h.await("a verification of sound files", func() bool { return h.verify(checkpoint).Intact })
	files := func() []string {
		return must(filepath.Glob(filepath.Join(h.Dir, "*", "data", "store", "history", "0", "meta-*.seg")))
	}
	h.await("the files to be written", func() bool { return len(files()) == 3 })
	for _, path := range files() {
		must(0, os.Remove(path))
	}
	// The first replica to notice may be mended from a peer that still has its file open, and then mend the rest.
	v := h.verify(checkpoint)
	if gone := 3 - len(files()); len(v.Unchecked) < gone || len(v.Unchecked) > 3 || v.Intact != (len(v.Unchecked) == 0) {
		t.Errorf("with %d replicas' files gone: %v", gone, v)
	}
}
