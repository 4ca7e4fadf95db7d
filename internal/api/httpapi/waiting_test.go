package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAStartingNodesRefusalIsKnownForANodes(t *testing.T) {
	starting := httpapi.NotServing(func() *recantpb.Error { return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "starting") })
	reply := httptest.NewRecorder()
	starting.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/records/k", nil))
	if after := reply.Header().Get("Recant-After"); reply.Code != http.StatusServiceUnavailable || after != "0000000000000000" {
		t.Errorf("status %d, with the token %q", reply.Code, after)
	}
}
