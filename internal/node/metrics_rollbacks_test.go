package node

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARollbackIsStalledWhileNothingButItsTraceMoves(t *testing.T) {
	r := &recantpb.Rollback{Id: "r", State: recantpb.RollbackState_ROLLBACK_STATE_RUNNING, Shards: 512, Counts: &recantpb.RollbackCounts{Open: 2}}
	var seen survey
	for look, step := range []struct {
		change func()
		since  int64
	}{
		{func() {}, 0},
		{func() { r.TracedTo++ }, 0},
		{func() { r.Counts.Keys++ }, 2},
		{func() {}, 2},
		{func() { r.ShardsDone = 512 }, 4},
		{func() { r.TracedTo++ }, 5},
	} {
		step.change()
		if seen = seen.next([]*recantpb.Rollback{r}, time.Unix(int64(look), 0)); seen["r"].since.Unix() != step.since {
			t.Errorf("at look %d it has stalled since %d, want %d", look, seen["r"].since.Unix(), step.since)
		}
	}
	for state, want := range map[recantpb.RollbackState]surveyed{
		recantpb.RollbackState_ROLLBACK_STATE_PLANNED: {}, recantpb.RollbackState_ROLLBACK_STATE_COMPLETE: {open: 2},
	} {
		if r.State = state; seen.next([]*recantpb.Rollback{r}, time.Now())["r"] != want {
			t.Errorf("in the state %v, it is not reported as %v", state, want)
		}
	}
}

func TestARollbackThatIsBehindKeepsItsCountAndCanStall(t *testing.T) {
	r := &recantpb.Rollback{Id: "r", State: recantpb.RollbackState_ROLLBACK_STATE_COMPLETE, Behind: true}
	seen := survey{"r": {open: 100}}
	for look := range int64(2) {
		if seen = seen.next([]*recantpb.Rollback{r}, time.Unix(look, 0)); seen["r"].open != 100 || seen["r"].since.Unix() != 0 {
			t.Errorf("at look %d it is reported as %v", look, seen["r"])
		}
	}
}

func TestARollbackThatCannotBeAskedAboutCountsAsStalled(t *testing.T) {
	rules, err := os.ReadFile("../../packaging/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		m := &rollbackMetrics{scrapes: make(chan chan struct{}, 1)}
		m.list = func(context.Context, records.Author, *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
			if asked++; asked > 1 {
				return nil, errors.New("some shards have no leader")
			}
			return &recantpb.ListRollbacksResponse{Rollbacks: []*recantpb.Rollback{{Id: "r", State: recantpb.RollbackState_ROLLBACK_STATE_RUNNING}}}, nil
		}
		go m.serveScrapes(t.Context(), nil)
		synctest.Wait()
		registry := prometheus.NewRegistry()
		registry.MustRegister(m)
		began := time.Now()
		for _, pause := range []time.Duration{0, time.Second, time.Hour} {
			time.Sleep(pause)
			got, err := registry.Gather()
			if err != nil || len(got) != 1 || !strings.Contains(string(rules), got[0].GetName()) || got[0].Metric[0].Gauge.GetValue() != time.Since(began).Seconds() {
				t.Fatalf("after %v, a scrape has %v (%v)", time.Since(began), got, err)
			}
		}
		if asked != 2 {
			t.Errorf("three scrapes, two of them a second apart, asked the cluster %d times", asked)
		}
	})
}

func TestAStallShowsWithNoListAndAcrossTerms(t *testing.T) {
	for _, failure := range []error{nil, errors.New("some shards have no leader")} {
		synctest.Test(t, func(t *testing.T) {
			m := &rollbackMetrics{scrapes: make(chan chan struct{}, 1)}
			m.list = func(context.Context, records.Author, *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
				return &recantpb.ListRollbacksResponse{Rollbacks: []*recantpb.Rollback{{Id: "r", State: recantpb.RollbackState_ROLLBACK_STATE_RUNNING}}}, failure
			}
			registry := prometheus.NewRegistry()
			registry.MustRegister(m)
			term, end := context.WithCancel(t.Context())
			defer end()
			go m.serveScrapes(term, nil)
			synctest.Wait()
			_, _ = registry.Gather() // the next is checked
			if failure == nil {
				end()
				synctest.Wait()
				go m.serveScrapes(t.Context(), nil)
			}
			time.Sleep(time.Hour)
			if got, err := registry.Gather(); err != nil || len(got) != 1 || got[0].Metric[0].Gauge.GetValue() != 3600 {
				t.Errorf("when the list gives %v, a scrape has %v (%v)", failure, got, err)
			}
		})
	}
}
