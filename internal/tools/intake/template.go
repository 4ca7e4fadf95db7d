package intake

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxFields bounds the work of looking for a template's columns.
const maxFields = 32

// template builds a key from a row's fields, as "policy/{id}" does.
type template struct {
	fields []string
	// between holds the text before, between and after the fields.
	between []string
}

func fieldTemplate(field string) template { return template{[]string{field}, []string{"", ""}} }

// parseTemplate takes text without braces for the name of a field.
func parseTemplate(text string) (t template, err error) {
	if !strings.ContainsAny(text, "{}") {
		return fieldTemplate(text), nil
	}
	for rest := text; ; {
		before, after, opened := strings.Cut(rest, "{")
		field, after, closed := strings.Cut(after, "}")
		if strings.Contains(before, "}") || opened && (!closed || field == "") {
			return t, recantpb.Invalidf("the key %.100q is not like policy/{id}", text)
		}
		if t.between = append(t.between, before); !opened {
			return t, nil
		}
		if t.fields, rest = append(t.fields, field), after; len(t.fields) > maxFields {
			return t, recantpb.Invalidf("a key is built from at most %d fields", maxFields)
		}
	}
}

// fill returns the key, given the text of each field by its place in t.fields.
func (t template) fill(field func(i int) (string, error)) (string, error) {
	key := t.between[0]
	for i, name := range t.fields {
		text, err := field(i)
		if err != nil {
			return "", err
		}
		if text == "" {
			return "", recantpb.Invalidf("the key needs text or a number in %.100q", name)
		}
		if key += text + t.between[i+1]; len(key) > recantpb.MaxKeyBytes && i+1 < len(t.fields) {
			return "", recantpb.Invalidf("a key has at most %d bytes, and this has more", recantpb.MaxKeyBytes)
		}
	}
	return key, nil
}

func checkNotRounded(id string) error {
	if readable.IsRounded(id) {
		return recantpb.Invalidf("the ID %.40q looks like a long number that a spreadsheet has rounded; export its column as text, "+
			"or if it is right, give it as a JSON string", id)
	}
	return nil
}

func (t template) fromObject(object []byte) (string, error) {
	var members map[string]jsontext.Value
	if err := apijson.Decode(object, &members); err != nil {
		return "", err
	}
	return t.fill(func(i int) (string, error) { return idOf(members[t.fields[i]]) })
}

// idOf returns the text of a string or a number, and nothing for any other value.
func idOf(value jsontext.Value) (text string, _ error) {
	if value.Kind() == '0' {
		return string(value), checkNotRounded(string(value))
	}
	_ = json.Unmarshal(value, &text) // anything but a string leaves it empty
	return text, nil
}
