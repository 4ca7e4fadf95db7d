package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLateWorkLeavesTheGoroutinesOfEachProcess(t *testing.T) {
	t.Setenv("DRILL_TEST_AS_RECANT", "1")
	t.Setenv("TMPDIR", t.TempDir())
	c := &cluster{}
	err := c.open(t.Context(), &Options{Nodes: 3, Binary: os.Args[0]})
	t.Cleanup(func() {
		if err := c.stop(false); err != nil {
			t.Error(err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	_, done := c.allow(t.Context(), time.Millisecond)
	defer done()
	for dir, want := range map[string]string{".": "dumpGoroutines", "n1": "(*Host).loop", "n2": "(*Host).loop", "n3": "(*Host).loop"} {
		for giveUp := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
			text, err := os.ReadFile(filepath.Join(c.ownDir, dir, "goroutines.txt"))
			if strings.Contains(string(text), want) {
				break
			} else if time.Now().After(giveUp) {
				t.Fatalf("%s has %q, %v", dir, text, err)
			}
		}
	}
}
