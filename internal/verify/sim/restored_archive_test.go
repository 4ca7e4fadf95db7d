package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/internal/tools/backup"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *scenario) newPlace() (_ shelf.Shelf, dir string) {
	dir = s.t.TempDir()
	place, err := shelf.Open(dir, shelf.S3Config{})
	s.must(err)
	return place, dir
}

// dependOnBackup replaces the cluster with one whose old history is in a backup's place, and returns how many bundles that has.
func (s *scenario) dependOnBackup() int {
	for premium := range 6 {
		s.edit("clerk", premium)
	}
	place, dir := s.newPlace()
	s.restoreDirectly(s.backUpTo(place, true), place, rand.New(rand.NewPCG(1, 1)))
	s.awaitAdvice("depends on the backup at " + backupPlace)
	bundles, err := filepath.Glob(filepath.Join(dir, "bundles/*/*"))
	s.must(err)
	return len(bundles)
}

// requireBackupNeeded goes on for several rounds of the archiver.
func (s *scenario) requireBackupNeeded(why string) {
	s.t.Helper()
	for range 5 {
		time.Sleep(time.Second)
		if advice := strings.Join(answer(s, api.Status, &recantpb.StatusRequest{}).Advice, " "); !strings.Contains(advice, "backup at "+backupPlace) {
			s.t.Fatalf("%s, and the status says %q", why, advice)
		}
	}
}

// longKeep keeps the scrub from putting back what the copying has missed.
const longKeep = time.Minute

func TestRestoredHistoryIsCopiedToTheArchiveThatIsNowSet(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		bundles := s.dependOnBackup()
		vault := s.useArchive(longKeep)
		s.awaitAdvice("")
		for name := range vault.Under("") { // another folder is mounted over it
			vault.Replace(name, nil)
		}
		answer(s, api.Configure, &recantpb.ConfigureRequest{Archive: archiveDir})
		s.awaitAdvice("")
		if has := len(vault.Bundles()); has != bundles {
			s.t.Fatalf("the status lets the backup go, with %d of %d bundles in the archive", has, bundles)
		}
	})
}

func TestWhatVerifyHadToReadFromTheBackupIsPutBack(t *testing.T) {
	t.Run("at once", func(t *testing.T) { putBackAfterVerify(t, func(*scenario) {}) })
	t.Run("after a restart", func(t *testing.T) { putBackAfterVerify(t, func(s *scenario) { s.restartWithSkews(0) }) })
}

func putBackAfterVerify(t *testing.T, meanwhile func(*scenario)) {
	runScenario(t, archiveShape(), func(s *scenario) {
		bundles := s.dependOnBackup()
		vault := s.useArchive(3 * longKeep)
		s.awaitAdvice("")
		time.Sleep(longKeep) // the scrub's first pass
		for name := range vault.Bundles() {
			vault.Replace(name, nil)
		}
		s.verifyNow()
		meanwhile(s)
		s.awaitAdvice("")
		if has := len(vault.Bundles()); has != bundles {
			s.t.Fatalf("the status lets the backup go, with %d of %d bundles in the archive", has, bundles)
		}
	})
}

func TestTheStatusSaysThatARestoreWaitsForAFirstStart(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		place, _ := s.newPlace()
		s.edit("clerk", 1)
		s.giveRestoredDisks(s.backUpTo(place, true), place, rand.New(rand.NewPCG(1, 1)))
		s.machines[0].start()
		s.machines[1].start()
		s.awaitAdvice("wait for the first start of n3")
		s.machines[2].start()
	})
}

func TestTheBackupIsNeededWhileANodeIsSilent(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.dependOnBackup()
		s.useArchive(longKeep)
		s.awaitAdvice("")
		s.machines[2].kill()
		s.requireBackupNeeded("a node is silent")
		s.machines[2].start()
	})
}

func TestTheBackupIsNeededUntilTheStandbyHasReadTheArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.dependOnBackup()
		vault := s.useArchive(8 * time.Second)
		s.awaitAdvice("")
		lagging := &archivetest.Memory{}
		for name, marker := range vault.Under("markers/") {
			lagging.Replace(name, marker)
		}
		r := &regions{scenario: s}
		for range 3 {
			m := r.growStandby()
			m.vault.Store(lagging)
			defer m.wait()
			defer m.kill()
		}
		r.awaitStandby()
		s.requireBackupNeeded("the standby's copy of the archive has only the marker")
		for name, bundle := range vault.Bundles() {
			lagging.Replace(name, bundle)
		}
		s.awaitAdvice("")
	})
}

func (s *scenario) tryBackup(via *machine, take func(context.Context, recantpb.BackupsClient) (*backup.Backup, error)) (*backup.Backup, error) {
	return callService(via, recantpb.NewBackupsClient, func(c recantpb.BackupsClient, ctx context.Context, _ bool, _ ...grpc.CallOption) (*backup.Backup, error) {
		return take(context.WithoutCancel(ctx), c)
	}, false)
}

func TestImagesGiveUpOnAHungArchiveAsAReadDoes(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(time.Second)
		place, _ := s.newPlace()
		b := s.backUpTo(place, false)
		vault.Set(archivetest.Silent)
		began := time.Now()
		_, err := s.tryBackup(s.machines[0], func(ctx context.Context, c recantpb.BackupsClient) (*backup.Backup, error) {
			return backup.TakeImages(ctx, c, b, true, &backup.Progress{})
		})
		if took := time.Since(began); err == nil || took > 30*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		vault.Set(archivetest.Sound)
	})
}

func TestARegionThatWasLeftBehindAddsNoBackup(t *testing.T) {
	inRegions(t, longLogs(1), func(r *regions) {
		take := func(via *machine, place shelf.Shelf, full bool) (*backup.Backup, error) {
			return r.tryBackup(via, func(ctx context.Context, c recantpb.BackupsClient) (*backup.Backup, error) {
				return backup.Take(ctx, c, place, full, &backup.Progress{})
			})
		}
		old := r.machines
		place, dir := r.newPlace()
		r.write(old[0], 3)
		r.backUpTo(place, false)
		r.awaitStandby()
		r.cut(old, r.standby)
		r.takeOver(r.standby[0], recantpb.TokensKeep)
		r.write(r.machines[0], 3)
		current := r.backUpTo(place, false)
		time.Sleep(time.Second)
		for _, full := range []bool{false, true} {
			if _, err := take(old[0], place, full); !strings.Contains(fmt.Sprint(err), "left behind") {
				t.Errorf("with full %v, the old region's backup gives %v", full, err)
			}
		}

		// One that overlapped the other region's, or an earlier release, may have got in all the same.
		aside, asideDir := r.newPlace()
		_, err := take(old[0], aside, false)
		r.must(err)
		for _, section := range []string{"backups", "series"} {
			names, err := filepath.Glob(filepath.Join(asideDir, section, "*"))
			r.must(err)
			r.must(os.Rename(names[0], filepath.Join(dir, section, filepath.Base(names[0]))))
		}
		if _, err := backup.Open(r.t.Context(), place, 0, current.Key()); !strings.Contains(fmt.Sprint(err), current.Cut().String()) {
			t.Errorf("picking the newest gives %v", err)
		}
	})
}
