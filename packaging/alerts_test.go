package packaging_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/callertls"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// site is a cluster, and what Prometheus would see of it.
type site struct {
	*nodetest.Cluster
	t *testing.T
	// up is how many nodes, from the first, are scraped.
	up int
}

func (s *site) get(node int, path, token string) string {
	req := must(http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.Layout.Nodes[node].URL()+path, nil))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil { // it is starting
		return ""
	}
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func (s *site) scrape() (metrics string) {
	for node := range s.up {
		metrics += s.get(node, "/metrics", "")
	}
	return metrics
}

// await waits until a series, added up over the nodes, is from least to most.
func (s *site) await(series string, least, most float64) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		var sum float64
		for line := range strings.Lines(s.scrape()) {
			if value, ok := strings.CutPrefix(line, series+" "); ok {
				sum += must(strconv.ParseFloat(strings.TrimSpace(value), 64))
			}
		}
		if least <= sum && sum <= most {
			return
		} else if time.Since(began) > time.Minute {
			s.t.Fatalf("%s is %v, want %v to %v", series, sum, least, most)
		}
	}
}

// An alert on a metric that has been renamed, or that never moves, stays silent, and promtool cannot tell.
func TestAlertsUseMetricsThatANodeHas(t *testing.T) {
	slow.Test(t)
	s := &site{nodetest.Start(t, 3), t, 3}
	c, ctx := s.Dial(), t.Context()
	// Metrics with labels appear at their first use.
	s.get(0, "/v1/records/k", s.Token)
	s.get(0, "/v1/records/k", "bad")
	bad := must(c.Put(ctx, client.Write{Key: "k", Value: []byte(`{"a":1}`), Actor: "job"}))
	last := must(c.Put(ctx, client.Write{Key: "k", Value: []byte(`{"a":2}`), IfVersion: bad}))
	id := must(c.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})).Id
	must(c.WaitRollback(ctx, id, nil))
	s.await(`recant_conflicts_open{rollback="`+id+`"}`, 1, 1)
	s.await("recant_log_sync_seconds_count", 3, 1e9)

	if err := c.SetGuard(ctx, client.Guard{Name: "none", Prefix: "guarded/", Rule: "false", Mode: client.GuardWarn}, ""); err != nil {
		t.Fatal(err)
	}
	const breaches = `recant_guard_breaches_total{guard="none",mode="warn"}`
	if !strings.Contains(s.scrape(), breaches+" 0") {
		t.Error("a guard's first breach would be no increase")
	}
	must(c.Put(ctx, client.Write{Key: "guarded/k", Value: []byte("1")}))
	s.await(breaches, 1, 1)

	metrics := s.scrape()
	names := regexp.MustCompile(`recant_\w+`).FindAllString(string(must(os.ReadFile("alerts.yml"))), -1)
	if len(names) == 0 {
		t.Fatal("the rules name no metric")
	}
	for _, name := range names {
		// No rollback is running. Package node's tests hold one still, and look for that name in the rules.
		// These nodes have no TLS, so that metric is known only by its constant.
		if name != "recant_rollback_stalled_seconds" && name != callertls.ExpiryMetric && !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
			t.Errorf("no node has the metric %s", name)
		}
	}

	s.await("recant_last_backup_timestamp_seconds", 0, 0)
	for _, cut := range []client.Version{last, 1} { // a slow backup that ends after a later one changes nothing
		must(c.Backups().FinishBackup(ctx, &recantpb.FinishBackupRequest{Cut: uint64(cut)}))
	}
	onAll := 3 * float64(hlc.Timestamp(last).Time().Unix())
	s.await("recant_last_backup_timestamp_seconds", onAll, onAll)

	s.await("recant_shards_under_replicated", 0, 0)
	s.Kill(2)
	s.up = 2
	must(c.Put(ctx, client.Write{Key: "k", Value: []byte(`{"a":3}`), IfVersion: last}))
	s.await("recant_shards_under_replicated", 512, 512)
	s.await(`recant_follower_lag_seconds{follower="n3"}`, 2, 1e9)

	// With one node gone, another that loses its disk stays in doubt.
	s.Kill(1)
	if err := os.RemoveAll(s.NodeDir(1) + "/data"); err != nil {
		t.Fatal(err)
	}
	s.Restart(1)
	s.await("recant_replicas_doubtful", 13, 13)
	s.await("recant_control_leaderless", 2, 2)

	s.Restart(2)
	s.AwaitReady(2)
	s.up = 3
	for _, series := range []string{"recant_replicas_doubtful", "recant_control_leaderless", "recant_shards_under_replicated", `recant_follower_lag_seconds{follower="n3"}`} {
		s.await(series, 0, 0)
	}
}
