package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

const backupPlace = "/mnt/backups"

// farPlace is a backup's place as nodes see it. A read takes time, and they may write nothing.
type farPlace struct {
	shelf.Shelf
	t *testing.T
}

const placeLatency = 20 * time.Millisecond

func (p farPlace) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	time.Sleep(placeLatency)
	return p.Shelf.Get(ctx, name, limit)
}

func (p farPlace) ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error {
	time.Sleep(placeLatency / 4)
	return p.Shelf.ReadPart(ctx, name, offset, length, w)
}

func (p farPlace) Put(_ context.Context, name string, _ []byte) error {
	p.t.Errorf("a node has written %s to the backup's place", name)
	return nil
}

func (s *scenario) backUpTo(place shelf.Shelf, images bool) *backup.Backup {
	taken, err := callService(s.machines[0], recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, _ bool, _ ...grpc.CallOption) (*backup.Backup, error) {
		ctx = context.WithoutCancel(ctx) // it is many calls
		b, err := backup.Take(ctx, c, place, false, &backup.Progress{})
		if err != nil || !images {
			return b, err
		}
		return backup.TakeImages(ctx, c, b, true, &backup.Progress{})
	}, false)
	s.must(err)
	return taken
}

// giveRestoredDisks replaces the cluster with one that has yet to start.
func (s *scenario) giveRestoredDisks(taken *backup.Backup, place shelf.Shelf, rng *rand.Rand) {
	options := node.InitOptions{Dir: s.t.TempDir(), Replicas: s.replicas}
	for i, was := range s.layout.Nodes {
		s.machines[i].stop()
		options.Nodes = append(options.Nodes, cluster.Node{Name: was.Name, HTTP: was.HTTP, GRPC: was.GRPC, Peer: was.Peer})
	}
	var err error
	s.layout, s.token, err = taken.RestoreDirect(s.t.Context(), options, backupPlace)
	s.must(err)
	s.place = farPlace{place, s.t}
	for _, m := range s.machines {
		m.disk = simdisk.New(rng.Uint64(), vfs.Default, filepath.Join(options.Dir, m.name))
	}
}

// restoreDirectly starts that cluster too. Its nodes lose power several times as they load, or soon after.
func (s *scenario) restoreDirectly(taken *backup.Backup, place shelf.Shelf, rng *rand.Rand) {
	s.giveRestoredDisks(taken, place, rng)
	for _, m := range s.machines {
		m.start()
		for range 4 {
			time.Sleep(upTo(rng, 15*placeLatency))
			if rng.IntN(2) == 0 {
				m.losePower(rng.IntN(101))
			} else {
				m.kill()
			}
			m.start()
		}
	}
	s.awaitHealth()
}

// TestDirectRestoreSeeds takes images and a backup amid transactions and splits. The restored cluster trades on while its history
// is copied from the place, its groups split and a disk is replaced, and then does without the place.
func TestDirectRestoreSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runDirectRestoreSeed(t, seed) })
	}
}

func runDirectRestoreSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng, sh := rand.New(rand.NewPCG(seed, 11)), withGroups(oneGroup(3), 3+int(seed%2), 2)
	sh.blockBytes, sh.segmentBytes, sh.recentSegments = 256, pick[int64](rng, 1<<10, 4<<10), 2
	runScenario(t, sh, func(s *scenario) {
		place, err := shelf.Open(t.TempDir(), shelf.S3Config{})
		s.must(err)
		b, m, groups := s.openBank(pick(rng, inPartitions, acrossGroups, acrossGroups)), s.machines[0], 2
		perhapsSplit := func() {
			if time.Sleep(upTo(rng, 400*time.Millisecond)); rng.IntN(2) == 0 {
				groups *= 2
				s.splitInto(uint32(groups))
				s.awaitGroups(groups)
			}
		}
		if rng.IntN(2) == 0 {
			s.useArchive(time.Second)
		}
		stop := b.trade(seed)
		for range 2 {
			time.Sleep(300 * time.Millisecond)
			s.backUpTo(place, true)
			perhapsSplit()
		}
		taken := s.backUpTo(place, false)
		stop()

		s.restoreDirectly(taken, place, rng)
		for line, text := range b.committed {
			if id, _ := change.ParseTxnID(text); id.Commit > taken.Cut() {
				delete(b.committed, line)
			}
		}
		b.feedCursor = ""
		s.awaitAdvice("depends on the backup at " + backupPlace)
		stop = b.trade(seed + 1<<32)
		s.useArchive(time.Second)
		perhapsSplit()
		stop()
		emptied := pick(rng, s.machines...)
		emptied.lose(dataDir)
		emptied.start()
		s.awaitHealth()
		s.await(func() error {
			if advice := strings.Join(answer(s, api.Status, &recantpb.StatusRequest{}).Advice, " "); advice != "" {
				return fmt.Errorf("the status says: %s", advice)
			}
			return nil
		})

		for _, m := range s.machines {
			m.stop()
		}
		s.place, err = shelf.Open(t.TempDir(), shelf.S3Config{})
		s.must(err)
		for _, m := range s.machines {
			m.start()
		}
		s.awaitHealth()
		b.requireKept(m)
		if v := askEvidence(s, recantpb.EvidenceClient.Verify, &recantpb.VerifyRequest{Checkpoint: taken.Signed, Key: taken.Key()}); !v.Intact {
			t.Error(v)
		}
	})
}
