package service

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/trail"
	"github.com/harbor-mutual/recant/recantpb"
)

// UsualSlowCall is how long a call may take before it is logged.
const UsualSlowCall = 500 * time.Millisecond

// Each kind of line has a burst of loggedAtOnce, and then loggedEachSecond, so that an outage cannot flood the log.
const loggedAtOnce, loggedEachSecond = 50, 2

// callLog logs the calls that were slow or failed. It never logs a value or a token.
type callLog struct {
	log  *slog.Logger
	slow time.Duration
	// kinds has a *lineKind for each call and code.
	kinds sync.Map
}

type lineKind struct {
	limiter *rate.Limiter
	leftOut atomic.Int64
}

// stages are the times from a call's start until it had been let in, had its result, and could be answered.
type stages struct{ letIn, worked, ended time.Duration }

// isOutage reports whether a failure is the cluster's own. The messages of others may quote the request.
func isOutage(code recantpb.Code) bool {
	return code == recantpb.Code_CODE_UNAVAILABLE || code == recantpb.Code_CODE_OUTCOME_UNKNOWN
}

// isAnswer reports whether a code says something of a record, and not that the call went wrong.
func isAnswer(code recantpb.Code) bool {
	switch code {
	case noFailure, recantpb.Code_CODE_NOT_FOUND, recantpb.Code_CODE_EXISTS, recantpb.Code_CODE_UNCHANGED, recantpb.Code_CODE_VERSION_MISMATCH:
		return true
	}
	return false
}

// note returns the call's failure. An outage that it logs gains the request's ID, there or in the items of resp.
func (l *callLog) note(ctx context.Context, c Caller, r rule, took stages, resp any, failure *recantpb.Error) *recantpb.Error {
	written, _ := resp.(*recantpb.WriteResponse)
	got, _ := resp.(*recantpb.GetResponse)
	worst := cmp.Or(failure, worstOf(written.GetResults()), worstOf(got.GetRecords()))
	if isAnswer(worst.GetCode()) && took.ended < l.slow+r.waits {
		return failure
	}
	t := trail.Of(ctx)
	if t == nil || l.log == nil {
		return failure
	}
	kind := l.kindOf(r.name, worst.GetCode())
	if !kind.limiter.Allow() {
		kind.leftOut.Add(1)
		return failure
	}
	l.write(t, c, r, took, worst, kind.leftOut.Swap(0))
	named := map[*recantpb.Error]*recantpb.Error{}
	name := func(e *recantpb.Error) *recantpb.Error {
		if isOutage(e.GetCode()) && named[e] == nil { // others may hold the same one
			named[e] = proto.CloneOf(e)
			named[e].RequestId = t.ID()
		}
		return cmp.Or(named[e], e)
	}
	for i, result := range written.GetResults() {
		if isOutage(result.GetError().GetCode()) {
			written.Results[i] = proto.CloneOf(result)
			written.Results[i].Error = name(result.Error)
		}
	}
	for i, record := range got.GetRecords() {
		if isOutage(record.GetError().GetCode()) {
			got.Records[i] = proto.CloneOf(record)
			got.Records[i].Error = name(record.Error)
		}
	}
	return name(failure)
}

// worstOf returns the first outage among some items, or else the first failure that is no answer, or nil.
func worstOf[Item interface{ GetError() *recantpb.Error }](items []Item) (worst *recantpb.Error) {
	for _, item := range items {
		if e := item.GetError(); isOutage(e.GetCode()) {
			return e
		} else if worst == nil && !isAnswer(e.GetCode()) {
			worst = e
		}
	}
	return worst
}

func (l *callLog) kindOf(call string, code recantpb.Code) *lineKind {
	key := [2]any{call, code}
	kind, ok := l.kinds.Load(key)
	if !ok {
		kind, _ = l.kinds.LoadOrStore(key, &lineKind{limiter: rate.NewLimiter(loggedEachSecond, loggedAtOnce)})
	}
	return kind.(*lineKind)
}

func (l *callLog) write(t *trail.Trail, c Caller, r rule, took stages, worst *recantpb.Error, leftOut int64) {
	const step = 100 * time.Microsecond
	what := "a call failed"
	if isAnswer(worst.GetCode()) {
		what = "a call was slow"
	}
	attrs := []any{
		"request", t.ID(), "call", r.name, "caller", c.claims.Subject, "code", codeLabels[worst.GetCode()], "took", took.ended.Round(step),
		"signing_in", took.letIn.Round(step), "working", (took.worked - took.letIn).Round(step), "ordering", (took.ended - took.worked).Round(step),
	}
	optional := func(name string, value any, given bool) {
		if given {
			attrs = append(attrs, name, value)
		}
	}
	waits := t.Waits()
	optional("actor", c.actor, c.actor != "")
	optional("items", r.items, r.items > 1)
	optional("waited", waits, waits != "")
	optional("error", worst.GetMessage(), isOutage(worst.GetCode()))
	optional("left_out", leftOut, leftOut > 0)
	l.log.Info(what, attrs...)
}
