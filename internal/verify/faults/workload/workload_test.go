package workload_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

func TestASoundClusterKeepsItsPromises(t *testing.T) {
	cfg := workload.Config{Mix: workload.Light(), Faults: func(context.Context) []history.Window {
		time.Sleep(4 * time.Second)
		return nil
	}}
	cfg.Mix.Resolves = true
	run(t, cfg, "durable-writes", "linearizable-keys", "exact-snapshots", "complete-audits", "rollback-outcomes", "reads-agree", "operators-calls-once")
}

func TestRepairsThatTakeInOtherRecordsKeepThePromises(t *testing.T) {
	slow.Test(t)
	const stories = 5
	var mu sync.Mutex
	settled := map[string]bool{}
	going, enough := context.WithTimeout(t.Context(), 2*time.Minute)
	defer enough()
	cfg := workload.Config{
		Mix:    workload.Light(),
		Faults: func(context.Context) []history.Window { <-going.Done(); return nil },
		OnStep: func(step workload.Step) {
			mu.Lock()
			defer mu.Unlock()
			if step.Name == workload.StepResolve {
				settled[step.Rollback] = true
			}
			if len(settled) > stories {
				enough()
			}
		},
	}
	cfg.Mix.Resolves, cfg.Mix.Repairs, cfg.Mix.WideRepairs = true, true, true
	run(t, cfg, "honest-repairs")
}

// run plays a workload on a sound cluster, and requires a case of some promises.
func run(t *testing.T, cfg workload.Config, needed ...string) {
	cluster := nodetest.Start(t, 3)
	cfg.Token, cfg.Seed, cfg.Patience, cfg.ClockTolerance = cluster.Token, 1, time.Minute, 20*time.Millisecond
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
	for _, r := range report.Results {
		if r.Checked == 0 && slices.Contains(needed, r.Promise) {
			t.Errorf("the run had no case of %s", r.Promise)
		}
	}
}
