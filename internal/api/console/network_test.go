package console_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// relay stands between the browser and a node, to lose replies or to hang as a stopped process does.
type relay struct {
	url string
	// losing drops the reply to each request that changes something, after the node has answered it.
	losing atomic.Bool
	// gateway puts an error of its own, in JSON, in the place of a reply that is lost.
	gateway atomic.Bool
	// hanging leaves every request unanswered, with its connection open.
	hanging atomic.Bool
	// misdating gives the next reply to a scan a causal token from the future.
	misdating atomic.Bool

	mu sync.Mutex
	// keys has the idempotency key of each request that changes something, by the last part of its path.
	keys map[string][]string
}

func changesSomething(r *http.Request) bool {
	if strings.HasSuffix(r.URL.Path, "/conflicts") || strings.HasSuffix(r.URL.Path, "/groups") {
		return false
	}
	return r.Method != http.MethodGet && (strings.HasPrefix(r.URL.Path, "/v1/rollbacks") || strings.HasPrefix(r.URL.Path, "/v1/suspensions"))
}

// signInByRelay opens the console through a new relay, with every role.
func (s *site) signInByRelay(b *tab) *relay {
	node, err := url.Parse(s.url)
	check(s.t, err)
	proxy, r := httputil.NewSingleHostReverseProxy(node), &relay{keys: map[string][]string{}}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(reply *http.Response) error {
		if reply.Request.URL.Path == "/v1/records" && r.misdating.Swap(false) {
			reply.Header.Set("Recant-After", "2aaaaaaaaaaaaaaa")
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if r.hanging.Load() {
			_, _ = io.Copy(io.Discard, req.Body) // or the server would not notice that the browser has given up
			<-req.Context().Done()
			return
		}
		if changesSomething(req) {
			r.mu.Lock()
			call := req.URL.Path[strings.LastIndex(req.URL.Path, "/")+1:]
			r.keys[call] = append(r.keys[call], req.Header.Get("Idempotency-Key"))
			r.mu.Unlock()
			if r.losing.Load() {
				if proxy.ServeHTTP(httptest.NewRecorder(), req); !r.gateway.Load() {
					panic(http.ErrAbortHandler)
				}
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusGatewayTimeout)
				_, _ = io.WriteString(w, `{"message": "Endpoint request timed out"}`)
				return
			}
		}
		proxy.ServeHTTP(w, req)
	}))
	s.t.Cleanup(func() {
		_ = server.Listener.Close()
		server.CloseClientConnections()
		server.Close()
	})
	r.url = server.URL
	b.visit(console.SignInURL(r.url, s.Token))
	b.see("admin")
	return r
}

// loseReply presses a control while replies are lost, and waits for the page to own up to its doubt.
func (r *relay) loseReply(b *tab, control string) {
	b.t.Helper()
	r.losing.Store(true)
	b.press(control)
	b.see("may or may not have been applied")
	r.losing.Store(false)
}

// pressTwice loses the reply to a control, and presses it again.
func (r *relay) pressTwice(b *tab, control string) {
	b.t.Helper()
	r.loseReply(b, control)
	b.press(control)
}

func TestAResolveWhoseReplyWasLost(t *testing.T) {
	b, s := open(t)
	s.contested(3)
	r := s.signInByRelay(b)
	id := s.rollBack(b, "bad")
	b.open("review?state=open&id=" + id)

	b.see(policyKey(0) + " edited open")
	b.press("Restore…")
	r.loseReply(b, "Restore")
	b.inspect("reply-lost")
	b.typeInto("reason", "second try"+kb.Enter)
	b.see("Resolved " + policyKey(0))

	// What is typed differs from what was saved, and the page must not claim either that it was saved or that nothing was.
	b.see(policyKey(1) + " edited open")
	b.press("Set…")
	b.typeInto("value", "1")
	r.loseReply(b, "Set")
	b.typeInto("value", "2")
	b.press("Set")
	b.see("Your earlier attempt was saved")
	b.lacks("Nothing was written")
	b.keys(kb.Escape)
	b.see(policyKey(1)+" resolved", "Resolve all 1…")

	resolves := call[struct{ Changes []object }](s, "POST", "/v1/audit", object{"rollback": id}).Changes
	if len(resolves) != 2 || s.value(policyKey(1)) != "1" {
		t.Errorf("want two resolves, the second to 1; got %v", resolves)
	}
}

