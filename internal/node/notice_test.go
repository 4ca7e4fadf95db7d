package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestAStoppingNodeIsNotReadyBeforeItsPortsClose(t *testing.T) {
	t.Parallel()
	crash := make(chan struct{})
	c := nodetest.StartWith(t, 1, node.Init, func(o *node.Options) { o.StopNotice, o.Crash = new(time.Hour), crash })
	c.AwaitReady(0)
	stopped := make(chan struct{})
	go func() { c.Stop(0); close(stopped) }()
	defer func() { close(crash); <-stopped }()
	status := func(path string) int {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Layout.Nodes[0].URL()+path, nil)
		req.Header.Set("Authorization", "Bearer "+c.Token)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatalf("the port closed with no notice: %v", err)
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	for status("/readyz") == http.StatusOK {
		time.Sleep(10 * time.Millisecond)
	}
	for status("/v1/records/absent") != http.StatusNotFound { // it may be unavailable for a moment, like any node
		time.Sleep(10 * time.Millisecond)
	}
}
