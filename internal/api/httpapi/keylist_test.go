package httpapi_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestKeyLists(t *testing.T) {
	a := newAPI(t, nil)
	request := func(data, template string) string {
		return fmt.Sprintf(`POST /v1/key-lists {"data":%q,"template":%q}`, base64.StdEncoding.EncodeToString([]byte(data)), template)
	}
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
