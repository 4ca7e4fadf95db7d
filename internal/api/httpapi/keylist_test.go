package httpapi_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func keyList(data, template string) string {
	return fmt.Sprintf(`{"data":%q,"template":%q}`, base64.StdEncoding.EncodeToString([]byte(data)), template)
}

func TestKeyLists(t *testing.T) {
	a := newAPI(t, nil)
	request := func(data, template string) string { return "POST /v1/key-lists " + keyList(data, template) }
	var tooMany strings.Builder
	for i := range 10_001 {
		fmt.Fprintln(&tooMany, i)
	}
	for _, c := range []struct {
		request string
		status  int
		want    string
	}{
		{request("007\r\n8\r\n007\r\n", "policy/{id}"), http.StatusOK, `{"keys":["policy/007","policy/8"]}`},
		{request("holder,no\nAnn,1\n", "policy/{no}"), http.StatusOK, `{"keys":["policy/1"]}`},
		{request(`["a "]`, ""), http.StatusOK, `{"keys":["a "]}`},
		{request("", ""), http.StatusBadRequest, "no keys"},
		{request("caf\xe9", ""), http.StatusBadRequest, "UTF-8"},
		{request("1", "policy/"), http.StatusBadRequest, "template"},
		{request(tooMany.String(), ""), http.StatusRequestEntityTooLarge, "10000"},
		{request("id\n1\n", strings.Repeat("{id}", 33)), http.StatusBadRequest, "at most 32 fields"},
		{request("id\n"+strings.Repeat("1", 600), "{id}{id}{id}"), http.StatusBadRequest, "1024 bytes, and this has more"},
		{request("key\n1"+strings.Repeat(",", 200_000), ""), http.StatusRequestEntityTooLarge, "200000 cells"},
		{`POST /v1/key-lists {"data":"?"}`, http.StatusBadRequest, "/data: expected a string in base64"},
	} {
		if w := a.do(t, c.request); w.Code != c.status || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%.100s: status %d with %.200s, want %d with %s", c.request, w.Code, w.Body, c.status, c.want)
		}
	}
	a.token = ""
	if w := a.do(t, request("1", "")); w.Code != http.StatusUnauthorized {
		t.Errorf("with no token the status is %d", w.Code)
	}
}

func TestAKeyListIsNotReadForACallerWhoHasGone(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/key-lists", strings.NewReader(keyList("a\nb\n", "")))
	if w := newAPI(t, nil).send(t, r); w.Code == http.StatusOK {
		t.Errorf("it got %s", w.Body)
	}
}

// unread is a client that takes none of its reply until released is closed.
type unread struct {
	*httptest.ResponseRecorder
	status   chan<- int
	released <-chan struct{}
}

func (u unread) WriteHeader(status int) {
	u.status <- status
	<-u.released
}

func (unread) Write(p []byte) (int, error) { return len(p), nil }

func TestKeyListsCountInTheirCallersShare(t *testing.T) {
	a := newAPI(t, nil)
	var ids strings.Builder
	for i := range 10_000 {
		fmt.Fprintln(&ids, i)
	}
	body, status, released := keyList(ids.String(), strings.Repeat("k", 1000)+"{id}"), make(chan int), make(chan struct{})
	defer close(released)
	const most = 26 // replies of 10 MB, in a share of 256 MiB
	for served := 0; served <= most; served++ {
		r := httptest.NewRequest(http.MethodPost, "/v1/key-lists", strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer "+a.token)
		go a.handler.ServeHTTP(unread{httptest.NewRecorder(), status, released}, r)
		if got := <-status; got != http.StatusOK {
			if got != http.StatusTooManyRequests || served == 0 {
				t.Errorf("status %d after %d lists", got, served)
			}
			return
		}
	}
	t.Errorf("the node holds over %d replies", most)
}
