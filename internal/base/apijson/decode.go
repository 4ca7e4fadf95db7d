package apijson

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// Decode reads a JSON object into the struct at form, and refuses fields that it lacks.
// An empty body is an empty object, and a null field is an absent one.
func Decode(body []byte, form any, opts ...json.Options) error {
	body = bytes.TrimLeft(body, " \t\r\n")
	if len(body) == 0 {
		return nil
	}
	if body[0] != '{' {
		return recantpb.Invalidf("expected a JSON object")
	}
	if err := json.Unmarshal(body, form, append(opts, json.RejectUnknownMembers(true))...); err != nil {
		return explain(err)
	}
	return nil
}

// decodeChoosing is Decode for a request whose filter, in the named field, chooses what is changed.
// A null is what a script's unset variable gives, so it is refused there, and for the fields that hold a change back.
func decodeChoosing(body []byte, form any, field string) error {
	if err := Decode(body, form); err != nil {
		reflect.ValueOf(form).Elem().SetZero()
		if Decode(body, form, emptyNames) == nil {
			return Vague{recantpb.AsError(err, recantpb.Code_CODE_INVALID)}
		}
		return err
	}
	dec := jsontext.NewDecoder(bytes.NewBuffer(body))
	for token, end := dec.ReadToken(); end == nil; token, end = dec.ReadToken() {
		if token.Kind() != 'n' {
			continue
		}
		if at := dec.StackPointer(); jsontext.Pointer("/"+field).Contains(at) || at == "/dry_run" || at == "/as_of" {
			return Vague{recantpb.Invalidf("%.100s: is null; leave the field out if it should not apply", at)}
		}
	}
	return nil
}

// Vague refuses a filter with an empty name or a null. Release 0.1.0 took some of those for absent fields, and may have
// granted the request. So that a repeat can be recognized, it comes with the request as that release read it.
type Vague struct{ Refusal *recantpb.Error }

func (v Vague) Error() string { return v.Refusal.Error() }

func (v Vague) Unwrap() error { return v.Refusal }

var emptyNames = json.WithUnmarshalers(json.UnmarshalFromFunc(func(dec *jsontext.Decoder, n *name) error {
	return json.UnmarshalDecode(dec, (*string)(n))
}))

// explain rewords a decoding error for someone who sees the JSON and not the Go types.
func explain(err error) *recantpb.Error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return recantpb.Invalidf("malformed JSON at byte %d: %.200s", syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return recantpb.Invalidf("malformed JSON: %.200s", err)
	}
	where := semantic.JSONPointer
	switch cause, coded := errors.AsType[*recantpb.Error](semantic.Err); {
	case coded:
		return recantpb.Errorf(cause.Code, "%.100s: %s", where, cause.Message)
	case errors.Is(semantic.Err, json.ErrUnknownName):
		return recantpb.Invalidf("unknown field %.100q", where[1:])
	case semantic.GoType == nil:
		return recantpb.Invalidf("%.100s: %.200s", where, semantic.Err)
	default:
		return recantpb.Invalidf("%.100s: expected %s", where, describe(semantic.GoType))
	}
}

func describe(t reflect.Type) string {
	switch {
	case t == reflect.TypeFor[version]():
		return "a version, which is a string of 16 hexadecimal digits"
	case t == reflect.TypeFor[instant]():
		return "a version, or an RFC 3339 time such as 2027-03-01T00:00:00Z"
	case t.Kind() == reflect.String:
		return "a string"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Struct:
		return "an object"
	default:
		return fmt.Sprintf("a whole number from 0 to 2^%d-1", t.Size()*8)
	}
}

// readList calls item for each element of the next value, a list or null. It stops at the first
// element past the limit, so a long list of tiny items cannot take far more memory than its text.
func readList(dec *jsontext.Decoder, item func() error) error {
	return readCounted(dec, func() (bool, error) { return true, item() })
}

// readCounted is readList where item says which elements count toward the limit.
func readCounted(dec *jsontext.Decoder, item func() (counts bool, _ error)) error {
	switch first, err := dec.ReadToken(); {
	case err != nil || first.Kind() == 'n':
		return err
	case first.Kind() != '[':
		return recantpb.Invalidf("expected a list")
	}
	for n := 0; dec.PeekKind() != ']'; {
		if n == recantpb.MaxBatchItems {
			return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "a list holds at most %d items", n)
		}
		if counts, err := item(); err != nil {
			return err
		} else if counts {
			n++
		}
	}
	_, err := dec.ReadToken()
	return err
}

// errEmpty refuses an empty name or list in a filter. The messages cannot tell one from an absent
// field, so a script's unset variable would otherwise widen a rollback, an audit or a token.
var errEmpty = recantpb.Invalidf("is empty; leave the field out if it should not apply")

// someOf is a list that may be absent but not empty.
type someOf[T any] []T

func (l *someOf[T]) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	absent := dec.PeekKind() == 'n'
	err := readList(dec, func() error {
		*l = append(*l, *new(T))
		return json.UnmarshalDecode(dec, &(*l)[len(*l)-1])
	})
	if err == nil && !absent && len(*l) == 0 {
		return errEmpty
	}
	return err
}

// name is a string that may be absent but not empty.
type name string

func (n *name) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errEmpty
	}
	*n = name(text)
	return nil
}

// names is one name or a list of them.
type names []string

func (n *names) UnmarshalJSONFrom(dec *jsontext.Decoder) error {
	if dec.PeekKind() != '"' {
		return (*someOf[string])(n).UnmarshalJSONFrom(dec)
	}
	*n = names{""}
	return json.UnmarshalDecode(dec, &(*n)[0])
}

func (n names) MarshalJSONTo(enc *jsontext.Encoder) error {
	if len(n) == 1 {
		return enc.WriteToken(jsontext.String(n[0]))
	}
	return json.MarshalEncode(enc, []string(n))
}

// expectEnd refuses anything after the top-level value.
func expectEnd(dec *jsontext.Decoder) error {
	if _, err := dec.ReadToken(); !errors.Is(err, io.EOF) {
		return recantpb.Invalidf("malformed JSON: text follows the object")
	}
	return nil
}
