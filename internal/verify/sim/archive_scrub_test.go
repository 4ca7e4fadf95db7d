package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
)

func (s *scenario) requireAllRefusalsFound(vault *archivetest.Memory) {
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
}

func TestTheScrubGoesOnPastBundlesThatAreRefused(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(5 * time.Second)
		time.Sleep(10 * time.Second)
		s.requireAllRefusalsFound(vault)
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

func TestHeirsScrubTheirParentsBundlesOnce(t *testing.T) {
	slow.Test(t)
	sh := archiveShape()
	sh.groups = 1
	runScenario(t, sh, func(s *scenario) {
		const every, passes = 5 * time.Second, 3
		vault := s.age(every)
		s.splitInto(4)
		s.awaitGroups(4)
		s.write(s.machines[0], 200)
		time.Sleep(2 * every)
		var stored int64
		for _, bundle := range vault.Bundles() {
			stored += int64(len(bundle))
		}
		before := vault.Sent()
		if time.Sleep(passes * every); vault.Sent()-before > (passes+1)*stored {
			t.Errorf("%d passes over %d bytes read %d", passes, stored, vault.Sent()-before)
		}
		s.requireAllRefusalsFound(vault)
	})
}

func TestHeirsOnOneNodeReadTheirParentsBundlesBackOnce(t *testing.T) {
	sh := archiveShape()
	sh.groups = 1
	runScenario(t, sh, func(s *scenario) {
		for premium := range 40 {
			s.edit("clerk", premium)
		}
		s.splitInto(4)
		s.awaitGroups(4)
		s.write(s.machines[0], 40)
		time.Sleep(time.Minute)
		before, vault := s.machines[0].segments(), s.useArchive(time.Minute)
		s.awaitEviction(before/2, s.machines...)
		var stored int64
		for _, bundle := range vault.Bundles() {
			stored += int64(len(bundle))
		}
		// Each heir's leader reads back what it uploads, each node compares once, and one pass of the scrub has begun.
		if most := (4 + 3 + 1) * stored; vault.Sent() > most {
			s.t.Errorf("%d bytes were read of %d", vault.Sent(), stored)
		}
	})
}
