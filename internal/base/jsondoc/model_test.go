package jsondoc_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/store/delta"
)

type member struct{ quoted, name, value string }

// parseObject returns the members of value, or none if it is not an object.
func parseObject(value string) (members []member) {
	dec := jsontext.NewDecoder(strings.NewReader(value))
	if first, _ := dec.ReadToken(); first.Kind() != '{' {
		return nil
	}
	for dec.PeekKind() != '}' {
		quoted, _ := dec.ReadValue()
		name, _ := jsontext.AppendUnquote(nil, quoted)
		m := member{quoted: string(quoted), name: string(name)}
		raw, _ := dec.ReadValue()
		m.value = string(raw)
		members = append(members, m)
	}
	return members
}

// modelPatch follows the pseudocode of RFC 7396, on ordered members.
func modelPatch(doc, patch string) string {
	if patch[0] != '{' {
		return patch
	}
	members := parseObject(doc)
	for _, p := range parseObject(patch) {
		switch i := slices.IndexFunc(members, func(m member) bool { return m.name == p.name }); {
		case p.value == "null" && i >= 0:
			members = slices.Delete(members, i, i+1)
		case p.value == "null":
		case i >= 0:
			members[i].value = modelPatch(members[i].value, p.value)
		default:
			members = append(members, member{p.quoted, p.name, modelPatch("", p.value)})
		}
	}
	var parts []string
	for _, m := range members {
		parts = append(parts, m.quoted+":"+m.value)
	}
	return "{" + strings.Join(parts, ",") + "}"
}

// Each row spells one name.
var spellings = [][]string{
	{`"a"`, `"\u0061"`}, {`"b"`}, {`""`}, {`"é"`, `"\u00e9"`, `"\u00E9"`}, {`"\\"`, `"\u005c"`},
	{`"x\"},"`}, {`"a/long name 😀"`, `"a\/long name \ud83d\ude00"`},
}

var leaves = []string{
	`null`, `null`, `null`, `true`, `false`, `0`, `-0.10`, `1E400`, `12345678901234567890123`, `""`, `"null"`,
	`"\\"`, `"\\\"]"`, `"{ [ , \u0041"`, `"seven..\"and more"`, `"a sentence that is longer than an anchor"`,
}

// randomJSON returns a value with gap between its tokens.
func randomJSON(rng *rand.Rand, depth int, gap string) string {
	var parts []string
	switch kind := rng.IntN(3 + 2*depth); {
	case depth == 0 || kind < 2:
		return leaves[rng.IntN(len(leaves))]
	case kind == 2:
		for range rng.IntN(4) {
			parts = append(parts, randomJSON(rng, depth-1, gap))
		}
		return "[" + gap + strings.Join(parts, gap+","+gap) + "]"
	}
	for _, i := range rng.Perm(len(spellings))[:rng.IntN(len(spellings))] {
		name := spellings[i][rng.IntN(len(spellings[i]))]
		parts = append(parts, name+gap+":"+gap+randomJSON(rng, depth-1, gap))
	}
	return "{" + strings.Join(parts, gap+","+gap) + gap + "}"
}

// claim returns a nested record of about 2 KB. Records with the same seed differ only in the
// first member, one in the middle and the last.
func claim(seed uint64, first, middle, last int) []byte {
	rng := rand.New(rand.NewPCG(seed, 0))
	items := func() string {
		var parts []string
		for range 7 {
			parts = append(parts, fmt.Sprintf(`{"id":"%016x","amount":%d.%02d,"status":"%s","note":"%s","paid":true}`,
				rng.Uint64(), rng.IntN(9000), rng.IntN(100), "awaiting approval"[rng.IntN(14):], "reviewed by the second claims desk"[rng.IntN(30):]))
		}
		return "[" + strings.Join(parts, ",") + "]"
	}
	return fmt.Appendf(nil, `{"first":%d,"policy":"P-%d","lines":%s,"holder":{"name":"holder %d","middle":%d},"payments":%s,"events":%s,"last":%d}`,
		first, rng.Uint32(), items(), rng.Uint32(), middle, items(), items(), last)
}

// claims returns enough different records that the processor cannot learn their branches.
func claims() (docs [][]byte) {
	for seed := range uint64(200) {
		docs = append(docs, claim(seed, 1, 1, 1))
	}
	return docs
}

func wantApplies(t testing.TB, base []byte, d delta.Delta, want []byte) {
	t.Helper()
	if got, err := delta.Apply(nil, base, d); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("delta %.200q on %.500s:\n got %.500s (%v)\nwant %.500s", d, base, got, err, want)
	}
}
