package httpapi_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/google/go-cmp/cmp"

	"github.com/harbor-mutual/recant/internal/api/httpapi"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/recantpb"
)

const descriptionPath = "../../../docs/openapi.yaml"

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// loadDescription closes every object, so that a field which is not described is an error.
func loadDescription(t *testing.T) *openapi3.T {
	doc, err := openapi3.NewLoader().LoadFromFile(descriptionPath)
	noError(t, err)
	noError(t, doc.Validate(t.Context()))
	for _, schema := range doc.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.AdditionalProperties.Has = new(false)
		}
	}
	doc.Servers = nil
	return doc
}

// operations returns the description's operations by "METHOD path".
func operations(doc *openapi3.T) map[string]*openapi3.Operation {
	all := map[string]*openapi3.Operation{}
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			all[method+" "+path] = operation
		}
	}
	return all
}

var pathVariable = regexp.MustCompile(`\{[^}]*\}`)

func TestOpenAPIHasEveryRoute(t *testing.T) {
	anonymous := func(routes []string) []string {
		for i, route := range routes {
			routes[i] = pathVariable.ReplaceAllString(route, "{}")
		}
		return slices.Sorted(slices.Values(routes))
	}
	isPage := func(route string) bool { return route == "GET /" || strings.HasPrefix(route, "GET /console") }
	served, described := slices.DeleteFunc(httpapi.Routes(), isPage), slices.Collect(maps.Keys(operations(loadDescription(t))))
	if diff := cmp.Diff(anonymous(served), anonymous(described)); diff != "" {
		t.Errorf("-served +described in %s:\n%s", descriptionPath, diff)
	}
}

// A tour meets only some optional fields, so the names in the source are looked for too.
func TestOpenAPINamesEveryFieldParameterAndCode(t *testing.T) {
	doc, described := loadDescription(t), map[string]bool{}
	for _, schema := range doc.Components.Schemas {
		for name := range schema.Value.Properties {
			described["field "+name] = true
		}
	}
	for _, parameter := range doc.Components.Parameters {
		described["parameter "+parameter.Value.Name] = true
	}
	for _, code := range doc.Components.Schemas["Error"].Value.Properties["code"].Value.Enum {
		described[fmt.Sprint("code ", code)] = true
	}
	var used []string
	for code := range recantpb.Code_name {
		if code != 0 && recantpb.Code(code) != recantpb.Code_CODE_PARTLY_APPLIED { // only clients give that
			used = append(used, "code "+recantpb.Code(code).Name())
		}
	}
	for _, source := range []struct{ kind, files, pattern string }{
		{"field ", "../../base/apijson/*.go", `json:"(\w+)`}, {"parameter ", "*.go", `(?:\bq\.\w+\(|\bquery\.\w+\(|\(q, )"(\w+)"`},
	} {
		files, err := filepath.Glob(source.files)
		noError(t, err)
		for _, file := range slices.DeleteFunc(files, func(f string) bool { return strings.HasSuffix(f, "_test.go") }) {
			text, err := os.ReadFile(file)
			noError(t, err)
			for _, match := range regexp.MustCompile(source.pattern).FindAllSubmatch(text, -1) {
				used = append(used, source.kind+string(match[1]))
			}
		}
	}
	if !slices.Contains(used, "field if_version") || !slices.Contains(used, "parameter outcome") {
		t.Fatalf("the search of the source found only %q", used)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(used))) {
		if !described[name] {
			t.Errorf("%s lacks the %s", descriptionPath, name)
		}
	}
}

// tour calls a real cluster, and holds each request and reply to the description.
type tour struct {
	*testing.T
	url, token string
	router     routers.Router
	succeeded  map[*openapi3.Operation]bool
}

// object is a reply.
type object map[string]any

func (o object) json(field string) []byte {
	text, _ := json.Marshal(o[field]) // it was decoded from JSON
	return text
}

