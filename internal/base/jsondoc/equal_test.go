package jsondoc_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

func TestAFieldThatIsOnlyRespelledHasNotChanged(t *testing.T) {
	nines := strings.Repeat("9", 400_000)
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{`"Zo\u00eb"`, `"Zoë"`, true}, {`"\ud83d\ude00\/"`, `"😀/"`, true}, {`"\u00EB"`, `"\u00eb"`, true},
		{`0.0000009`, `9e-07`, true}, {`999.00`, `999`, true}, {`1200`, `1.2E+3`, true}, {`-0.0`, `0e99`, true},
		{`[{"a":1,"b":[2.0]}]`, `[{"b":[2],"\u0061":1}]`, true},
		{`1e` + nines, `0.1e1` + strings.Repeat("0", len(nines)), true}, {`10e-` + nines, `1.0e-` + nines[1:] + `8`, true},
		{`1e` + nines, `1e` + nines[1:] + `8`, false}, {`1e` + nines, `1e-` + nines, false}, {`1e18446744073709551616`, `1`, false},
		{`9007199254740993`, `9007199254740992`, false}, {`0.1`, `0.10000000000000001`, false}, {`1`, `-1`, false},
		{`"e\u0301"`, `"é"`, false}, {`1`, `"1"`, false}, {`0`, `false`, false}, {`[]`, `{}`, false},
		{`[1,2]`, `[2,1]`, false}, {`[1]`, `[1,1]`, false}, {`[{"a":null}]`, `[{}]`, false}, {`[{"a":1,"b":1}]`, `[{"b":1,"c":1}]`, false},
	} {
		for _, pair := range [][2]string{{c.a, c.b}, {c.b, c.a}} {
			before, after := `{"f":`+pair[0]+`,"phone":1}`, `{"f":`+pair[1]+`,"phone":2}`
			if _, names := changedPaths(before, after); (len(names) == 1) != c.same {
				t.Errorf("from %.40s to %.40s, the changed fields are %q", pair[0], pair[1], names)
			}
		}
	}
}

// meaning decodes JSON with the standard library, and its numbers as exact fractions.
func meaning(t *testing.T, text []byte) any {
	type fraction string
	var exact func(any) any
	exact = func(value any) any {
		switch v := value.(type) {
		case json.Number:
			r, _ := new(big.Rat).SetString(string(v))
			return fraction(r.String())
		case []any:
			for i := range v {
				v[i] = exact(v[i])
			}
		case map[string]any:
			for name := range v {
				v[name] = exact(v[name])
			}
		}
		return value
	}
	var value any
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.UseNumber()
	if err := dec.Decode(&value); err != nil {
		t.Fatal(err)
	}
	return exact(value)
}

func TestNumbersAreEqualWhenTheirFractionsAre(t *testing.T) {
	rng, equal := rand.New(rand.NewPCG(6, 0)), 0
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	number := func() []byte {
		exponent := fmt.Sprint(pick("e", "E+", "e-", "e-0"), rng.IntN(4))
		return []byte(pick("", "", "-") + pick("0", "1", "10", "11", "101", "110") + pick("", ".0", ".1", ".01", ".10", ".011") + pick("", exponent))
	}
	for range 50_000 {
		a, b := number(), number()
		want := meaning(t, a) == meaning(t, b)
		if jsondoc.Equal(a, b) != want {
			t.Fatalf("Equal(%s, %s) is not %t", a, b, want)
		}
		if want && !bytes.Equal(a, b) {
			equal++
		}
	}
	if equal < 300 {
		t.Errorf("only %d pairs were respellings", equal)
	}
}

func FuzzEqualAgreesWithDecoding(f *testing.F) {
	f.Add(`[{"a":1.0,"b":"\u00eb"},[]]`, `[{"b":"ë","a":10e-1},[]]`)
	f.Add(`{"a":{},"b":true}`, `{"a":[],"c":null}`)
	longExponent := regexp.MustCompile(`[eE][+-]?\d{4}`) // too costly for the model
	f.Fuzz(func(t *testing.T, textA, textB string) {
		a, errA := jsondoc.Compact([]byte(textA))
		b, errB := jsondoc.Compact([]byte(textB))
		if errA != nil || errB != nil || longExponent.MatchString(textA+textB) {
			return
		}
		want := reflect.DeepEqual(meaning(t, a), meaning(t, b))
		if jsondoc.Equal(a, b) != want || (len(jsondoc.Fields(a, b)) == 0) != want {
			t.Fatalf("%s and %s: equal should be %t", a, b, want)
		}
	})
}

func BenchmarkEqualWithAHugeExponent(b *testing.B) {
	nines := strings.Repeat("9", 1_000_000)
	x, y := []byte("1e"+nines), []byte("1.0e"+nines)
	for b.Loop() {
		jsondoc.Equal(x, y)
	}
}
