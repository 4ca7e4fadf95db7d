package jsondoc_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func TestFields(t *testing.T) {
	show := func(value []byte) string {
		if value == nil {
			return "absent"
		}
		return string(value)
	}
	for _, c := range []struct {
		before, after string
		want          []string
	}{
		{``, ``, nil},
		{`{"a":1,"b":2}`, `{"b":2,"\u0061":1}`, nil},
		{``, `{"a":1}`, []string{`[] absent {"a":1}`}},
		{`[1]`, ``, []string{`[] [1] absent`}},
		{`{"a":[1,2],"b":1.0}`, `{"a":[1,3],"b":1}`, []string{`[a] [1,2] [1,3]`}},
		{`{"a":null,"b":{}}`, `{"z":{"y":1},"b":7,"c":null}`, []string{`[a] null absent`, `[b] {} 7`, `[z] absent {"y":1}`, `[c] absent null`}},
		{`{"a":{"b":{"c":{"d":1,"\u0065":2}}}}`, `{"a":{"b":{"c":{"d":3,"e":4}}}}`, []string{`[a b c d] 1 3`, `[a b c e] 2 4`}},
	} {
		var got []string
		for _, f := range jsondoc.Fields([]byte(c.before), []byte(c.after)) {
			got = append(got, fmt.Sprintf("%s %s %s", f.Path, show(f.Before), show(f.After)))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("Fields(%s, %s) = %q, want %q", c.before, c.after, got, c.want)
		}
	}
}
