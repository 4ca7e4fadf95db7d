package jsondoc_test

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func TestSortKeysHaveTheOrderOfTheirValues(t *testing.T) {
	long, ones := strings.Repeat("é", 256), strings.Repeat("1", 100)
	// Each line has values that share a key. Those marked ~ are past the limits.
	ascending := []string{
		`null`, `false`, `true`,
		`~-1e1000000001 -7e99999999999999999999999`, `-9e1000000000`, `-100 -1e2`, `-1.25`, `-1.2`, `-1 -1.0 -10e-1`, `-1e-1000000000`, `~-9e-1000000001`,
		`0 -0 0.00 0e99999999999999999999`, `~1e-1000000001`, `1e-30`, `0.001 1E-3`, `0.1`, `1 1.0 1e0 0.1e+1 100e-0002`, `1.5`, `2`, `10`,
		`9007199254740992`, `9007199254740993`, `1e21`, ones, "~" + ones + ".0001 " + ones + ".9", ones[:99] + "2", `1e1000000000`, `~10e1000000000`,
		`""`, `"\u0000"`, `"1"`, `"A" "\u0041"`, `"a"`, `"a\u0000"`, `"ab"`, `"é" "\u00e9"`,
		`"` + long + `"`, `~"` + long + `a" "` + long + `ab"`, `"ê"`, `"\uffff"`, `"😀" "\ud83d\ude00"`,
	}
	keyOf := func(value string) string { return string(jsondoc.AppendSortKey(nil, []byte(value))) }
	last := ""
	for _, line := range ascending {
		line, rounded := strings.CutPrefix(line, "~")
		key := keyOf(strings.Fields(line)[0])
		for value := range strings.FieldsSeq(line) {
			if keyOf(value) != key || jsondoc.SortsExactly([]byte(value)) == rounded {
				t.Errorf("%s has the key %q, not %q, or is wrongly taken to be exact or rounded", value, keyOf(value), key)
			}
		}
		if last != "" && last+"\xff\xff" >= key {
			t.Errorf("%s does not sort after the value before, whatever follows that", line)
		}
		if cut, rest := jsondoc.CutSortKey(key + "\x00k"); cut != key || rest != "\x00k" {
			t.Errorf("the key of %s was cut as %q and %q", line, cut, rest)
		}
		if back, err := jsondoc.Compact(jsondoc.ValueOfSortKey(key)); err != nil || keyOf(string(back)) != key {
			t.Errorf("%s came back as %s: %v", line, back, err)
		}
		last = key
	}
	for _, value := range []string{``, `[]`, `[1]`, `{"a":1}`} {
		if key := keyOf(value); key != "" {
			t.Errorf("%s has the key %q", value, key)
		}
	}
}

func TestFieldAt(t *testing.T) {
	const doc = `{"list":[{"n":1}],"e":{},"\u0061":{"n":"x,}","m":null},"n":-2}`
	for name, want := range map[string]string{".": doc, "n": "-2", "a.n": `"x,}"`, "a.m": "null", "e": "{}", "e.n": "", "list.n": "", "n.n": "", "z": ""} {
		path, _ := jsondoc.ParseName(name)
		if got := jsondoc.FieldAt([]byte(doc), path); string(got) != want {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
}
