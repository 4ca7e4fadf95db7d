package audit_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

func TestAPagesTokenOverHTTPIsItsCut(t *testing.T) {
	c := nodetest.Start(t, 3)
	write(t, c.Dial(), put("policy/1", "1"))
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Layout.Nodes[0].URL()+"/v1/audit", strings.NewReader("{}"))
	check(t, err)
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := nodetest.Patient(t).Do(req)
	check(t, err)
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	check(t, err)
	if token := resp.Header.Get("Recant-After"); !strings.Contains(string(page), fmt.Sprintf(`"as_of":%q`, token)) {
		t.Errorf("the token is %s, and the page %s", token, page)
	}
}