// send makes a request that is written as "METHOD /path BODY".
func (t *tour) send(request string) (*http.Request, *http.Response, []byte) {
	parts := append(strings.SplitN(request, " ", 3), "")
	req, err := http.NewRequestWithContext(t.Context(), parts[0], t.url+parts[1], strings.NewReader(parts[2]))
	noError(t.T, err)
	req.Header.Set("Authorization", "Bearer "+t.token)
	req.Header.Set("Content-Type", "application/json")
	resp, err := nodetest.Patient(t).Do(req)
	noError(t.T, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	noError(t.T, err)
	req.Body = io.NopCloser(strings.NewReader(parts[2]))
	if parts[2] == "" {
		req.Body = http.NoBody
	}
	return req, resp, body
}

func (t *tour) expect(status int, format string, args ...any) (reply object) {
	t.Helper()
	request := fmt.Sprintf(format, args...)
	req, resp, body := t.send(request) //nolint:bodyclose // send closes it
	if resp.StatusCode != status {
		t.Fatalf("%.200s: got %d %s, want %d", request, resp.StatusCode, body, status)
	}
	route, variables, err := t.router.FindRoute(req)
	noError(t.T, err)
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true}
	input := &openapi3filter.RequestValidationInput{Request: req, PathParams: variables, Route: route, Options: options}
	if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
		t.Errorf("%.200s: %.600s", request, err)
	}
	for name := range req.URL.Query() {
		if route.Operation.Parameters.GetByInAndName(openapi3.ParameterInQuery, name) == nil {
			t.Errorf("%.200s: the parameter %s is not described", request, name)
		}
	}
	err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: status, Header: resp.Header, Body: io.NopCloser(bytes.NewReader(body)), Options: options,
	})
	if err != nil {
		t.Errorf("%.200s: %.600s in %.600s", request, err, body)
	}
	t.succeeded[route.Operation] = t.succeeded[route.Operation] || status == http.StatusOK
	_ = json.Unmarshal(body, &reply) // metrics are not JSON
	return reply
}

func (t *tour) call(format string, args ...any) object {
	t.Helper()
	return t.expect(http.StatusOK, format, args...)
}

// knowsInputs sends each described field and parameter alone. Such a request may be refused, but not as unknown.
func (t *tour) knowsInputs(route string, operation *openapi3.Operation) {
	route = pathVariable.ReplaceAllString(route, "x")
	var requests []string
	for _, parameter := range operation.Parameters {
		if parameter.Value.In == openapi3.ParameterInQuery {
			requests = append(requests, route+"?"+parameter.Value.Name+"=&zzz=")
		}
	}
	if body := operation.RequestBody; body != nil {
		for name := range body.Value.Content.Get("application/json").Schema.Value.Properties {
			requests = append(requests, fmt.Sprintf(`%s {%q:null,"zzz":1}`, route, name))
		}
	}
	for _, request := range requests {
		// The unknown name zzz keeps the request from having an effect.
		_, resp, body := t.send(request) //nolint:bodyclose // send closes it
		if resp.StatusCode != http.StatusBadRequest || bytes.Contains(body, []byte("unknown")) && !bytes.Contains(body, []byte("zzz")) {
			t.Errorf("%s: %s", request, body)
		}
	}
}

func TestOpenAPIHoldsForEveryCall(t *testing.T) {
	doc, cluster := loadDescription(t), nodetest.Start(t, 4)
	router, err := legacy.NewRouter(doc)
	noError(t, err)
	tour := &tour{t, cluster.Layout.Nodes[0].URL(), cluster.Token, router, map[*openapi3.Operation]bool{}}
	for _, visit := range visits {
		visit(tour)
	}
	for route, operation := range operations(doc) {
		if tour.knowsInputs(route, operation); !tour.succeeded[operation] {
			t.Errorf("no visit in tour_test.go has a success of %s", route)
		}
	}
}
