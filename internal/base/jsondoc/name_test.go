package jsondoc

import "testing"

func TestANameIsUnambiguousAndCutBetweenCharacters(t *testing.T) {
	for _, test := range []struct {
		path     []string
		maxBytes int
		want     string
		whole    bool
	}{
		{nil, 100, ".", true},
		{[]string{"a", "b"}, 3, "a.b", true},
		{[]string{"a.b"}, 100, `"a.b"`, true},
		{[]string{"a/b", "", `"`, "."}, 100, `a/b.""."\""."."`, true},
		{[]string{"ééé"}, 3, "é", false},
		{[]string{"ééé"}, 4, "éé", false},
		{[]string{".ééé"}, 4, `".é`, false},
		{[]string{"a", "b"}, 2, "a.", false},
	} {
		if got, whole := (FieldChange{Path: test.path}).NameWithin(test.maxBytes); got != test.want || whole != test.whole {
			t.Errorf("%q in %d bytes is %s, %v", test.path, test.maxBytes, got, whole)
		}
	}
}
