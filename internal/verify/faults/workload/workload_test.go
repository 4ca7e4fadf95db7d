package workload_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

func TestASoundClusterKeepsItsPromises(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cfg := workload.Config{
		Token: cluster.Token, Seed: 1, Mix: workload.Light(), Patience: time.Minute, ClockTolerance: 20 * time.Millisecond,
		Faults: func(context.Context) []history.Window {
			time.Sleep(4 * time.Second)
			return nil
		},
	}
	cfg.Mix.Resolves = true
	for _, n := range cluster.Layout.Nodes {
		cfg.Nodes = append(cfg.Nodes, workload.Node{Name: n.Name, HTTP: n.URL(), GRPC: n.GRPC})
	}
	h, err := workload.Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	report := check.All(h)
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	needed := []string{"durable-writes", "linearizable-keys", "exact-snapshots", "complete-audits", "rollback-outcomes", "reads-agree", "operators-calls-once"}
	for _, r := range report.Results {
		if r.Checked == 0 && slices.Contains(needed, r.Promise) {
			t.Errorf("the run had no case of %s", r.Promise)
		}
	}
}
