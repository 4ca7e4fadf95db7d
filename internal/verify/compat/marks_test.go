package compat_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/store"
)

func TestTheUpgradeMarksNoResolvedRecord(t *testing.T) {
	dir, n := unpack(t, "testdata/v1.zip")
	inBubble(t, n.Time.Add(time.Minute), func(t *testing.T) {
		s := start(t, filepath.Join(dir, clusterDir), n.AdminToken, store.Options{})
		marked := func(key string) bool { return len(must(s.Get(t.Context(), key)).OpenConflicts) > 0 }
		resolved, open := policy(0), policy(5)
		for began, traced := time.Now(), false; !traced; time.Sleep(10 * time.Millisecond) {
			if traced = marked(open); marked(resolved) {
				t.Fatalf("%s was resolved before the upgrade, and is marked %v after it", resolved, time.Since(began))
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("%s has an open conflict, and no mark", open)
			}
		}
	})
}
