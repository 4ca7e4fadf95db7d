package spec

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// rootSubject is the subject of the token that a new cluster comes with.
const rootSubject = "admin"

func TestSpec(t *testing.T) {
	slow.Test(t)
	start(t).runAll(map[string]func(caller){
		"records":          testRecords,
		"limits":           testLimits,
		"snapshots":        testSnapshots,
		"read sets":        testReadSets,
		"guards":           testGuards,
		"marks of plans":   testMarksOfPlans,
		"lookups":          testLookups,
		"named fields":     testNamedFields,
		"transactions":     testTransactions,
		"units":            testUnits,
		"audits":           testAudits,
		"retries":          testRetries,
		"access":           testAccess,
		"grpc":             testGRPC,
		"scenarios":        testScenarios,
		"rollbacks":        testRollbacks,
		"resolves":         testResolves,
		"random resolves":  testRandomResolves,
		"repairs":          testRepairs,
		"intent":           testIntent,
		"reviews":          testReviews,
		"random histories": testRandomHistories,
		"wide history":     testWideHistory,
		"racing histories": testRacingHistories,
	})
}

type address struct{ http, grpc string }

// A site is a running cluster.
type site struct {
	cluster *nodetest.Cluster
	nodes   []address
	client  *http.Client
	spaces  atomic.Int32
}

func start(t *testing.T) caller {
	s := &site{cluster: nodetest.Start(t, 3), client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
	t.Cleanup(s.client.CloseIdleConnections)
	for _, n := range s.cluster.Layout.Nodes {
		s.nodes = append(s.nodes, address{n.URL(), n.GRPC})
	}
	return caller{T: t, site: s, space: "top/", node: -1, header: http.Header{"Authorization": {"Bearer " + s.cluster.Token}}}
}

// runAll runs subtests side by side, each in a space of its own. They mostly wait on the cluster, so
// t.Parallel, which allows one for each core, would be too few.
func (c caller) runAll(tests map[string]func(caller)) {
	var running sync.WaitGroup
	slots := make(chan struct{}, 4)
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			c.Run(name, func(t *testing.T) {
				sub := c
				sub.T, sub.space = t, fmt.Sprintf("t%d/", c.site.spaces.Add(1))
				tests[name](sub)
			})
		})
	}
	running.Wait()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// same compares a list of refs as a set, and takes a nil list or map for an empty one.
func same[T any](t *testing.T, what string, got, want T, options ...gocmp.Option) {
	t.Helper()
	asSet := func(refs []ref) []string {
		return slices.Compact(slices.Sorted(slices.Values(each(refs, func(r ref) string { return r.Key + "@" + r.Version }))))
	}
	options = append(options, cmpopts.EquateEmpty(),
		gocmp.FilterValues(func(a, b []ref) bool { return len(a)+len(b) > 0 }, gocmp.Transformer("set", asSet)),
		gocmp.FilterValues(func(a, b raw) bool { return len(a)+len(b) > 0 }, gocmp.Transformer("text", func(v raw) string { return string(v) })),
	)
	if !gocmp.Equal(want, got, options...) {
		t.Fatalf("%s (-want +got):\n%.6000s", what, gocmp.Diff(want, got, options...))
	}
}

func ascending[T cmp.Ordered](t *testing.T, what string, values ...T) {
	t.Helper()
	for i := 1; i < len(values); i++ {
		if values[i-1] >= values[i] {
			t.Fatalf("%s: item %d is %v, and the next %v", what, i-1, values[i-1], values[i])
		}
	}
}

func each[From, To any](from []From, convert func(From) To) (to []To) {
	for _, item := range from {
		to = append(to, convert(item))
	}
	return to
}

// together runs n calls at once.
func together[T any](n int, call func(i int) T) []T {
	results := make([]T, n)
	var running sync.WaitGroup
	for i := range n {
		running.Go(func() { results[i] = call(i) })
	}
	running.Wait()
	return results
}
