package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a node has to hand over and close its files before it is killed.
	stopTimeout = 20 * time.Second
	killTimeout = time.Minute
)

// Running reports whether a node's process is alive. A paused one is; a zombie is not.
func (c *Cluster) Running(name string) (running bool, err error) {
	err = c.withProcess(name, func(int) error {
		running = true
		return nil
	})
	return running, err
}

// Signal sends a signal to a node's process, if it has one.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	return c.withProcess(name, func(pid int) error {
		if err := unix.Kill(pid, signal); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("signal %s (process %d): %w", name, pid, err)
		}
		return nil
	})
}

// withProcess calls fn with the node's PID if it is alive. The kernel releases the PID file's lock
// when the process dies, so a PID that has since gone to another program is never passed on.
func (c *Cluster) withProcess(name string, fn func(pid int) error) error {
	if _, err := c.Node(name); err != nil {
		return err
	}
	return c.locked(func() error {
		file, err := os.Open(filepath.Join(c.Dir, name, pidFile))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		if err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); err == nil {
			// Closing is not enough: a child forked just now would share the lock until it execs.
			return unix.Flock(int(file.Fd()), unix.LOCK_UN)
		} else if !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		text, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil || pid <= 0 {
			return fmt.Errorf("%s is running, but %s does not hold its process ID", name, file.Name())
		}
		return fn(pid)
	})
}

// Stop asks a node to hand over and exit, and kills it if that takes too long or ctx ends.
// It returns once the process has gone.
func (c *Cluster) Stop(ctx context.Context, name string) error {
	if err := c.Signal(name, syscall.SIGTERM); err != nil {
		return err
	}
	if c.Signal(name, syscall.SIGCONT) == nil && c.awaitExit(ctx, name, stopTimeout) == nil {
		return nil
	}
	return c.Kill(name)
}

// Kill ends a node as a crash would, and returns once the process has gone.
func (c *Cluster) Kill(name string) error {
	if err := c.Signal(name, syscall.SIGKILL); err != nil {
		return err
	}
	return c.awaitExit(context.Background(), name, killTimeout)
}

func (c *Cluster) awaitExit(ctx context.Context, name string, limit time.Duration) error {
	return poll(ctx, limit, func() (bool, error) {
		running, err := c.Running(name)
		if running {
			return false, fmt.Errorf("%s is still running", name)
		}
		return true, err
	})
}

// Down stops every node. Their data stays.
func (c *Cluster) Down(ctx context.Context) error {
	errs := make([]error, len(c.Nodes))
	var stopping sync.WaitGroup
	for i, name := range c.names() {
		stopping.Go(func() { errs[i] = c.Stop(ctx, name) })
	}
	stopping.Wait()
	return errors.Join(errs...)
}
