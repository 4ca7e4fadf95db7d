package evidence_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/store"
)

func TestVerifyNamesAReplicaWithAWrongRow(t *testing.T) {
	slow.Test(t)
	for name, table := range map[string]store.Table{"retry": store.Retries, "suspension": store.Suspensions, "rollback": store.Rollbacks} {
		t.Run(name, func(t *testing.T) {
			h := start(t)
			h.fill(0, 100)
			checkpoint := h.checkpoint(nil)
			h.await("a verification of sound rows", func() bool { return h.verify(checkpoint).Intact })
			h.Stop(1)
			evidencetest.ForgeRow(t, h.NodeDir(1), 2, table, store.Row{Key: "\xff\xff\xff\xff", Value: []byte{1}})
			h.Restart(1)
			h.AwaitReady(1)
			h.await("every replica to answer", func() bool { return len(h.verify(checkpoint).Unchecked) == 0 })
			v := h.verify(checkpoint)
			if v.Intact || len(v.Alterations) != 1 {
				t.Fatalf("with one wrong row: %v", v)
			}
			if a := v.Alterations[0]; a.Kind != evidence.RowsDiffer || a.Node != "n2" || a.Shards != h.Layout.Describe(2) {
				t.Errorf("the wrong row is said to be %v", a)
			}
		})
	}
}

func TestVerifyReadsTheFilesOfRowsFromTheDisk(t *testing.T) {
	slow.Test(t)
	// Each returns its own undoing, so that the node can stop.
	zero := func(path string) func() error {
		sound := must(os.ReadFile(path))
		must(0, os.WriteFile(path, make([]byte, len(sound)), 0o600))
		return func() error { return os.WriteFile(path, sound, 0o600) }
	}
	hide := func(path string) func() error {
		aside := filepath.Join(filepath.Dir(path), "..", filepath.Base(path))
		must(0, os.Rename(path, aside))
		return func() error { return os.Rename(aside, path) }
	}
	for name, harm := range map[string]struct {
		files string
		do    func(path string) (undo func() error)
	}{
		"zeroed tables": {"*.sst", zero}, "deleted tables": {"*.sst", hide},
		"a zeroed manifest": {"MANIFEST-*", zero}, "a deleted manifest": {"MANIFEST-*", hide},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := &harness{t: t, Cluster: nodetest.Start(t, 1)}
			h.client = h.Dial()
			h.fill(0, 500)
			checkpoint := h.checkpoint(nil)
			h.await("a verification of sound files", func() bool { return h.verify(checkpoint).Intact })
			for _, path := range must(filepath.Glob(filepath.Join(h.NodeDir(0), "data", "store", "rows", harm.files))) {
				undo := harm.do(path)
				defer func() { must(0, undo()) }()
			}
			if v := h.verify(checkpoint); v.Intact {
				t.Errorf("got %v", v)
			}
		})
	}
}
