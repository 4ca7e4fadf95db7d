package review_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// story is one key's versions, from 1 on. The first is good, and the second is a target.
type story []step

// step is a value, and whether a target, an edit, an overwrite or a resolve wrote it.
type step struct{ by, value string }

func (s story) Change(version hlc.Timestamp) (*change.Change, error) {
	by := s[version-1].by
	c := &change.Change{Version: version, Prev: version - 1, Op: change.Put, Actor: by, Overwrite: by == "overwrite"}
	if by == "resolve" {
		c.Op = change.Resolve
	}
	return c, nil
}

func (story) Floor() hlc.Timestamp { return 0 }

func (s story) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	return append(buf[:0], s[version-1].value...), nil
}

// merged returns "" if no merge is offered.
func (s story) merged(t *testing.T) string {
	t.Helper()
	head := hlc.Timestamp(len(s))
	found, err := review.Analyze(s, func(c *change.Change) bool { return c.Actor == "target" }, review.Case{
		Conflict: &recantpb.Conflict{Kind: recantpb.ConflictKind_CONFLICT_KIND_EDITED, State: recantpb.ConflictState_CONFLICT_STATE_OPEN},
		Head:     head, Onset: 2, Flagged: []store.Range{{After: 1, UpTo: head}},
	}, new(review.Buffers))
	if err != nil {
		t.Fatal(err)
	}
	return string(found.Merged())
}

func TestMergesOfObjectsThatComeAndGo(t *testing.T) {
	for want, stories := range map[string][]story{
		`{"a":{},"b":1}`: {
			{{"", `{"a":{}}`}, {"target", `{"a":{"x":1}}`}, {"target", `{}`}, {"edit", `{"b":1}`}},
			{{"", `{"a":{"y":1}}`}, {"target", `{"a":{"y":1,"x":1}}`}, {"edit", `{"a":{"x":1},"b":1}`}, {"target", `{"b":1}`}},
		},
		`{"b":1}`: {
			{{"", `{}`}, {"target", `{"a":{"x":1}}`}, {"resolve", `{"b":1}`}},
			{{"", `{}`}, {"target", `{"a":{"c":{"x":1}}}`}, {"resolve", `{"a":{},"b":1}`}},
		},
		"": {
			{{"", `{"a":{}}`}, {"target", `{"a":{"x":1}}`}, {"resolve", `{}`}},
			{{"", `{"a":{"x":1}}`}, {"target", `{"a":{"y":1}}`}, {"resolve", `{}`}},
			{{"", `{"a":{"y":1}}`}, {"target", `{"a":{"y":1,"x":1}}`}, {"edit", `{"a":{"x":1}}`}, {"target", `{}`}, {"overwrite", `{"b":1}`}},
		},
	} {
		for _, s := range stories {
			if got := s.merged(t); got != want {
				t.Errorf("%v: got %q, want %q", s, got, want)
			}
		}
	}
}

// flat is a value by path. An object stands at its own path as well as at its members', and a path ends with a slash.
type flat map[string]string

const object = "object"

func flatten(t *testing.T, text string) flat {
	t.Helper()
	f := flat{}
	var add func(path string, value any)
	add = func(path string, value any) {
		members, isObject := value.(map[string]any)
		if f[path] = fmt.Sprint(value); isObject {
			f[path] = object
		}
		for name, member := range members {
			add(path+name+"/", member)
		}
	}
	var value any
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	add("/", value)
	return f
}

func (f flat) hasInside(path string) bool {
	for other := range f {
		if other != path && strings.HasPrefix(other, path) {
			return true
		}
	}
	return false
}

func differences(a, b flat) (paths []string) {
	both := maps.Clone(a)
	maps.Copy(both, b)
	for path := range both {
		if a[path] != b[path] {
			paths = append(paths, path)
		}
	}
	return paths
}

// byHand merges by another way than the product: it applies the edits to the good value. It returns nil if no merge is due.
func byHand(s story, values map[string]flat) flat {
	merged := maps.Clone(values[s[0].value])
	var spoilt, edited []string
	for i, now := range s[1:] {
		before, after := values[s[i].value], values[now.value]
		for _, path := range differences(before, after) {
			switch {
			case now.by != "target" && after[path] == "":
				edited = append(edited, path)
				delete(merged, path)
			case now.by != "target":
				edited, merged[path] = append(edited, path), after[path]
			case before[path] == "" && after.hasInside(path), after[path] == "" && before.hasInside(path):
				// An object that a target adds or removes counts as its leaves.
			default:
				spoilt = append(spoilt, path)
			}
		}
	}
	for _, path := range edited {
		if slices.ContainsFunc(spoilt, func(bad string) bool { return strings.HasPrefix(path, bad) || strings.HasPrefix(bad, path) }) {
			return nil
		}
	}
	for path := range values[s[len(s)-1].value] {
		if merged.hasInside(path) {
			merged[path] = object
		}
	}
	return merged
}

func TestEverySmallMerge(t *testing.T) {
	slow.Test(t)
	values := map[string]flat{`{}`: flatten(t, `{}`)}
	for _, a := range []string{
		`null`, `1`, `[]`, `[{}]`, `{}`, `{"x":1}`, `{"x":null}`, `{"x":{}}`, `{"x":{"z":1}}`, `{"y":1}`, `{"y":{}}`, `{"y":1,"x":1}`, `{"x":{"z":1},"y":{}}`,
	} {
		text := `{"a":` + a + `}`
		values[text] = flatten(t, text)
	}
	merges := 0
	var extend func(s story, writers ...string)
	extend = func(s story, writers ...string) {
		for value := range values {
			for _, by := range writers {
				longer := append(slices.Clip(s), step{by, value})
				got, want := longer.merged(t), byHand(longer, values)
				if (got == "") != (want == nil) || got != "" && !reflect.DeepEqual(flatten(t, got), want) {
					t.Fatalf("%v: got %q, want %v", longer, got, want)
				}
				if got != "" && len(longer) < 4 {
					merges++
					extend(longer, "target", "edit")
				}
			}
		}
	}
	for good := range values {
		extend(story{{"", good}}, "target")
	}
	if merges < 1000 {
		t.Errorf("only %d stories could be merged", merges)
	}
}