func TestEveryChangeIsSafeToRepeat(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(2)
	r := s.signInByRelay(b)
	plan := func(suspend string) {
		b.open("plan?actor=job&run=bad")
		b.typeInto("reason", "why")
		b.tabTo("suspend")
		b.keys(suspend)
		r.pressTwice(b, "Create the plan")
		b.see("planned")
	}
	plan("")
	b.press("Cancel…")
	r.pressTwice(b, "Cancel the rollback")
	b.see("cancelled")
	plan(" ")
	b.press("Start…")
	r.pressTwice(b, "Start the rollback")
	b.press("Review conflicts")
	b.press("Review 2")
	b.press("Resolve all 2")
	b.typeInto("reason", "why")
	r.pressTwice(b, "Start the dry run")
	b.press("Resolve 2")
	r.pressTwice(b, "Resolve them")
	b.see("complete", "Resolved 2")
	b.keys("gb")
	b.press("Lift…")
	r.pressTwice(b, "Lift the suspension")
	b.await("the suspension to go", func() bool { return !strings.Contains(b.text(), "Suspended actors") })

	r.mu.Lock()
	defer r.mu.Unlock()
	for name, want := range map[string]int{"rollbacks": 2, "cancel": 1, "start": 1, "resolutions": 2, "job": 1} {
		distinct := map[string]bool{}
		for _, key := range r.keys[name] {
			distinct[key] = true
		}
		if len(distinct) != want || distinct[""] || len(r.keys[name]) < 2*want {
			t.Errorf("%s was sent with the keys %q; want %d keys, each of them repeated", name, r.keys[name], want)
		}
	}
}

func TestAPauseWhoseReplyWasLost(t *testing.T) {
	var losing atomic.Bool
	var keys sync.Map
	losing.Store(true)
	status := func(state string) object {
		return object{"id": "rb-1", "state": state, "started_by": "ann", "shards": 512, "counts": object{}}
	}
	b := openScripted(t, "/rollback?id=rb-1", map[string]func(*http.Request) object{
		"GET /v1/rollbacks/rb-1": func(*http.Request) object { return status("running") },
		"POST /v1/rollbacks/rb-1/pause": func(r *http.Request) object {
			if keys.Store(r.Header.Get("Idempotency-Key"), true); losing.Load() {
				panic(http.ErrAbortHandler)
			}
			return status("running") // someone has resumed it already
		},
	})
	used := func() (distinct int) {
		for range keys.Range {
			distinct++
		}
		return distinct
	}
	b.press("Pause")
	b.see("The rollback may still be running", "may or may not have been applied")
	losing.Store(false)
	b.press("Pause")
	b.await("the dialog to close", func() bool { return b.count("dialog") == 0 })
	if _, none := keys.Load(""); none || used() != 1 {
		t.Errorf("a pause and its retry have %d keys; one has none: %v", used(), none)
	}
	b.press("Pause")
	b.await("a second pause, with a key of its own", func() bool { return used() == 2 })
}

func TestAHungNodeIsNoticed(t *testing.T) {
	slow.Test(t)
	t.Parallel() // it mostly waits for time limits
	b, s := open(t)
	r := s.signInByRelay(b)
	b.keys("gc")
	b.see("Nodes up 3 of 3", "99th percentile", "Updated")
	r.hanging.Store(true)
	b.await("both the health and the waits to be out of date", func() bool { return strings.Count(b.text(), "Out of date: last updated") == 2 })
	if eval[string](b, "getComputedStyle(document.querySelector('.figures').parentElement).filter") != "grayscale(1)" {
		t.Error("the figures keep their colour")
	}
	b.see("This node cannot be reached")
	b.inspect("cluster-hung")

	// An audit may rightly take minutes, but not on a node that answers nothing.
	b.keys("ga")
	b.see("Search", "This node cannot be reached")
	b.keys("gc")
	r.hanging.Store(false)
	b.see("Nodes up 3 of 3", "99th percentile")
	b.lacks("Out of date")
}

func TestACausalTokenFromTheFutureIsDropped(t *testing.T) {
	b, s := open(t)
	s.oddDay()
	s.signInByRelay(b).misdating.Store(true)
	b.keys("gr")
	b.see("Key or key prefix")
	b.keys("/policy/<img" + kb.Enter)
	b.see(oddKey)
	b.press(oddKey)
	b.see("premium 100 → 1000")
}

func TestAGatewaysErrorCountsAsALostReply(t *testing.T) {
	slow.Test(t)
	b, s := open(t)
	s.contested(1)
	r := s.signInByRelay(b)
	r.gateway.Store(true)
	b.open("plan?actor=job&run=bad")
	b.typeInto("reason", "why")
	r.pressTwice(b, "Create the plan")
	b.see("planned")
	if plans := call[struct{ Rollbacks []object }](s, "GET", "/v1/rollbacks", nil).Rollbacks; len(plans) != 1 {
		t.Errorf("there are %d plans", len(plans))
	}
}
