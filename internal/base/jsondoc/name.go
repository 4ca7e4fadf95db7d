package jsondoc

import (
	"math"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// WholeValue is the name of the empty path.
const WholeValue = "."

// In a list of names, NoNames stands for an empty list, and MoreNames for those that were left out.
const (
	NoNames   = "(none)"
	MoreNames = "(more)"
)

// IsMarker reports whether a name would be taken for NoNames or MoreNames.
func IsMarker(name string) bool { return name == NoNames || name == MoreNames }

// Name is how every interface writes a field: its path with dots between the parts. A part that is
// empty, or holds a dot or a quote, is a JSON string, so no two paths have one name. So is a whole path that IsMarker.
func (c FieldChange) Name() string {
	name, _ := c.NameWithin(math.MaxInt)
	return name
}

// NameWithin returns as much of Name as fits in maxBytes, without building the rest.
func (c FieldChange) NameWithin(maxBytes int) (name string, whole bool) {
	if len(c.Path) == 0 {
		return WholeValue, true
	}
	text := make([]byte, 0, 64)
	for i, part := range c.Path {
		if i > 0 {
			text = append(text, '.')
		}
		head := part[:min(len(part), maxBytes)]
		if part == "" || strings.ContainsAny(head, `."`) || len(c.Path) == 1 && IsMarker(part) {
			text, _ = jsontext.AppendQuote(text, head) // It fails only for a character that was cut, and that is dropped below.
		} else {
			text = append(text, head...)
		}
		if len(text) > maxBytes || len(head) < len(part) {
			return strings.ToValidUTF8(string(text[:maxBytes]), ""), false
		}
	}
	return string(text), true
}

// ParseName is the inverse of Name. Errors are a *recantpb.Error.
func ParseName(name string) (path []string, _ error) {
	if err := eachPart(name, func(part string) { path = append(path, part) }); err != nil {
		return nil, err
	}
	return path, nil
}

// eachPart is ParseName for one who keeps no list of the members.
func eachPart(name string, take func(part string)) error {
	if err := recantpb.CheckRequired("a field's name", name, recantpb.MaxFieldBytes); err != nil || name == WholeValue {
		return err
	}
	for rest, more := name, true; more; {
		part, after, ok := cutPart(rest)
		if rest, more = strings.CutPrefix(after, "."); !ok || !more && after != "" {
			return recantpb.Invalidf(`%.100q is not a field's name; join members with dots, and write one that is empty, or holds a dot or a quote, as a JSON string`, name)
		}
		take(part)
	}
	return nil
}

// cutPart takes one member's name from the front of a field's.
func cutPart(name string) (part, rest string, ok bool) {
	if strings.HasPrefix(name, `"`) {
		end := 1
		for ; end < len(name) && name[end] != '"'; end++ {
			if name[end] == '\\' {
				end++
			}
		}
		end = min(end+1, len(name))
		unquoted, err := jsontext.AppendUnquote(nil, name[:end])
		return string(unquoted), name[end:], err == nil
	}
	end := strings.IndexAny(name, `."`)
	if end < 0 {
		end = len(name)
	}
	return name[:end], name[end:], end > 0
}
