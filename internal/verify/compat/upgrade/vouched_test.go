package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// loseTwo destroys n2 and n3, and starts stand-ins. It returns where n3's folder now is, which has a write that n1 lacks.
func (s site) loseTwo(b build) (oldFolder string) {
	check(s.Stop(s.t.Context(), "n1"))
	for i := range 5 { // the later ones tell n3 that the first is committed
		s.run(b, "put", fmt.Sprint("lost/", i), "1")
	}
	oldFolder = filepath.Join(s.t.TempDir(), "n3")
	for _, name := range []string{"n2", "n3"} {
		check(s.Stop(s.t.Context(), name))
		check(os.Rename(filepath.Join(s.Dir, name), filepath.Join(filepath.Dir(oldFolder), name)))
		s.run(b, "stand-in", name, "--from", filepath.Join(s.Dir, "n1"), "--dir", filepath.Join(s.Dir, name))
	}
	for _, n := range s.Nodes {
		check(s.restart(n.Name, b))
	}
	return oldFolder
}

// The folders have stand-ins' identities, skipped terms and a branch of the layout.
func TestFoldersThatTheSecondReleaseVouchedForGoOn(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, secondRelease), compile(t)
	s := up(t, last)
	c := s.dial(s.Token)
	s.run(last, "put", "before", "1")
	s.awaitWhole(c, 2)
	oldFolder := s.loseTwo(last)
	s.eventually("the vouch has made the cluster whole", func() bool {
		_, _ = s.try(last, "cluster", "vouch", "--all", "--reason", "burned") // it does nothing until the replicas wait
		_, err := s.try(last, "cluster", "status", "--wait-whole", "1s")
		return err == nil
	})
	s.run(last, "put", "since", "2")
	s.eventually("the layout has a branch", func() bool {
		layout, _ := os.ReadFile(filepath.Join(s.Dir, "n1", "layout"))
		return strings.Contains(string(layout), `"branches"`)
	})
	s.upgrade(next)

	folder := filepath.Join(s.Dir, "n3")
	check(s.Stop(t.Context(), "n3"))
	check(os.RemoveAll(folder))
	check(os.Rename(oldFolder, folder))
	check(s.restart("n3", next))
	s.eventually("the disk that the vouch gave up is fenced, and keeps its write", func() bool {
		status, _ := s.try(next, "cluster", "status")
		return strings.Contains(status, "n3 is fenced") && strings.Contains(status, "holds committed writes")
	})

	// A recovery needs no finalize first, which a node that is down would prevent.
	plan := must(c.Service().PlanRecovery(t.Context(), &pb.PlanRecoveryRequest{}))
	if !plan.Finalizes || plan.Loses {
		t.Fatalf("the plan is %v", plan)
	}
	s.run(next, "cluster", "recover", "--apply", plan.Id, "--reason", "go on")
	check(s.Stop(t.Context(), "n3"))
	check(os.RemoveAll(must(s.Node("n3")).Data))
	check(s.restart("n3", next))
	s.run(next, "cluster", "status", "--wait-whole", "1m")
	s.awaitWhole(c, newestFormat)
	if before, since := s.run(next, "get", "before"), s.run(next, "get", "since"); before != "1" || since != "2" {
		t.Errorf("the records are %s and %s", before, since)
	}
}
