package term

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

func TestWorkThatIsHeldInEveryGroupDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		s := &Runner{log: slog.New(slog.NewTextHandler(&log, nil))}
		ctx, cancel := context.WithTimeout(t.Context(), 5*warnEvery/2)
		defer cancel()
		var groups sync.WaitGroup
		for range 512 {
			groups.Go(func() { s.Persist(ctx, "a-merge", func() error { return errors.New("suspended") }) })
		}
		s.Persist(ctx, "a-rollback", func() error { return errors.New("no leader") })
		groups.Wait()
		for _, work := range []string{"a-merge", "a-rollback"} {
			if lines := strings.Count(log.String(), work); lines != 3 {
				t.Errorf("%d warnings name %s", lines, work)
			}
		}
	})
}
