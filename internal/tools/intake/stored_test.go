package intake

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// storing takes records as "KEY VALUE", and refuses a scan outside the readable prefix.
func storing(readable string, records ...string) func(string) iter.Seq2[client.Record, error] {
	return func(prefix string) iter.Seq2[client.Record, error] {
		return func(yield func(client.Record, error) bool) {
			if !strings.HasPrefix(prefix, readable) {
				yield(client.Record{}, recantpb.Errorf(client.CodeForbidden, "no"))
				return
			}
			for _, record := range records {
				key, value, _ := strings.Cut(record, " ")
				if strings.HasPrefix(key, prefix) && !yield(client.Record{Key: key, Value: []byte(value)}, nil) {
					return
				}
			}
		}
	}
}

func TestAColumnMustHaveTheTypeOfTheStoredRecords(t *testing.T) {
	const digits, code = "id,zip\n2,94110\n", "id,zip\n2,01234\n"
	const stop = `stop: invalid: the column "zip" reads as number, but the records under "p/" have it as text; to match them, add --type zip=text, or to differ, --type zip=number`
	const asText = `2 p/2 {"id":"2","zip":"94110"}`
	text := storing("", `p/1 {"zip":"02134"}`)
	var sparse []string
	for n := range 3 * leastStored {
		sparse = append(sparse, fmt.Sprintf(`p/%d {"id":"1","zip":null}`, n))
	}
	checkReadings(t, []reading{
		{digits, Options{Key: "p/{id}", Stored: text}, []string{asText}},
		{digits, Options{Key: "p/{id}", Stored: storing("", `p/0 {"zip":"N1 9GU"}`, `p/1 {"zip":"K1A 0B1"}`, `p/3 {"zip":"10001"}`, `p/4 {"zip":"D02 X285"}`)}, []string{asText}},
		{"key,zip\nq/1,10001\np/2,94110\n", Options{Stored: text}, []string{`2 q/1 {"zip":"10001"}`, `3 p/2 {"zip":"94110"}`}},
		{"key,zip\np/eu/2,10001\np/eu/3,94110\n", Options{Stored: storing("p/eu/", `p/eu/1 {"zip":"02134"}`)}, []string{`2 p/eu/2 {"zip":"10001"}`, "3 p/eu/3 "}},
		{digits, Options{Key: "p/{id}", Stored: storing("", append(sparse, `p/x {"zip":"02134"}`)...)}, []string{asText}},

		// Nothing shows that these had to be text.
		{digits, Options{Key: "p/{id}", Stored: storing("", `p/1 {"zip":"10001"}`)}, []string{stop}},
		{digits, Options{Key: "p/{id}", Stored: storing("", `p/0 {"zip":"n/a"}`, `p/1 {"zip":"n/a"}`, `p/3 {"zip":"5"}`)}, []string{stop}},
		{"key,zip\na/2,10001\np/2,94110\n", Options{Stored: storing("", `a/1 {"zip":1}`, `p/1 {"zip":"02134"}`)}, []string{"stop: invalid: "}},
		{code, Options{Key: "p/{id}", Stored: storing("", `p/1 {"zip":10001}`)}, []string{`stop: invalid: the column "zip" reads as text, but the records under "p/" have it as number; ` +
			`it has a code such as 01234, so import those again with --type zip=text --overwrite, or to differ, add --type zip=text`}},
		{digits, Options{Key: "p/{id}", Stored: storing("q/")}, []string{"stop: comparing the columns"}},

		{code, Options{Key: "p/{id}", Stored: text}, []string{"2 p/2 "}},
		{digits, Options{Key: "p/{id}", Stored: text, Types: map[string]string{"zip": typeText}}, []string{`2 p/2 {"id":"2","zip":"94110"}`}},
		{digits, Options{Key: "p/{id}", Stored: storing("", `p/1 {"zip":"n/a"}`, `p/3 {"zip":1}`, `p/4 {"zip":2}`, `p/5 7`)}, []string{"2 p/2 "}},
		// These are records of another kind.
		{digits, Options{Key: "id", Stored: text}, []string{"2 2 "}},
		{digits, Options{Key: "p/{id}/home", Stored: text}, []string{"2 p/2/home "}},
	})
}
