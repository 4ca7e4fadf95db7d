package intake

import (
	"cmp"
	"regexp"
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
	// partitions are the prefixes under which a key that it builds must have a braced part.
	partitions recantpb.Partitions
}

func fieldTemplate(field string) template {
	return template{fields: []string{field}, between: []string{"", ""}}
}

// templatePart matches a doubled brace, a field, a stray brace, or other text.
var templatePart = regexp.MustCompile(`\{\{|\}\}|\{[^{}]+\}|[{}]|[^{}]+`)

// parseTemplate takes text without braces for the name of a field. A doubled brace stands for itself.
func parseTemplate(text string) (t template, err error) {
	if !strings.ContainsAny(text, "{}") {
		return fieldTemplate(text), nil
	}
	errForm := recantpb.Invalidf("the key %.100q is not like policy/{id} or, for a partition, account/{{{customer}}}/{kind}", text)
	t.between = []string{""}
	for _, part := range templatePart.FindAllString(text, -1) {
		switch last := &t.between[len(t.between)-1]; {
		case part == "{", part == "}":
			return t, errForm
		case part == "}}" && strings.Contains(*last, "{"): // it would put the field's name in every key
			return t, recantpb.Invalidf("the key %.100q has no field between its doubled braces; write {{{customer}}} for a key with {c42}", text)
		case part == "{{", part == "}}":
			*last += part[:1]
		case part[0] != '{':
			*last += part
		case len(t.fields) == maxFields:
			return t, recantpb.Invalidf("a key is built from at most %d fields", maxFields)
		default:
			t.fields, t.between = append(t.fields, part[1:len(part)-1]), append(t.between, "")
		}
	}
	if len(t.fields) == 0 {
		return t, errForm
	}
	return t, nil
}

// buildsKeys reports whether it does more than copy one field.
func (t template) buildsKeys() bool { return len(t.fields) > 1 || strings.Join(t.between, "") != "" }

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
	if t.partitions.Cover(key) && t.partitions.Of(key) == "" {
		return "", recantpb.Invalidf("%.100q is under a partitioned prefix, but would be in no partition; put doubled braces round its field, "+
			"as in account/{{{customer}}}/{kind}, or if that is meant, give whole keys in one column", key)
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

// asFloat matches a JSON number that has an exponent, or a fraction of zero.
var asFloat = regexp.MustCompile(`\.0+$|[eE]`)

// checkNotFloat refuses a number that would give another key than the same number does in its plain form.
func checkNotFloat(id []byte) error {
	if asFloat.Match(id) {
		return recantpb.Invalidf("the ID %.40s looks like a whole number that a tool has turned into a float; write it in plain digits, "+
			"or if it is right, give it as a JSON string", id)
	}
	return nil
}

// idOf returns the text of a string or a number, and nothing for any other value.
func idOf(value jsontext.Value) (text string, _ error) {
	if value.Kind() == '0' {
		return string(value), cmp.Or(checkNotRounded(string(value)), checkNotFloat(value))
	}
	_ = json.Unmarshal(value, &text) // anything but a string leaves it empty
	return text, nil
}
