// Package httpapi serves the service layer as HTTP and JSON. It finds the call, decodes the request
// and encodes the reply; who may do what is decided in package service.
//
// Every reply has the causal token, and every error is JSON. A path is taken as it comes, never
// cleaned or redirected, because a key may hold "//" or "..".
package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/api/console"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/recantpb"
)

// RecordsPath begins the path of each call on one record. Their replies always have a Content-Length.
const RecordsPath = "/v1/records/"

type handler struct {
	service     *service.Service
	routes      []route
	requireKeys bool
}

// route is one method on one path.
type route struct {
	method string
	// pattern is a path in which "{id}" and "{name}" stand for one segment, and a final "{name...}" for all the rest.
	pattern string
	serve   func(w http.ResponseWriter, r *http.Request, vars pathVars)
}

type pathVars struct{ id, name string }

// Option changes a new handler.
type Option func(*handler)

// New returns the handler for a node's client port. It serves metrics at /metrics, and the console.
func New(s *service.Service, metrics http.Handler, options ...Option) http.Handler {
	h := &handler{service: s}
	for _, option := range options {
		option(h)
	}
	h.routes = append(slices.Concat(h.calls(), h.resolveCalls()),
		route{http.MethodGet, "/healthz", h.probe(func() error { return nil })},
		route{http.MethodGet, "/readyz", h.probe(s.Ready)},
		route{http.MethodGet, "/metrics", func(w http.ResponseWriter, r *http.Request, _ pathVars) {
			h.setAfter(w)
			metrics.ServeHTTP(w, r)
		}},
	)
	return h
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if console.Serves(r) {
		console.Serve(w, r)
		return
	}
	w.Header()[service.HeaderRequestID] = []string{trail.NewID(r.Header[service.HeaderTraceparent])}
	var allowed []string
	for _, route := range h.routes {
		vars, ok := match(route.pattern, r.URL.Path)
		if !ok {
			continue
		}
		if route.method == r.Method || route.method == http.MethodGet && r.Method == http.MethodHead {
			route.serve(w, r, vars)
			return
		}
		allowed = append(allowed, route.method)
	}
	if len(allowed) == 0 {
		h.fail(w, h.service.Refuse(recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no call at %.100q", r.URL.Path)))
		return
	}
	slices.Sort(allowed)
	methods := strings.Join(allowed, ", ")
	w.Header().Set("Allow", methods)
	h.reply(w, http.StatusMethodNotAllowed, failure(h.service.Refuse(recantpb.Invalidf("this path takes %s, not %.20q", methods, r.Method))))
}

// match compares a decoded path with a pattern, a segment at a time.
func match(pattern, path string) (vars pathVars, ok bool) {
	for pattern != "{name...}" {
		want, restOfPattern, patternGoesOn := strings.Cut(pattern, "/")
		got, restOfPath, pathGoesOn := strings.Cut(path, "/")
		switch {
		case want == "{id}" && got != "":
			vars.id = got
		case want == "{name}" && got != "":
			vars.name = got
		case want != got:
			return vars, false
		}
		if !patternGoesOn || !pathGoesOn {
			return vars, patternGoesOn == pathGoesOn
		}
		pattern, path = restOfPattern, restOfPath
	}
	vars.name = path
	return vars, true
}

// probe needs no token, so that a load balancer can ask.
func (h *handler) probe(check func() error) func(http.ResponseWriter, *http.Request, pathVars) {
	return func(w http.ResponseWriter, _ *http.Request, _ pathVars) {
		if err := check(); err != nil {
			h.fail(w, err)
			return
		}
		h.reply(w, http.StatusOK, map[string]string{"status": "ok"})
	}
}
