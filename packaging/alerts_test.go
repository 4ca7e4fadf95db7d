package packaging_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// An alert on a metric that has been renamed stays silent, and promtool cannot tell.
func TestAlertsUseMetricsThatANodeHas(t *testing.T) {
	c := nodetest.Start(t, 1)
	get := func(path, token string) string {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Layout.Nodes[0].URL()+path, nil)
		if err != nil {
			t.Fatal(err)
		}
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		if err != nil {
			t.Fatal(err)
		}
		return string(body)
	}
	// Metrics with labels appear at their first use.
	get("/v1/records/k", c.Token)
	get("/v1/records/k", "bad")
	metrics := get("/metrics", "")

	rules, err := os.ReadFile("alerts.yml")
	names := regexp.MustCompile(`recant_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Fatal("the rules name no metric:", err)
	}
	for _, name := range names {
		if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
			t.Errorf("a node has no metric %s", name)
		}
	}
}
