package upgrade_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func TestALoadedClusterRollsForwardAndBack(t *testing.T) {
	slow.Test(t)
	last, next := compileRelease(t, lastRelease), compile(t)
	s := up(t, last)
	c := s.dial(s.Token)
	stop := countUp(t, c)
	roll := func(b build, names ...string) {
		for _, name := range names {
			check(s.restart(name, b))
			s.awaitWhole(c, lastFormat)
		}
	}

	roll(next, "n1", "n2")
	if _, err := s.try(next, "cluster", "finalize"); err == nil || !strings.Contains(err.Error(), "n3 runs") {
		t.Errorf("a finalize among mixed builds gave %v", err)
	}
	// Mixed builds undo together.
	good := must(c.Put(t.Context(), client.Write{Key: "policy/1", Value: []byte("100")}))
	must(c.Put(t.Context(), client.Write{Key: "policy/1", Value: []byte("1000"), IfVersion: good, Run: "bad"}))
	s.run(last, "rollback", "start", "--run", "bad")
	if value := must(c.Get(t.Context(), "policy/1")).Value; string(value) != "100" {
		t.Errorf("the policy is %s after the rollback", value)
	}
	roll(next, "n3")
	if status := s.run(next, "cluster", "status"); !strings.Contains(status, "recant cluster finalize") {
		t.Errorf("the status does not say to finalize:\n%s", status)
	}
	roll(last, "n3", "n2", "n1")
	roll(next, "n1", "n2", "n3")

	check(s.Stop(t.Context(), "n2"))
	if _, err := s.try(next, "cluster", "finalize"); err == nil || !strings.Contains(err.Error(), "n2 is down") {
		t.Errorf("a finalize with a node down gave %v", err)
	}
	roll(next, "n2")
	s.run(next, "cluster", "finalize")
	s.awaitWhole(c, newestFormat)

	// Now the earlier build is refused: by its own folder and, if that has forgotten, by the others.
	refusal := fmt.Sprint("the cluster is in format ", newestFormat)
	if err := s.restart("n1", last); err == nil || !strings.Contains(err.Error(), refusal) {
		t.Errorf("the earlier build started on a finalized folder: %v", err)
	}
	check(os.RemoveAll(must(s.Node("n1")).Data))
	check(os.Remove(filepath.Join(s.Dir, "n1", "layout")))
	s.wantRefusedByPeers("n1", last)
	check(os.Remove(s.LogPath("n1")))                                                        // or the first refusal would pass for this one
	if err := s.restart("n1", last); err != nil && !strings.Contains(err.Error(), refusal) { // it may hear so at once
		t.Fatal(err)
	}
	s.eventually("n1 is told of the format, and exits", func() bool { return s.hasLogged("n1", refusal) && !must(s.Running("n1")) })
	check(s.restart("n1", next))
	s.awaitWhole(c, newestFormat)

	wantCounted(t, c, stop())
	for _, n := range must(c.Service().Status(t.Context(), &pb.StatusRequest{})).Nodes {
		if n.Release == "" || n.OldestFormat != lastFormat || n.NewestFormat != newestFormat {
			t.Errorf("the status has %v", n)
		}
	}
}

func (s site) hasLogged(name, words string) bool {
	return strings.Contains(string(must(os.ReadFile(s.LogPath(name)))), words)
}

// wantRefusedByPeers runs a node that listens where its peers cannot bring it the layout, which would end it before it had called them.
func (s site) wantRefusedByPeers(name string, b build) {
	log := must(os.Create(s.LogPath(name)))
	defer log.Close()
	cmd := exec.CommandContext(s.t.Context(), string(b), "node", "--dir", filepath.Join(s.Dir, name), "--cache=32MiB", "--listen=127.0.0.2")
	cmd.Stderr = log
	check(cmd.Start())
	s.eventually(name+" says why it is alone", func() bool { return s.hasLogged(name, "shares no format") })
	check(cmd.Process.Signal(os.Interrupt))
	check(cmd.Wait())
}
