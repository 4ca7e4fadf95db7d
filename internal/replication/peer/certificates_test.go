package peer

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// The certificates are made on one machine, and checked on others whose clocks are a century away.
func TestNoClockIsWrongEnoughToFailACertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2, 1)
		time.Sleep(100 * 365 * 24 * time.Hour)
		first, second := n.transport(1), n.transport(2)
		n.start(first)
		n.start(second)
		if time.Sleep(3 * time.Second); first.Silent(2) {
			t.Error("the nodes have no link")
		}
		if err := second.Ping(t.Context(), 1); err != nil {
			t.Error(err)
		}
	})
}

func TestANodeFromBeforeTheAuthorityWasReplacedSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, renewed := newNetwork(t, 2, 1), cluster.NodeID(2)
		next, err := cluster.NewAuthority("next")
		if id := n.identities[renewed-1]; err == nil {
			err = errors.Join(id.Trust(next), id.Use(next), id.Forget(next))
		}
		if err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		stale := n.transport(1)
		stale.Log = slog.New(slog.NewTextHandler(&log, nil))
		stop := n.start(stale)
		n.start(n.transport(renewed))
		if stale.Ping(t.Context(), renewed) == nil {
			t.Error("the old identity has got through")
		}
		if stop(); !strings.Contains(log.String(), "from before the authority was replaced") {
			t.Errorf("its log has:\n%s", &log)
		}
	})
}
