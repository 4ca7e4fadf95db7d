//go:build unix

package cli_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/tools/cli"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"recant": func() { os.Exit(cli.Main()) }})
}

// TestScripts runs the program, and its nodes, as real processes.
func TestScripts(t *testing.T) {
	slow.Test(t)
	testscript.Run(t, testscript.Params{
		Dir: "testdata", RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			dir := filepath.Join(env.WorkDir, "cluster")
			env.Setenv("RECANT_DIR", dir)
			env.Defer(func() { killCluster(t, dir) })
			// Ports that a command draws are reserved only while it runs, so a script that stops nodes uses these.
			// Nodes that it adds take the ports that follow the first three nodes', so there are enough for five.
			port, err := local.FreePorts(15)
			env.Setenv("PORT", strconv.Itoa(port))
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "capture": capture, "certify": certify, "freeports": freePorts, "synced": synced},
		Condition: func(name string) (bool, error) {
			if name != "tracing" {
				return false, errors.New("no such condition")
			}
			return canTrace(), nil
		},
	})
}

func killCluster(t *testing.T, dir string) {
	c, err := local.Open(dir)
	if err != nil {
		return
	}
	for _, node := range c.Nodes {
		if err := c.Kill(node.Name); err != nil {
			t.Error(err)
		}
	}
}

// exits CODE PROGRAM ARGS... runs a program and checks its exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err, code := ts.Exec(args[1], args[2:]...), 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("the exit code is %d, want %s", code, args[0])
	}
}

// capture NAME FILE PATTERN sets a variable to the pattern's group in a file, stdout or stderr.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[2]).FindStringSubmatch(ts.ReadFile(args[1]))
	if match == nil {
		ts.Fatalf("no match for %s", args[2])
	}
	ts.Setenv(args[0], match[1])
}

// freeports NAME... sets each variable to the first of three free ports in a row.
func freePorts(ts *testscript.TestScript, _ bool, names []string) {
	base, err := local.FreePorts(3 * len(names))
	ts.Check(err)
	for i, name := range names {
		ts.Setenv(name, strconv.Itoa(base+3*i))
	}
}
