package jsondoc

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func project(t *testing.T, doc string, names ...string) string {
	t.Helper()
	p, err := NewProjection(names)
	if err != nil {
		t.Fatal(err)
	}
	if p == nil {
		return doc
	}
	return string(p.Append([]byte("x"), []byte(doc))[1:])
}

func TestAProjectionKeepsOrderAndSpelling(t *testing.T) {
	const doc = `{"z":1.10,"\u0061":{"b":null,"c":{"d":[{"e":1}],"f":{}}},"a.b":"}","":2}`
	for names, want := range map[string]string{
		`a.b z`:        `{"z":1.10,"\u0061":{"b":null}}`,
		`"a.b" ""`:     `{"a.b":"}","":2}`,
		`a.c.f ""`:     `{"\u0061":{"c":{"f":{}}},"":2}`,
		`a.c.d a.c z`:  `{"z":1.10,"\u0061":{"c":{"d":[{"e":1}],"f":{}}}}`,
		`a.c.d.e z.y`:  `{}`,
		`a.no no "" z`: `{"z":1.10,"":2}`,
		`z z`:          `{"z":1.10}`,
		`z .`:          doc,
	} {
		if got := project(t, doc, strings.Fields(names)...); got != want {
			t.Errorf("%s gave %s, want %s", names, got, want)
		}
	}
	for _, other := range []string{`1`, `"z"`, `[{"z":1}]`, `null`, `{}`} {
		if got := project(t, other, "z"); got != "{}" {
			t.Errorf("%s has the field z: %s", other, got)
		}
	}
}

func TestBadNamesOfFieldsAreRefused(t *testing.T) {
	for _, name := range []string{``, `a.`, `.a`, `a..b`, `..`, `"a`, `a"b"`, `"a"b`, `"\x"`, "\xff", strings.Repeat("a", recantpb.MaxFieldBytes+1)} {
		if _, err := NewProjection([]string{".", name}); recantpb.CodeOf(err) == 0 {
			t.Errorf("%.20q gave %v", name, err)
		}
	}
	if _, err := NewProjection(slices.Repeat([]string{"a"}, recantpb.MaxFields+1)); recantpb.CodeOf(err) != recantpb.Code_CODE_TOO_LARGE {
		t.Errorf("too many fields gave %v", err)
	}
}

func TestAProjectionAgreesWithDecodedValues(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	members := []string{"", ".", `"`, `\`, "<", "é", "(none)", "a", "ab", "b", "c", "d"}
	var object func(depth int) map[string]any
	object = func(depth int) map[string]any {
		made := map[string]any{}
		for range r.IntN(12) {
			var value any = []any{fmt.Sprint(r.Uint64(), `"}`)}
			if depth > 0 && r.IntN(2) == 0 {
				value = object(depth - 1)
			}
			made[members[r.IntN(len(members))]] = value
		}
		return made
	}
	var copyField func(to, from map[string]any, path []string)
	copyField = func(to, from map[string]any, path []string) {
		inner, _ := from[path[0]].(map[string]any)
		if value, has := from[path[0]]; has && len(path) == 1 {
			to[path[0]] = value
		} else if inner != nil {
			part, begun := to[path[0]].(map[string]any)
			if !begun {
				part = map[string]any{}
			}
			if copyField(part, inner, path[1:]); len(part) > 0 {
				to[path[0]] = part
			}
		}
	}
	for range 2000 {
		whole, want := object(2), map[string]any{}
		var names []string
		for range 1 + r.IntN(30) {
			var path []string
			for range 1 + r.IntN(3) {
				path = append(path, members[r.IntN(len(members))])
			}
			copyField(want, whole, path)
			names = append(names, FieldChange{Path: path}.Name())
		}
		doc, _ := json.Marshal(whole)
		text := project(t, string(doc), names...)
		var got map[string]any
		if err := json.Unmarshal([]byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%q of %s gave %s (%v), want %v", names, doc, text, err, want)
		}
	}
}
