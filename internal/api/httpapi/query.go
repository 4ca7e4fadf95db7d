package httpapi

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// query hands out a request's parameters, each once, and keeps the first error for the end.
// Whatever nobody takes is unknown.
type query struct {
	left url.Values
	err  error
}

func parseQuery(raw string) query {
	if raw == "" {
		return query{}
	}
	values, err := url.ParseQuery(raw)
	if err != nil {
		return query{err: recantpb.Invalidf("malformed query: %.200s", err)}
	}
	return query{left: values}
}

// finish returns what was wrong with the parameters, if anything.
func (q *query) finish() error {
	if q.err == nil && len(q.left) > 0 {
		return recantpb.Invalidf("unknown parameter %.100q", slices.Min(slices.Collect(maps.Keys(q.left))))
	}
	return q.err
}

// take returns a parameter as parse reads it, or the zero value if it is absent.
func take[T any](q *query, name string, parse func(string) (T, error)) (value T) {
	texts := q.left[name]
	delete(q.left, name)
	var err error
	switch len(texts) {
	case 0:
	case 1:
		value, err = parse(texts[0])
	default:
		err = recantpb.Invalidf("given more than once")
	}
	if err != nil {
		q.err = cmp.Or[error](q.err, recantpb.Invalidf("%s: %s", name, recantpb.AsError(err, recantpb.Code_CODE_INVALID).Message))
	}
	return value
}

func (q *query) text(name string) string {
	return take(q, name, func(text string) (string, error) { return text, nil })
}

// filter takes text that narrows a selection, and so may be absent but not empty.
func (q *query) filter(name string) string {
	return take(q, name, func(text string) (string, error) {
		if text == "" {
			return "", recantpb.Invalidf("is empty; leave it out if it should not apply")
		}
		return text, nil
	})
}

// only takes a filter that has no opposite.
func (q *query) only(name string) bool {
	return take(q, name, func(text string) (bool, error) {
		if text != "true" {
			return false, recantpb.Invalidf("can only be true; leave it out if it should not apply")
		}
		return true, nil
	})
}

func (q *query) asOf() uint64 { return uint64(take(q, "as_of", hlc.ParseBound)) }

func (q *query) limit() uint32 {
	return take(q, "limit", func(text string) (uint32, error) {
		n, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return 0, recantpb.Invalidf("%.40q is not a number from 0 to %d", text, recantpb.MaxPageRows)
		}
		return uint32(n), nil
	})
}

func (q *query) milliseconds(name string) uint32 {
	return take(q, name, func(text string) (uint32, error) {
		n, err := strconv.ParseUint(text, 10, 32)
		if err != nil || n == 0 {
			return 0, recantpb.Invalidf("%.40q is not a positive number of milliseconds", text)
		}
		return uint32(n), nil
	})
}

func (q *query) turn(name string) uint64 {
	return take(q, name, func(text string) (uint64, error) {
		turn, err := strconv.ParseUint(text, 16, 64)
		if err != nil || turn == 0 {
			return 0, recantpb.Invalidf("%.40q is not a turn, as a read with turn_ms gives one", text)
		}
		return turn, nil
	})
}

func enum[E apijson.Enum](q *query, name string) E { return take(q, name, apijson.ParseName[E]) }
