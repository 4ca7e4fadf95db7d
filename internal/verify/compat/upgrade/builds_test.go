// Package upgrade_test moves clusters of real processes from one build to another.
package upgrade_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/local"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	root          = "../../../.."
	firstRelease  = "2c32cb6"
	secondRelease = "8c464cd"
	thirdRelease  = "f380cd7"
	fourthRelease = "7aaba1c5"
	lastRelease   = "26751c39"
	lastFormat    = 5
	newestFormat  = 6
)

// upgrade kills any node that runs, and starts all with a build and --upgrade.
func (s site) upgrade(b build) {
	s.t.Helper()
	s.killAll()
	s.run(b, "local", "up", "--upgrade")
	s.awaitWhole(s.dial(s.Token), lastFormat)
}

// upgrading returns the site, with --upgrade for each node that it starts.
func (s site) upgrading() site {
	s.Cluster = must(local.Open(s.Dir))
	s.Upgrade = true
	return s
}

// build is the path of a program.
type build string

// programs is a folder for the builds, each of which is made once.
var (
	programs string
	built    sync.Map
)

func TestMain(m *testing.M) {
	programs = must(os.MkdirTemp("", "recant-builds"))
	defer os.RemoveAll(programs)
	m.Run()
}

func compileOnce(t *testing.T, name string, source func() string) build {
	if testing.Short() {
		t.Skip("it builds whole programs")
	}
	program := filepath.Join(programs, name, "recant")
	once, _ := built.LoadOrStore(name, sync.OnceValues(func() ([]byte, error) {
		cmd := exec.Command("go", "build", "-buildvcs=false", "-trimpath", "-o", program, "./cmd/recant")
		cmd.Dir = source()
		return cmd.CombinedOutput()
	}))
	if out, err := once.(func() ([]byte, error))(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return build(program)
}

func compile(t *testing.T) build {
	return compileOnce(t, "this", func() string { return root })
}

func compileRelease(t *testing.T, commit string) build {
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("it needs a git clone that has %s: %v", commit, err)
	}
	return compileOnce(t, commit, func() string {
		archive, source := must(exec.Command("git", "-C", root, "archive", "--format=zip", commit).Output()), t.TempDir()
		check(os.CopyFS(source, must(zip.NewReader(bytes.NewReader(archive), int64(len(archive))))))
		return source
	})
}

// site is a local cluster.
type site struct {
	*local.Cluster
	t *testing.T
}

func up(t *testing.T, b build, flags ...string) site {
	s := site{&local.Cluster{Dir: t.TempDir()}, t}
	s.run(b, append([]string{"local", "up", "--base-port", strconv.Itoa(must(local.FreePorts(9)))}, flags...)...)
	s.Cluster = must(local.Open(s.Dir))
	t.Cleanup(func() {
		for _, n := range s.Nodes {
			check(s.Kill(n.Name))
			if t.Failed() {
				t.Logf("%s", must(os.ReadFile(s.LogPath(n.Name))))
			}
		}
	})
	return s
}

// try runs a command of the build on the cluster.
func (s site) try(b build, args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), string(b), args...)
	cmd.Env = append(os.Environ(), "RECANT_DIR="+s.Dir)
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("recant %q: %w: %s", args, err, exit.Stderr)
	}
	return string(bytes.TrimSpace(out)), err
}

func (s site) run(b build, args ...string) string { return must(s.try(b, args...)) }

// restart stops a node cleanly, and starts it with a build.
func (s site) restart(name string, b build) error {
	check(s.Stop(s.t.Context(), name))
	s.Binary = string(b)
	return s.Start(s.t.Context(), name, 0)
}

func (s site) dial(token string) *client.Client {
	c := must(client.Dial(s.t.Context(), client.Config{Addrs: s.Addrs(), Token: token, RetryFor: time.Minute}))
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s site) eventually(what string, holds func() bool) {
	s.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.t.Fatalf("after a minute, it is not so that %s", what)
		}
	}
}

// awaitWhole waits until every replica takes part, in a format.
func (s site) awaitWhole(c *client.Client, format uint32) {
	s.t.Helper()
	s.eventually(fmt.Sprint("the cluster is whole in format ", format), func() bool {
		status := must(c.Service().Status(s.t.Context(), &pb.StatusRequest{}))
		return status.Format == format && !slices.ContainsFunc(append(status.Groups, status.Control), func(g *pb.GroupStatus) bool {
			return g.Leader == "" || slices.ContainsFunc(g.Replicas, func(r *pb.ReplicaStatus) bool {
				return r.Format != format || r.State != "leader" && r.State != "follower"
			})
		})
	})
}

// countUp has writers raise counters by conditional writes, until stop. That returns the counts that were acknowledged.
func countUp(t *testing.T, c *client.Client) (stop func() map[string]int) {
	counting, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	var writers sync.WaitGroup
	var counts [8]int
	key := func(i int) string { return fmt.Sprint("counter/", i) }
	for i := range counts {
		writers.Go(func() {
			for version := client.Version(0); counting.Err() == nil; counts[i]++ {
				var err error
				if version, err = c.Put(t.Context(), client.Write{Key: key(i), Value: fmt.Append(nil, counts[i]+1), IfVersion: version}); err != nil {
					t.Errorf("%s: %v", key(i), err)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return func() map[string]int {
		cancel()
		writers.Wait()
		byKey := map[string]int{}
		for i, count := range counts {
			byKey[key(i)] = count
		}
		return byKey
	}
}

func wantCounted(t *testing.T, c *client.Client, counts map[string]int) {
	for key, count := range counts {
		seen := 0
		for change, err := range c.Audit(t.Context(), &pb.AuditRequest{Keys: []string{key}}) {
			if seen++; string(must(change, err).Value) != strconv.Itoa(seen) {
				t.Fatalf("change %d of %s is %s", seen, key, change.Value)
			}
		}
		if seen != count || count == 0 {
			t.Errorf("%s has %d changes, and %d were acknowledged", key, seen, count)
		}
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// killAll ends every node at nearly one instant.
func (s site) killAll() {
	for _, n := range s.Nodes {
		if must(s.Running(n.Name)) {
			check(s.Signal(n.Name, syscall.SIGKILL))
		}
	}
	for _, n := range s.Nodes {
		check(s.Kill(n.Name))
	}
}

// startWith runs a node with more flags, until the test ends.
func (s site) startWith(b build, name string, flags ...string) {
	ctx, cancel := context.WithCancel(s.t.Context())
	cmd := exec.CommandContext(ctx, string(b), append([]string{"node", "--dir", filepath.Join(s.Dir, name), "--cache=64MiB"}, flags...)...)
	check(cmd.Start())
	s.t.Cleanup(func() { cancel(); _ = cmd.Wait() })
}
