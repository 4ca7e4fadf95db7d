package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestTheLastReleaseReadsOnlyBackupsFromBeforeTheFinalize(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, lastRelease), compile(t)
	s, place := up(t, last), t.TempDir()
	checkBackup := []string{"backup", "check", place, "--any-signer"}
	s.run(last, "put", "before", "1")
	s.killAll()
	for _, name := range []string{"n1", "n2", "n3"} {
		check(s.restart(name, next))
	}
	c := s.dial(s.Token)
	s.awaitWhole(c, lastFormat)
	s.run(next, "backup", "create", place)
	s.run(last, checkBackup...)

	s.run(next, "cluster", "finalize")
	s.awaitWhole(c, newestFormat)
	s.run(next, "backup", "create", place)
	s.run(next, "backup", "check", place, "--any-signer")
	if _, err := s.try(last, checkBackup...); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", newestFormat)) {
		t.Errorf("the last release's check gave %v", err)
	}
}
