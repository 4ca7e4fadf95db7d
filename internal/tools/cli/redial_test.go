package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// feedNode answers a feed with its function.
type feedNode struct {
	loneNode
	feed feedFunc
}

func (n feedNode) Feed(ctx context.Context, req *recantpb.FeedRequest) (*recantpb.AuditResponse, error) {
	return n.feed.FeedPage(ctx, req)
}

func TestAFollowerAsksItsURLAgainInAnOutage(t *testing.T) {
	followThroughAReplacement(t, false)
}

func TestAFollowerInAnOutageGetsPastASilentURL(t *testing.T) {
	slow.Test(t)
	followThroughAReplacement(t, true)
}

// followThroughAReplacement requires three pages, of which only the first comes from the node that the URL first led to.
func followThroughAReplacement(t *testing.T, afterASilentURL bool) {
	t.Helper()
	var replaced atomic.Bool
	first := serveAlone(t, func(n loneNode) recantpb.RecantServer {
		return feedNode{n, func(int) error {
			if replaced.Swap(true) {
				return errNoLeader
			}
			return nil
		}}
	})
	second := serveAlone(t, func(n loneNode) recantpb.RecantServer { return feedNode{n, func(int) error { return nil }} })
	url := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"nodes":[{"grpc":%q}]}`, map[bool]string{false: first, true: second}[replaced.Load()])
	}))
	defer url.Close()
	addrs := url.URL
	if afterASilentURL {
		silent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if replaced.Load() {
				<-r.Context().Done()
			}
			w.WriteHeader(http.StatusBadGateway)
		}))
		defer silent.Close()
		addrs = silent.URL + "," + addrs
	}

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var out strings.Builder
	a := &app{stdout: bufio.NewWriter(&out), stderr: io.Discard}
	a.run(ctx, []string{"audit", "--follow", "--json", "--limit", "3", "--addr", addrs, "--token", "token", "--retry-for", "0"})
	for page := range 3 {
		if strings.Count(out.String(), fmt.Sprint("page", page)) != 1 {
			t.Fatalf("want page %d once in:\n%s", page, out.String())
		}
	}
}
