package archiver_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestALostMarkerIsReportedBeforeHistoryHasToLeave(t *testing.T) {
	t.Parallel()
	s, vault := start(t, 1, node.Init), t.TempDir()
	failing := func() bool {
		return slices.ContainsFunc(s.Layout.Nodes, func(n cluster.Node) bool {
			reply, err := http.Get(n.URL() + "/metrics")
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			return strings.Contains(string(must(io.ReadAll(reply.Body))), "\nrecant_archive_failing 1\n")
		})
	}
	settings := &recantpb.ConfigureRequest{Archive: vault, KeepLocalS: 1}
	must(s.Service().Configure(t.Context(), settings))
	must(0, os.RemoveAll(filepath.Join(vault, "markers")))
	s.await("the alert", failing)
	must(s.Service().Configure(t.Context(), settings))
	s.await("the alert to end", func() bool { return !failing() })
}
