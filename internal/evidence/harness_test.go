package evidence_test

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/evidence/evidencetest"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// harness is a real cluster, and a client with every role.
type harness struct {
	t *testing.T
	*nodetest.Cluster
	client *client.Client
}

func start(t *testing.T) *harness {
	t.Parallel()
	h := &harness{t: t, Cluster: nodetest.Start(t, 3)}
	h.client = h.Dial()
	return h
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func policy(i int) string { return fmt.Sprint("policy/", i) }

func premium(i int) string { return fmt.Sprintf(`{"premium":"%06d"}`, i) }

// fill creates the policies from first up to end, and returns their versions.
func (h *harness) fill(first, end int) (versions []client.Version) {
	h.t.Helper()
	var writes []client.Write
	for i := first; i < end; i++ {
		writes = append(writes, client.Write{Op: client.OpPut, Key: policy(i), Value: []byte(premium(i))})
	}
	for _, result := range h.client.Write(h.t.Context(), writes) {
		versions = append(versions, must(result.Version, result.Err))
	}
	return versions
}

// forge stops nodes, gives the policies a false premium on their disks, and starts them again.
func (h *harness) forge(nodes []int, policies ...int) {
	for _, n := range nodes {
		h.Stop(n)
	}
	for _, n := range nodes {
		for _, i := range policies {
			evidencetest.Forge(h.t, h.NodeDir(n), premium(i), premium(999999))
		}
	}
	for _, n := range nodes {
		h.Restart(n)
	}
	for _, n := range nodes {
		h.AwaitReady(n)
	}
}

func (h *harness) get(node int, path string) string {
	req := must(http.NewRequestWithContext(h.t.Context(), http.MethodGet, h.Layout.Nodes[node].URL()+path, nil))
	req.Header.Set("Authorization", "Bearer "+h.Token)
	resp, err := nodetest.Patient(h.t).Do(req)
	if err != nil {
		h.t.Fatal(err)
	}
	defer resp.Body.Close()
	return string(must(io.ReadAll(resp.Body)))
}

func (h *harness) metric(node int, name string) float64 {
	_, rest, _ := strings.Cut(h.get(node, "/metrics"), "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return must(strconv.ParseFloat(value, 64))
}

func (h *harness) comparisons(node int, result string) float64 {
	return h.metric(node, fmt.Sprintf("recant_chain_comparisons_total{result=%q}", result))
}

func (h *harness) await(what string, done func() bool) {
	h.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			h.t.Fatalf("still waiting for %s", what)
		}
	}
}

// settle waits until every replica has applied all that its leader has.
func (h *harness) settle() {
	h.await("the replicas to catch up", func() bool {
		for _, g := range must(h.client.Service().Status(h.t.Context(), &recantpb.StatusRequest{})).Groups {
			for _, r := range g.Replicas {
				if g.Leader == "" || r.AppliedIndex != g.Replicas[0].AppliedIndex {
					return false
				}
			}
		}
		return true
	})
}
