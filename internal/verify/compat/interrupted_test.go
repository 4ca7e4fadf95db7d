package compat_test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// One node is stopped before each of its disk operations in turn, and the others wherever they are then.
func TestTheUpgradeSurvivesAKillAtAnyPoint(t *testing.T) {
	slow.Test(t)
	dir, n := unpack(t, "testdata/v1.zip")
	history := *n
	history.Answers = slices.DeleteFunc(slices.Clone(n.Answers), func(a answer) bool { return a.Method != "Scan" && a.Method != "GetRollback" })
	for at, interrupted := int64(1), true; interrupted && !t.Failed(); at++ {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			inBubble(t, n.Time.Add(time.Minute), func(t *testing.T) {
				var disks []*simdisk.Disk
				for _, member := range members() {
					disks = append(disks, simdisk.New(uint64(at), vfs.Default, filepath.Join(dir, clusterDir, member.Name)))
				}
				mount := func(i int, o *node.Options) {
					o.Dir, o.CacheBytes, o.Log = "/", 8<<20, slog.New(slog.DiscardHandler)
					o.FS, o.MarkFS = disks[i].Mount()
				}
				var operations atomic.Int64
				disks[0].Trap(func(simdisk.Op) error {
					if operations.Add(1) == at {
						for _, disk := range disks {
							if at%2 == 0 {
								disk.KillAtOnce()
							} else {
								disk.LosePower(50)
							}
						}
					}
					return nil
				})
				s := launch(t, n.AdminToken, mount)
				s.awaitWhole()
				interrupted = operations.Load() >= at
				s.crash()

				s = launch(t, n.AdminToken, mount)
				s.awaitWhole()
				s.wantAsWritten(&history)
			})
		})
	}
}
