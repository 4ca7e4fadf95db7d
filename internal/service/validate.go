package service

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/internal/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

func forbiddenf(format string, args ...any) error {
	return recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, format, args...)
}

// about names the part of a request that err, which may be nil, refers to.
func about(what string, err error) error {
	if err == nil {
		return nil
	}
	e := recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	return &recantpb.Error{Code: e.Code, Message: what + ": " + e.Message, RetryAfterMs: e.RetryAfterMs}
}

// checkText checks text that may be empty. The gRPC codec leaves UTF-8 to be checked here.
func checkText(what, text string, maxBytes int) error {
	switch {
	case len(text) > maxBytes:
		return recantpb.Invalidf("%s is %d bytes, and the limit is %d", what, len(text), maxBytes)
	case !utf8.ValidString(text):
		return recantpb.Invalidf("%s is not UTF-8: %.40q", what, text)
	}
	return nil
}

func checkRequired(what, text string, maxBytes int) error {
	if text == "" {
		return recantpb.Invalidf("%s is missing or empty", what)
	}
	return checkText(what, text, maxBytes)
}

func checkKey(key string) error { return checkRequired("the key", key, recantpb.MaxKeyBytes) }

func checkPrefix(prefix string) error { return checkText("the prefix", prefix, recantpb.MaxKeyBytes) }

func checkReason(reason string) error {
	return checkText("the reason", reason, recantpb.MaxReasonBytes)
}

func checkRollbackID(id string) error {
	return checkRequired("the rollback's ID", id, recantpb.MaxNameBytes)
}

// checkActor refuses names that could pass for another in a list, or could not travel in a header.
func checkActor(what, name string) error {
	if err := checkRequired(what, name, recantpb.MaxNameBytes); err != nil {
		return err
	}
	if !auth.IsName(name) {
		return recantpb.Invalidf("%s has a control character, or a space at one end: %q", what, name)
	}
	return nil
}

func checkIdempotencyKey(size int) error {
	if size > recantpb.MaxNameBytes {
		return recantpb.Invalidf("the idempotency key is %d bytes, and the limit is %d", size, recantpb.MaxNameBytes)
	}
	return nil
}

func checkCount(what string, count, limit int) error {
	if count > limit {
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are %d %s, and the limit is %d", count, what, limit)
	}
	return nil
}

// checkEach checks a list's length and then its items.
func checkEach[T any](what string, items []T, limit int, check func(T) error) error {
	if err := checkCount(what, len(items), limit); err != nil {
		return err
	}
	for _, item := range items {
		if err := check(item); err != nil {
			return about(what, err)
		}
	}
	return nil
}

// checkEnum refuses a number that has no name, which gRPC lets through.
func checkEnum[E ~int32](what string, value E, names map[int32]string) error {
	if names[int32(value)] == "" {
		return recantpb.Invalidf("%d is not a known %s", int32(value), what)
	}
	return nil
}

func isSystem(key string) bool { return strings.HasPrefix(key, recantpb.SystemPrefix) }

// filter is what an audit and a selector have in common.
type filter interface {
	GetActors() []string
	GetVia() string
	GetRun() string
	GetRollback() string
	GetKeys() []string
	GetPrefix() string
}

// checkFilter checks a filter's form, and that the keys it names are the caller's.
func (c Caller) checkFilter(f filter) error {
	return cmp.Or(
		checkEach("actors", f.GetActors(), recantpb.MaxBatchItems, func(actor string) error {
			return checkRequired("the actor", actor, recantpb.MaxNameBytes)
		}),
		checkText("via", f.GetVia(), recantpb.MaxNameBytes),
		checkText("the run", f.GetRun(), recantpb.MaxNameBytes),
		checkText("the rollback's ID", f.GetRollback(), recantpb.MaxNameBytes),
		checkEach("keys", f.GetKeys(), recantpb.MaxBatchItems, c.checkKey),
		checkPrefix(f.GetPrefix()),
	)
}
