package jsondoc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func changedPaths(before, after string) (paths *jsondoc.Paths, names []string) {
	paths = &jsondoc.Paths{}
	for leaf := range jsondoc.EachLeaf([]byte(before), []byte(after)) {
		paths.Add(leaf.Path)
		names = append(names, leaf.Name())
	}
	return paths, names
}

func TestRestore(t *testing.T) {
	const overlaps = ""
	for _, c := range []struct{ good, bad, edited, want string }{
		{`{"a":1,"b":2}`, `{"a":9,"b":2}`, `{"b":3,"a":9}`, `{"b":3,"a":1}`},
		{`{"a":1,"b":2,"c":3}`, `{"c":3}`, `{"c":4}`, `{"a":1,"b":2,"c":4}`},
		{`{"a":1,"b":2,"c":3}`, `{"a":1,"c":3}`, `{"c":3}`, `{"b":2,"c":3}`},
		{`{"\u0061":1.0}`, `{"a":2}`, `{"a":2,"":null}`, `{"a":1.0,"":null}`},
		{`{}`, `{"a":{"x":1}}`, `{"a":{"x":1},"b":1}`, `{"b":1}`},
		{`{}`, `{"a":{"x":1}}`, `{"a":{"x":1,"y":2}}`, `{"a":{"y":2}}`},
		{`{"a":{}}`, `{"a":{"x":1}}`, `{"a":{"x":1},"b":1}`, `{"a":{},"b":1}`},
		{`{"a":{"x":1}}`, `{}`, `{"a":{"y":2}}`, `{"a":{"x":1,"y":2}}`},
		{`{"a.b":1,"a":{"b":1}}`, `{"a.b":9,"a":{"b":1}}`, `{"a.b":9,"a":{"b":2}}`, `{"a.b":1,"a":{"b":2}}`},
		{`{"a":[1,2]}`, `{"a":[9,2]}`, `{"a":[9,3]}`, overlaps},
		{`{"a":1}`, `{"a":{"x":1}}`, `{"a":{"x":1,"y":2}}`, overlaps},
		{`{"a":{"x":1}}`, `{"a":{"x":9}}`, `{}`, overlaps},
	} {
		spoilt, _ := changedPaths(c.good, c.bad)
		edited, _ := changedPaths(c.bad, c.edited)
		got := overlaps
		if !spoilt.Overlaps(edited) {
			got = string(spoilt.Restore([]byte(c.edited), []byte(c.good)))
		}
		if got != c.want {
			t.Errorf("%s, %s, %s: got %q, want %q", c.good, c.bad, c.edited, got, c.want)
		}
	}
}

// smallObject has no empty object inside, and draws on so few names that two often agree in part.
func smallObject(rng *rand.Rand, depth int) string {
	var members []string
	for _, name := range rng.Perm(3)[:1+rng.IntN(3)] {
		value := fmt.Sprint(rng.IntN(8) / 7)
		if depth > 0 && (name == 0 || rng.IntN(20) == 0) {
			value = smallObject(rng, depth-1)
		}
		members = append(members, fmt.Sprintf(`"%d":%s`, name, value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

// leavesOf flattens a value to "path=text", in order.
func leavesOf(value string) (leaves []string) {
	for leaf := range jsondoc.EachLeaf(nil, []byte(value)) {
		if string(leaf.After) != "{}" {
			leaves = append(leaves, leaf.Name()+"="+string(leaf.After))
		}
	}
	slices.Sort(leaves)
	return leaves
}

func TestRestoreTakesEachLeafFromOneSide(t *testing.T) {
	rng, merges := rand.New(rand.NewPCG(1, 0)), 0
	for range 30_000 {
		good, bad, edited := smallObject(rng, 2), smallObject(rng, 2), smallObject(rng, 2)
		spoilt, names := changedPaths(good, bad)
		if touched, _ := changedPaths(bad, edited); spoilt.Overlaps(touched) {
			continue
		}
		merges++
		isSpoilt := func(leaf string) bool {
			return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(leaf, name+"=") || strings.HasPrefix(leaf, name+".") })
		}
		want := slices.Concat(slices.DeleteFunc(leavesOf(edited), isSpoilt), slices.DeleteFunc(leavesOf(good), func(leaf string) bool { return !isSpoilt(leaf) }))
		slices.Sort(want)
		got, err := jsondoc.Compact(spoilt.Restore([]byte(edited), []byte(good)))
		if err != nil || !slices.Equal(leavesOf(string(got)), want) {
			t.Fatalf("%s, %s, %s: got %s and %v, want the leaves %v", good, bad, edited, got, err, want)
		}
	}
	if merges < 1000 {
		t.Errorf("only %d cases could be merged", merges)
	}
}
