package local

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
)

const (
	// stuckAfter lets a node that asks for an operator hear of the peer that was the last to start.
	stuckAfter = 2 * time.Second
	// fencedFor is ample for a fenced node to find the others serving, whereupon it goes on by itself.
	fencedFor = 30 * time.Second
)

// stuckError says that the nodes run, and that only an operator can make them ready.
type stuckError struct {
	why error
	dir string
}

func (e stuckError) Error() string {
	return fmt.Sprintf("%v\nThe nodes are left running. To see more, run: recant cluster status --dir %s", e.why, shell.Word(e.dir))
}

// awaitReady must be called once every node listens, as one that waits for a peer also asks for an operator.
func (c *Cluster) awaitReady(ctx context.Context, name string) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stuck, fenced := saidFor(epoch.NeedsOperator, stuckAfter), saidFor(name+" is fenced", fencedFor)
	err := c.watch(ctx, name, "/readyz", func(why error) {
		if stuck(why) || fenced(why) {
			giveUp(stuckError{fmt.Errorf("%s: %w", name, why), c.Dir})
		}
	})
	if cause := context.Cause(ctx); errors.As(cause, new(stuckError)) {
		return cause
	}
	return err
}

// saidFor returns a test of whether every error that it has been given for some time has had a text.
func saidFor(text string, span time.Duration) func(error) bool {
	since := time.Now()
	return func(err error) bool {
		if err == nil || !strings.Contains(err.Error(), text) {
			since = time.Now()
			return false
		}
		return time.Since(since) >= span
	}
}
