// Package capped runs clusters of real processes for tests, whose nodes die if they take too much memory.
package capped

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/harbor-mutual/recant/internal/tools/local"
)

var (
	nodeMiB  = flag.Int("node-mib", 3072, "the memory of each capped node")
	basePort = flag.Int("base-port", 0, "the first port of a capped cluster (default any free ones)")
)

// CacheFlag gives a node a cache that fits in the cap.
const CacheFlag = "--cache=256MiB"

// Program returns one that runs the given build of recant within the cap.
func Program(t testing.TB, build string) string {
	path := filepath.Join(t.TempDir(), "capped")
	script := fmt.Sprintf("#!/bin/sh\nulimit -c 0 && ulimit -d %d && GOMEMLIMIT=%dMiB exec '%s' \"$@\"\n", *nodeMiB<<10, *nodeMiB*6/10, build)
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

// Up starts three nodes of a build. The test fails unless they all still run at its end.
func Up(t testing.TB, build string) *local.Cluster {
	c, err := local.Up(t.Context(), local.Options{Dir: t.TempDir(), Binary: Program(t, build), BasePort: *basePort, NodeArgs: []string{CacheFlag}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, n := range c.Nodes {
			if running, err := c.Running(n.Name); !running {
				t.Errorf("%s has died (%v)", n.Name, err)
			}
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID)) // only Linux has it
			t.Logf("%s: %s", n.Name, regexp.MustCompile(`VmHWM.*`).Find(status))
		}
		for _, n := range c.Nodes {
			if err := c.Kill(n.Name); err != nil {
				t.Error(err)
			}
			if log, _ := os.ReadFile(c.LogPath(n.Name)); t.Failed() {
				t.Logf("%.30000s", log)
			}
		}
	})
	return c
}
