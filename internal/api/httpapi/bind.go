package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/internal/sched/admit"
)

// input is what a request is decoded from.
type input struct {
	pathVars
	query query
	body  body
	// bodyTaken says that the call has a body. If it has none, fields sent in one are unknown.
	bodyTaken bool
}

// decodeBody reads the body, up to limit bytes, and decodes it.
func decodeBody[T any](in *input, limit int64, decode func([]byte) (T, error)) (value T, err error) {
	in.bodyTaken = true
	data, err := in.body.readAll(limit)
	if err != nil {
		return value, err
	}
	return decode(data)
}

// fromBody is the decoder of a call that takes everything in its body.
func fromBody[Req any](limit int64, decode func([]byte) (Req, error)) func(*input) (Req, error) {
	return func(in *input) (Req, error) { return decodeBody(in, limit, decode) }
}

// fromURL is the decoder of a call that takes everything in its path and query.
func fromURL[Req any](build func(*input) Req) func(*input) (Req, error) {
	return func(in *input) (Req, error) { return build(in), nil }
}

// finish refuses whatever the call's decoder did not take.
func (in *input) finish() error {
	if err := in.query.finish(); err != nil || in.bodyTaken || in.body.r.ContentLength == 0 {
		return err
	}
	_, err := decodeBody(in, maxEmptyBodyBytes, func(data []byte) (any, error) { return nil, apijson.Decode(data, &struct{}{}) })
	return err
}

// bind makes the route for one call. Its body is not read until the caller is known.
func bind[Req, Resp any](
	h *handler, method, pattern string,
	decode func(*input) (Req, error), call func(context.Context, service.Caller, Req) (Resp, error),
) route {
	return route{method, pattern, func(w http.ResponseWriter, r *http.Request, vars pathVars) {
		fail := func(err error) { h.respond(w, forAllAttempts(r, failure(err))) }
		var refusal error
		defer func() { // once the ticket is released
			if refusal != nil {
				answerEarly(w, r, func() { fail(h.service.Refuse(refusal)) })
			}
		}()
		caller, refusal := h.service.Authenticate(r.Header.Values)
		if refusal != nil {
			return
		}
		conn := admit.ConnAt(r.Context().Value(http.LocalAddrContextKey))
		in := &input{pathVars: vars, query: parseQuery(r.URL.RawQuery), body: body{w: w, r: r, ticket: h.service.Ticket(caller, conn)}}
		defer in.body.ticket.Release()
		if refusal = in.body.ticket.Hold(0); refusal != nil {
			return
		}
		req, err := decode(in)
		if vague, ok := errors.AsType[apijson.Vague](err); ok && caller.IdempotencyKey != "" {
			caller.Refusal, err = vague.Refusal, nil
		}
		if refusal = cmp.Or(err, in.finish(), in.body.ticket.HoldCall(in.body.read, req)); refusal != nil {
			return
		}
		caller.Ticket = &in.body.ticket
		resp, err := call(trail.Begin(r.Context(), w.Header().Get(service.HeaderRequestID), 0), caller, req)
		if err == nil {
			err = in.body.ticket.HoldReply(resp)
		}
		if err != nil {
			fail(err)
			return
		}
		if r.Method != http.MethodHead { // the reply stays in memory for as long as the client leaves it unread
			conn.Owe(sizeOf(resp))
		}
		w.Header().Set(service.HeaderAfter, h.service.AfterReply(caller, resp).String())
		h.respond(sending{w, &in.body.ticket}, forAllAttempts(r, resp))
	}}
}

// sending ends a read before its reply can wait for the client.
type sending struct {
	http.ResponseWriter
	ticket *admit.Ticket
}

func (s sending) Write(p []byte) (int, error) {
	s.ticket.EndRead()
	return s.ResponseWriter.Write(p)
}
