package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func TestTheScrubGoesOnPastBundlesThatAreRefused(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(5 * time.Second)
		time.Sleep(10 * time.Second)
		names := slices.Sorted(maps.Keys(vault.Bundles()))
		vault.Refuse(names...)
		s.awaitAdvice("cannot be read")
		s.await(func() error {
			log := s.diary.String()
			if i := slices.IndexFunc(names, func(name string) bool { return !strings.Contains(log, name) }); i >= 0 {
				return fmt.Errorf("nothing names %s", names[i])
			}
			return nil
		})
		vault.Refuse()
		s.awaitAdvice("")
	})
}

func TestAnOutageOfTheArchiveIsBlamedOnNoBundle(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(5 * time.Second)
		for i := range 40 {
			vault.Set(archivetest.Down)
			time.Sleep(time.Duration(1+i*i) * time.Millisecond)
			vault.Set(archivetest.Sound)
			time.Sleep(200 * time.Millisecond)
		}
		if log := s.diary.String(); strings.Contains(log, "does not give a bundle") || !strings.Contains(log, "connection refused") {
			t.Error("the log should tell of the outage, and of no bundle")
		}
	})
}
