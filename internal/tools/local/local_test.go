package local_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/cli"
	"github.com/harbor-mutual/recant/internal/tools/local"
)

// TestMain lets this test's binary serve as the nodes' program.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Main())
	}
	m.Run()
}

func up(t *testing.T, o local.Options) *local.Cluster {
	t.Helper()
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	c, err := local.Up(t.Context(), o)
	must(t, err)
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			must(t, c.Kill(node.Name))
		}
	})
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got the error %v, want one with %q", err, text)
	}
}

func wantRunning(t *testing.T, c *local.Cluster, name string, want bool) {
	t.Helper()
	if running, err := c.Running(name); err != nil || running != want {
		t.Fatalf("%s: running is %v (%v), want %v", name, running, err, want)
	}
}

func TestEveryShardTakesWritesAndTheFileIsCurrent(t *testing.T) {
	t.Parallel()
	c := up(t, local.Options{})
	conn, err := client.Dial(t.Context(), client.Config{Addrs: c.Addrs(), Token: c.Token, RetryFor: -1})
	must(t, err)
	defer conn.Close()
	writes := make([]client.Write, 5000)
	for i := range writes {
		writes[i] = client.Write{Op: client.OpPut, Key: fmt.Sprint("k", i), Value: []byte("1")}
	}
	for _, result := range conn.Write(t.Context(), writes) {
		must(t, result.Err)
	}

	// Each node is killed from outside and started at once, as if by a command of its own.
	var restarts sync.WaitGroup
	for i, node := range c.Nodes {
		restarts.Go(func() {
			own, err := local.Open(c.Dir)
			if err == nil {
				err = errors.Join(syscall.Kill(node.PID, syscall.SIGKILL), own.Start(t.Context(), node.Name, 0))
			}
			if err != nil || own.Nodes[i].PID == node.PID {
				t.Errorf("%s was not restarted: %v", node.Name, err)
				return
			}
			c.Nodes[i].PID = own.Nodes[i].PID
		})
	}
	restarts.Wait()

	want := map[string]any{"token": c.Token, "nodes": []any{}}
	for _, n := range c.Nodes {
		want["nodes"] = append(want["nodes"].([]any), map[string]any{
			"name": n.Name, "http": n.HTTP, "grpc": n.GRPC, "pid": float64(n.PID), "data": filepath.Join(c.Dir, n.Name, "data"),
		})
	}
	path := filepath.Join(c.Dir, "cluster.json")
	text, err := os.ReadFile(path)
	must(t, err)
	var got map[string]any
	must(t, json.Unmarshal(text, &got))
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info.Mode(), err)
	}
}

func TestUpStartsOnlyWhatIsDown(t *testing.T) {
	t.Parallel()
	c := up(t, local.Options{})
	must(t, c.Signal("n2", syscall.SIGSTOP))
	wantRunning(t, c, "n2", true)
	must(t, c.Stop(t.Context(), "n2"))
	wantRunning(t, c, "n2", false)

	again := up(t, local.Options{Dir: c.Dir})
	for i, node := range again.Nodes {
		if restarted := node.PID != c.Nodes[i].PID; restarted != (node.Name == "n2") {
			t.Errorf("%s: restarted is %v", node.Name, restarted)
		}
	}
}

func TestAReusedPIDIsNotSignalled(t *testing.T) {
	t.Parallel()
	c := up(t, local.Options{Nodes: 1})
	must(t, c.Kill("n1"))
	bystander := exec.Command("cat")
	input, err := bystander.StdinPipe()
	must(t, err)
	must(t, bystander.Start())
	must(t, os.WriteFile(filepath.Join(c.Dir, "n1", "pid"), fmt.Append(nil, bystander.Process.Pid), 0o600))
	c.Nodes[0].PID = bystander.Process.Pid

	must(t, errors.Join(c.Kill("n1"), c.Down(t.Context())))

	must(t, errors.Join(input.Close(), bystander.Wait()))
}

func TestATakenPort(t *testing.T) {
	t.Parallel()
	c := up(t, local.Options{Nodes: 1})
	must(t, c.Kill("n1"))
	squatter, err := net.Listen("tcp", c.Nodes[0].GRPC)
	must(t, err)
	defer squatter.Close()
	wantError(t, c.Start(t.Context(), "n1", 0), c.Nodes[0].GRPC)

	// A new cluster is not created on ports that it cannot have.
	dir := t.TempDir()
	_, err = local.Up(t.Context(), local.Options{Dir: dir, BasePort: squatter.Addr().(*net.TCPAddr).Port})
	wantError(t, err, "a port is taken")
	up(t, local.Options{Dir: dir, Nodes: 1})
}

func TestANodeThatDiesAtStartFailsUpWithItsLog(t *testing.T) {
	t.Parallel()
	c := up(t, local.Options{})
	must(t, c.Down(t.Context()))
	must(t, os.WriteFile(filepath.Join(c.Dir, "n2", "node.json"), []byte("garbage"), 0o600))

	_, err := local.Up(t.Context(), local.Options{Dir: c.Dir})

	wantError(t, err, "n2: exited")
	wantError(t, err, "node.json")
	for _, node := range c.Nodes {
		wantRunning(t, c, node.Name, false)
	}
}

func TestBadOptionsCreateNothing(t *testing.T) {
	t.Parallel()
	for _, o := range []local.Options{
		{Nodes: -1}, {Nodes: local.MaxNodes + 1}, {BasePort: 65530}, {BasePort: -1}, {Shards: 1 << 20}, {Replicas: 2},
		{Cores: "3-1"}, {Cores: "0-99999999999"}, {Cores: "0,"}, {Cores: "all"},
	} {
		o.Dir = t.TempDir()
		_, err := local.Up(t.Context(), o)
		if entries, _ := os.ReadDir(o.Dir); err == nil || len(entries) > 0 {
			t.Errorf("%+v: got the error %v and the files %v", o, err, entries)
		}
	}
}

func TestCoresHoldAcrossARestart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("affinity is for Linux")
	}
	allowed := func(pid any) string {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%v/status", pid))
		must(t, err)
		_, rest, _ := strings.Cut(string(status), "Cpus_allowed_list:")
		return strings.Fields(rest)[0]
	}
	ours := allowed("self")
	core := strings.FieldsFunc(ours, func(r rune) bool { return r == '-' || r == ',' })[0]
	c, err := local.Open(up(t, local.Options{Nodes: 1, Cores: core}).Dir)
	must(t, err)
	must(t, errors.Join(c.Kill("n1"), c.Start(t.Context(), "n1", 0)))

	arguments, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.Nodes[0].PID))
	must(t, err)
	if got := allowed(c.Nodes[0].PID); got != core || !strings.Contains(string(arguments), "--cores=1\x00") {
		t.Errorf("the node has the cores %s, want %s with --cores=1", got, core)
	}
	if got := allowed("self"); got != ours {
		t.Errorf("the caller's cores went from %s to %s", ours, got)
	}
}
