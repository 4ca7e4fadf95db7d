package jsondoc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

var ordinaryDocs = []string{
	`0`, `-0.5e+10`, `""`, ` [ ] `, `{}`, `[true,false,null,1E3,20.25]`, `"é and \" \\ \/ \b\f\n\r\t \u00e9\uD7ff"`,
	`{"a":1,"ab":{"a":[{"a":"}"},{"a":"]"}],"b":2},"a longer name":"!#[]^ a longer text","":0,"b":null}`, "{ \"a\" :\t1 ,\r\n\"b\" : [ 1 , 2 ] }",
}

func wantNoFalseVouch(t *testing.T, doc []byte) {
	t.Helper()
	spaces, sure := vouch(doc)
	if !sure {
		return
	}
	if size, err := measure(doc); err != nil || size != len(doc)-spaces || !jsontext.Value(doc).IsValid() {
		t.Fatalf("vouched for %q with %d spaces; it measures %d, %v", doc, spaces, size, err)
	}
}

func TestOrdinaryJSONIsVouchedFor(t *testing.T) {
	var wide []string
	for i := range 100 {
		wide = append(wide, fmt.Sprintf(`"field_number_%03d":%d`, i, i))
	}
	for _, doc := range append(ordinaryDocs, "{"+strings.Join(wide, ",")+"}") {
		if _, sure := vouch([]byte(doc)); !sure {
			t.Errorf("not sure of %q", doc)
		}
	}
}

func TestARepeatedNameIsFoundInAnObjectOfAnyWidth(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, width := range []int{2, fewNames - 1, fewNames, fewNames + 1, fewNames + 2, 5000} {
		members := make([]string, width)
		for i := range members {
			members[i] = fmt.Sprintf(`"the same start %04d and the same end":{"inner":1}`, i)
		}
		if _, sure := vouch([]byte("{" + strings.Join(members, ",") + "}")); !sure {
			t.Errorf("not sure of %d members", width)
		}
		for range 200 {
			repeated, at := slices.Clone(members), rng.IntN(width)
			repeated[at] = members[(at+1+rng.IntN(width-1))%width]
			wantNoFalseVouch(t, []byte("{"+strings.Join(repeated, ",")+"}"))
		}
	}
}

func TestNothingInvalidIsVouchedFor(t *testing.T) {
	const telling = "{}[],:\"\\ \n\x00\x1f\x7f\x80\xc3\xff!#01-+.eEudD8abtn"
	rng := rand.New(rand.NewPCG(1, 1))
	for _, text := range ordinaryDocs {
		for at := range len(text) {
			wantNoFalseVouch(t, []byte(text[:at]))
			for b := range 256 {
				wantNoFalseVouch(t, slices.Replace([]byte(text), at, at+1, byte(b)))
				wantNoFalseVouch(t, slices.Insert([]byte(text), at, byte(b)))
			}
		}
		for range 20_000 {
			doc := []byte(text)
			for range 1 + rng.IntN(3) {
				at, from := rng.IntN(len(doc)+1), rng.IntN(len(telling))
				doc = slices.Replace(doc, at, min(at+rng.IntN(3), len(doc)), []byte(telling[from:][:rng.IntN(2)])...)
			}
			wantNoFalseVouch(t, doc)
		}
	}
}

func FuzzVouch(f *testing.F) {
	for _, doc := range ordinaryDocs {
		f.Add([]byte(doc))
	}
	f.Fuzz(wantNoFalseVouch)
}
