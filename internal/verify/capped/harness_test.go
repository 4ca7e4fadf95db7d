package capped_test

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

var program = flag.String("program", "", "a build of recant to run (default this source)")

func compile(t *testing.T) string {
	if testing.Short() {
		t.Skip("it builds the whole program")
	}
	if *program != "" {
		return *program
	}
	path := filepath.Join(t.TempDir(), "recant")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-trimpath", "-o", path, "../../../cmd/recant").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

func dial(t *testing.T, cluster *local.Cluster) *client.Client {
	c := must(client.Dial(t.Context(), client.Config{Addrs: cluster.Addrs(), Token: cluster.Token, RetryFor: time.Minute}))
	t.Cleanup(func() { _ = c.Close() })
	return c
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
