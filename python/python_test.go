// Package python_test runs the Python client's tests against a real cluster.
package python_test

import (
	"bufio"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unittest starts a cluster, and returns the command that runs one class of tests on it.
func unittest(t *testing.T, class string) (*nodetest.Cluster, *exec.Cmd) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("there is no python3")
	}
	for _, source := range []string{"recant.py", "test_recant.py", "test_runs.py"} {
		_, err := os.ReadFile(source) // so that a change to it voids the cached result
		check(t, err)
	}
	cluster := nodetest.Start(t, 3)
	var urls []string
	for _, node := range cluster.Layout.Nodes {
		urls = append(urls, node.URL())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	// -S leaves out everything but the standard library.
	cmd := exec.CommandContext(ctx, "python3", "-B", "-S", "-m", "unittest", class)
	cmd.Env = append(os.Environ(), "RECANT_ADDR="+strings.Join(urls, ","), "RECANT_TOKEN="+cluster.Token)
	cmd.Stderr = t.Output()
	return cluster, cmd
}

func TestTheClient(t *testing.T) {
	slow.Test(t)
	cluster, cmd := unittest(t, "test_recant.Calm")
	// A node on loopback does not serve TLS itself.
	node, err := url.Parse(cluster.Layout.Nodes[0].URL())
	check(t, err)
	secure := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(node))
	defer secure.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	cmd.Env = append(cmd.Env, "RECANT_TLS_ADDR="+secure.URL, "RECANT_CA="+ca)
	check(t, cmd.Run())
}

func TestRouting(t *testing.T) {
	slow.Test(t)
	const shards = 509
	partitions, keys := recantpb.Partitions{"p/"}, map[string]uint32{}
	for size := range 100 {
		for _, form := range []string{"é%s", "p/{%s}/1", "q/{%s}/1", "p/}{%s", "p/{}{%s}", "p/{{%s}}"} {
			key := fmt.Sprintf(form, strings.Repeat("policy7", 15)[:size])
			keys[key] = partitions.ShardOf(key, shards)
		}
	}
	text, err := json.Marshal(map[string]any{"shards": shards, "partitions": partitions, "keys": keys})
	check(t, err)
	_, cmd := unittest(t, "test_recant.Routing")
	cmd.Env = append(cmd.Env, "RECANT_SHARDS="+string(text))
	check(t, cmd.Run())
}

func TestRecovering(t *testing.T) {
	_, cmd := unittest(t, "test_recant.Recovering")
	check(t, cmd.Run())
}

func TestTransactions(t *testing.T) {
	slow.Test(t)
	_, cmd := unittest(t, "test_recant.Transactions")
	check(t, cmd.Run())
}

func TestRuns(t *testing.T) {
	_, cmd := unittest(t, "test_runs.Runs")
	check(t, cmd.Run())
}

func TestEditsWhileNodesCrash(t *testing.T) {
	cluster, cmd := unittest(t, "test_recant.WhileNodesCrash")
	stdin, err := cmd.StdinPipe()
	check(t, err)
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	if bufio.NewScanner(stdout).Scan() {
		for i := range cluster.Layout.Nodes {
			time.Sleep(300 * time.Millisecond)
			cluster.Kill(i)
			time.Sleep(500 * time.Millisecond)
			cluster.Restart(i)
			cluster.AwaitReady(i)
		}
		fmt.Fprintln(stdin, "calm")
	}
	check(t, cmd.Wait())
}
