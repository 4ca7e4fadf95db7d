package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/node"
)

const (
	pollEvery = 10 * time.Millisecond
	// startTimeout allows for replaying a full replication log on a slow disk.
	startTimeout = 2 * time.Minute
	// releaseTimeout allows for the sockets of a process that has just died to close.
	releaseTimeout = time.Second
	probeTimeout   = time.Second

	logTailLines = 15
	logTailBytes = 8 << 10

	maxReasonBytes = 8 << 10
)

var (
	// ErrRunning means that a node was not started because it is running already.
	ErrRunning = errors.New("already running")
	errExited  = errors.New("exited")
)

// Start starts a stopped node, with its wall clock shifted by clockOffset, and returns once it
// listens. The node's data folder may be empty or missing.
func (c *Cluster) Start(ctx context.Context, name string, clockOffset time.Duration) error {
	// A node that was killed a moment ago may not have gone yet. It either answers or exits.
	if err := c.await(ctx, name, "/healthz"); err == nil {
		return fmt.Errorf("%s is %w", name, ErrRunning)
	} else if !errors.Is(err, errExited) {
		return err
	}
	// Without this check, another cluster on the same ports would answer for the node.
	err := poll(ctx, releaseTimeout, func() (bool, error) {
		err := tryListening(c.launch.Addrs[name])
		return err == nil, err
	})
	if err == nil {
		err = c.locked(func() error { return c.spawn(name, clockOffset) })
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	c.awaitFetch(ctx, name)
	if err := c.await(ctx, name, "/healthz"); err != nil {
		return errors.Join(err, c.Kill(name))
	}
	return nil
}

// awaitFetch waits, with no limit, while a running node loads its backup.
func (c *Cluster) awaitFetch(ctx context.Context, name string) {
	for node.Fetching(vfs.Default, filepath.Join(c.Dir, name)) {
		if running, _ := c.Running(name); !running || !wait.Sleep(ctx, pollEvery) { // await says what is wrong
			return
		}
	}
}

// spawn starts the process and hands it the lock on its PID file. The caller holds the folder's lock.
func (c *Cluster) spawn(name string, clockOffset time.Duration) error {
	pid, err := os.OpenFile(filepath.Join(c.Dir, name, pidFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer pid.Close()
	if err := unix.Flock(int(pid.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return ErrRunning
	} else if err != nil {
		return err
	}
	if err := pid.Truncate(0); err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	listed, sharers := c.coresOf(name)
	cores, err := parseCores(listed)
	if err != nil {
		return err
	}
	cmd, err := c.command(name, clockOffset, (len(cores)+sharers-1)/sharers)
	if err != nil {
		return err
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pid}
	if err := startOn(cores, cmd); err != nil {
		return err
	}
	go cmd.Wait() //nolint:errcheck // It only reaps the process; the log says why that ended.
	if _, err = pid.WriteString(strconv.Itoa(cmd.Process.Pid) + "\n"); err == nil {
		err = c.recordPID(name, cmd.Process.Pid)
	}
	if err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

func (c *Cluster) command(name string, clockOffset time.Duration, cores int) (cmd *exec.Cmd, err error) {
	binary := c.Binary
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	cache, err := node.DefaultCacheBytes(len(c.Nodes))
	if err != nil {
		return nil, err
	}
	heap, err := node.HeapLimit(len(c.Nodes), cache)
	if err != nil {
		return nil, err
	}
	args := []string{"node", "--dir", filepath.Join(c.Dir, name), fmt.Sprint("--cache=", cache)}
	if cores > 0 {
		args = append(args, fmt.Sprint("--cores=", cores))
	}
	if c.Upgrade {
		args = append(args, "--upgrade")
	}
	if clockOffset != 0 {
		args = append(args, "--clock-offset="+clockOffset.String())
	}
	cmd = exec.Command(binary, append(args, c.launch.NodeArgs...)...)
	cmd.Env = append([]string{fmt.Sprint("GOMEMLIMIT=", heap)}, os.Environ()...) // a later one wins
	if c.justMade {
		cmd.Env = append(cmd.Env, node.JustMadeVariable+"=1")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd, nil
}

// await returns once the node answers a probe with 200, or has exited.
func (c *Cluster) await(ctx context.Context, name, path string) error {
	return c.watch(ctx, name, path, func(error) {})
}

// watch is await for a caller that sees each probe's result.
func (c *Cluster) watch(ctx context.Context, name, path string, see func(error)) error {
	node, err := c.Node(name)
	if err != nil {
		return err
	}
	err = poll(ctx, startTimeout, func() (bool, error) {
		if running, err := c.Running(name); err != nil {
			return true, err
		} else if !running {
			return true, errExited
		}
		err := probe(ctx, node.HTTP+path)
		if err != nil && strings.Contains(err.Error(), name+" "+cluster.StandsBy) { // it is as ready as it will be
			err = nil
		}
		see(err)
		return err == nil, err
	})
	if err != nil {
		return fmt.Errorf("%s: %w%s", name, err, c.logTail(name))
	}
	return nil
}

// poll calls check until it is done, and returns its error. If time runs out first, that error
// says what was still missing.
func poll(ctx context.Context, limit time.Duration, check func() (done bool, err error)) error {
	deadline := time.Now().Add(limit)
	for {
		done, err := check()
		if done {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", limit, err)
		}
		if !wait.Sleep(ctx, pollEvery) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func probe(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	req.Close = true
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(reply.Body, maxReasonBytes)) // a part of the reason will do
	var refusal struct{ Error struct{ Message string } }
	if json.Unmarshal(why, &refusal) == nil && refusal.Error.Message != "" {
		why = []byte(refusal.Error.Message)
	}
	return fmt.Errorf("%s says %s: %s", url, reply.Status, strings.TrimSpace(string(why)))
}

// logTail returns the end of a node's log, to follow an error message, or "" if it has none.
func (c *Cluster) logTail(name string) string {
	log, err := os.Open(c.LogPath(name))
	if err != nil {
		return ""
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // a shorter log is read from its start
	text, err := io.ReadAll(log)
	if err != nil || len(text) == 0 {
		return ""
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return fmt.Sprintf("\n%s ends with:\n  %s", log.Name(), strings.Join(lines[max(0, len(lines)-logTailLines):], "\n  "))
}
