package intake

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestKeys(t *testing.T) {
	const both = `["p/1" "p/é"]`
	for _, test := range []struct{ file, column, want string }{
		{"p/1\np/é", "", both},
		{"\uFEFFp/1 \r\n\r\n\u00a0p/é\r\np/1\r\n", "", both},
		{"p/1\rp/é\r", "", both},
		{utf16("p/1\r\np/é\r\n"), "", both},
		{"Key\n\"p/1\"\np/é,\n,,\n", "", both},
		{"\"p/1\",\np/é;;\n", "", both},
		{"Report\n\nname;KEY\nAnn;p/1\n\"B;ob\";p/é\n", "", both},
		{"n\tPolicy No\n\tp/1\n2\tp/é\n", "policy no", both},
		{`["p/1", "p/é"]`, "", both},
		{`{"key":"p/1","x":1}` + "\n" + `{"key":"p/é"}`, "", both},
		{"a\nkey\nb\n", "", `["a" "key" "b"]`},
		{"\"a,b\"\n", "", `["a,b"]`},
		{"key\n'=a\n''=b\n'c\n", "", `["=a" "'=b" "'c"]`},
		{"claim/1,x\nkey,note\npolicy/3,x\n", "", `line 1: "claim/1" is above the header`},
		{"Made on,1 March\nkey,note\np/1,x\np/é,x\n", "", both},
		{"cover|7|\n", "", `["cover|7|"]`},
		{"p/1\np/2\nkey,note\np/3,x\n", "", `line 1: "p/1" is above the header`},
		{"Claims 2027\npolicy 1\nkey,note\npolicy 3,x\n", "", `is above the header`},
		{"p/1\np/2,p/3\n", "", `line 2: "p/2,p/3" may be several cells`},
		{"key,n\np/1,1\n,2\n", "", `line 3: the key needs text or a number in "key"`},
		{"p/1\np/\xe9\n", "", "line 2: it is not UTF-8"},
		{"id\n1\n", "policy", `no header has the column "policy"`},
		{" \n", "", "lists no keys"},
		{"key\n", "", "lists no keys"},
		{"[]", "", "lists no keys"},
		{"PK\x03\x04", "", "workbook"},
	} {
		keys, err := Keys(iotest.OneByteReader(strings.NewReader(test.file)), KeyOptions{Column: test.column})
		if got := fmt.Sprintf("%q %v", keys, err); !strings.Contains(got, test.want) {
			t.Errorf("%q: got %s, want %s", test.file, got, test.want)
		}
	}
}

// describe returns each row as "LINE KEY VALUE" or "LINE ERROR", and then the error that ended them.
func describe(file io.Reader, o Options) string {
	var out strings.Builder
	for row, err := range NewFile(file, o).Rows {
		switch {
		case err != nil:
			fmt.Fprintf(&out, "stop: %v\n", err)
		case row.Err != nil:
			fmt.Fprintf(&out, "%d %v\n", row.Line, row.Err)
		default:
			fmt.Fprintf(&out, "%d %s %s\n", row.Line, row.Write.Key, row.Write.Value)
		}
	}
	return out.String()
}

func TestRecords(t *testing.T) {
	byID := Options{Key: "p/{id}"}
	number, comma := Options{Types: map[string]string{"N": "number"}}, Options{DecimalComma: true}
	for _, test := range []struct {
		file    string
		options Options
		want    string
	}{
		{"{\"key\":\"a\",\"value\":1.50}\r\n\r\n{\"key\":\n{\"key\":\"b\",\"value\":2}", Options{}, "1 a 1.50\nstop: invalid: line 3: malformed JSON"},
		{"[\n {\"key\":\"a\",\n\"value\":1},\n {\"key\":\"b\",\"value\":2}\n]", Options{}, "2 a 1\n4 b 2\n"},
		{"{\n\"key\":\"a\",\"value\":1\n}\n{\n\"key\":b}", Options{}, "1 a 1\nstop: invalid: line 5: malformed JSON"},
		{"[{\"key\":\"a\",\"value\":1}", Options{}, "1 a 1\nstop: invalid: line 1: malformed JSON"},
		{`{"id":7,"n":1}` + "\n" + `{"id":null}`, byID, `1 p/7 {"id":7,"n":1}` + "\n" + `2 invalid: the key needs text or a number in "id"`},
		{`{"id":7}`, Options{}, "--key"},
		{`{"key":"a","value":1,"actor":"ann","open_conflicts":["rb-1"]}`, Options{}, "1 a 1"},
		{"key,n,ok,zip,t\na,1.50,TRUE,01234,x\nb,,false,90210, 7 \nc,2,,,y\n", Options{},
			`2 a {"n":1.50,"ok":true,"zip":"01234","t":"x"}` + "\n" + `3 b {"ok":false,"zip":"90210","t":"7"}`},
		{utf16("sep=;\r\nID;t;\r\n1;\"a\r\nb\";\r\n;;\r\n2;é;\r\n"), byID, `3 p/1 {"ID":"1","t":"a\r\nb"}` + "\n" + `6 p/2 {"ID":"2","t":"é"}`},
		{"key\ta\tb\nk\t\tx\n", Options{}, `2 k {"b":"x"}`},
		{"key,t\na,\xe9\n", Options{}, "2 invalid: it is not UTF-8"},
		{"key,t\na,\xe9\n", Options{Encoding: "windows-1252"}, `2 a {"t":"é"}`},
		{"key,version,value\n'=a,1,'-5\nb,1,\"{\"\"n\"\":1}\"\nc,1,hello\n", Options{}, "2 =a -5\n3 b {\"n\":1}\n4 invalid: the column \"value\" has the type json"},
		{"key,n\na,1\nb,\"1,200\"\n", Options{}, `stop: invalid: line 3: the column "n" looks like numbers, but has "1,200"`},
		{"key,n\na,1\nb,n/a\nc,2\n", Options{}, `stop: invalid: line 3: the column "n" looks like numbers, but has "n/a"`},
		{"key;n\na;1.234\n", Options{}, `stop: invalid: line 2: the column "n" looks like numbers`},
		{"key;n\na;1.234\nb;1.5\n", Options{}, `2 a {"n":1.234}`},
		{"key;n\na;1.234\nb;−1 234,50\n", comma, `2 a {"n":1234}` + "\n" + `3 b {"n":-1234.50}`},
		{"key,n\na,\"(1,200.5)\"\nb,７５-\nc,\"1,5\"\n", number, `2 a {"n":-1200.5}` + "\n" + `3 b {"n":-75}` + "\n4 invalid"},
		{"key,t\na,5\" pipe\nb,x,y\nc,z\n", Options{}, "2 invalid: a cell holds a quote"},
		{"key,t\nb,x,y\n", Options{}, `2 invalid: "y" is in column 3, which has no name`},
		{"key,t\na,x\nb,\"open\nc,z\n", Options{}, "stop: invalid: line 3: a quoted cell is not closed"},
		{"id,n\n1,5\nTotal,5\n", byID, "3 invalid: the row \"Total\" looks like a total"},
		{"key,n,n\n", Options{}, `two columns are called "n"`},
		{"key,t\n", number, "--type N=number"},
		{"id,n\n", Options{}, `no header has the columns ["key"]`},
		{"id,n\n", Options{Key: "p/{id"}, "is not like"},
		{"\n", Options{}, "the file is empty"},
	} {
		if got := describe(strings.NewReader(test.file), test.options); !strings.Contains(got, test.want) {
			t.Errorf("%q: got\n%swant\n%s", test.file, got, test.want)
		}
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) {
	return copy(p, strings.Repeat("x", len(p))), nil
}

func TestAnEndlessRowIsRefusedWithItsLine(t *testing.T) {
	for start, rowsBefore := range map[string]string{
		`{"key":"a","value":1}` + "\n": "1 a 1\n", `[{"key":"a","value":1}` + "\n,\"": "1 a 1\n", "key,t\n\"": "",
	} {
		got := describe(io.MultiReader(strings.NewReader(start), endless{}), Options{})
		if !strings.HasPrefix(got, rowsBefore+"stop: too_large: line ") || start[0] != '[' && !strings.Contains(got, "line 2") {
			t.Errorf("%q: %s", start, got)
		}
	}
}

func FuzzEveryRowIsAWriteOrACodedError(f *testing.F) {
	f.Add("\uFEFF{\"key\":\"a\",\"value\":1}\r\n\n{\"op\":\"delete\",\"key\":\"a\",\"overwrite\":true}\n{\"op\":7}\n[\n\xff", false)
	f.Add("title\nkey;n;t\na;(1.234,5);\"x\ny\"\n;;\n", true)
	f.Add(`[{"key":"a","value":1},"b"]`, false)
	f.Fuzz(func(t *testing.T, file string, comma bool) {
		if keys, err := Keys(strings.NewReader(file), KeyOptions{}); (len(keys) == 0) != (recantpb.CodeOf(err) != 0) {
			t.Fatalf("the keys are %q, with %v", keys, err)
		}
		line := 1
		for row, err := range NewFile(strings.NewReader(file), Options{DecimalComma: comma}).Rows {
			switch value := jsontext.Value(row.Write.Value); {
			case err != nil && recantpb.CodeOf(err) == 0:
				t.Fatalf("no code in %v", err)
			case err != nil:
			case row.Err != nil && recantpb.CodeOf(row.Err) == 0, row.Err == nil && row.Write.Op == 0:
				t.Fatalf("line %d gave %+v", row.Line, row)
			case row.Line < line:
				t.Fatalf("line %d follows line %d", row.Line, line)
			case row.Err == nil && len(value) > 0 && !value.IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)):
				t.Fatalf("line %d gave %s", row.Line, value)
			}
			line = row.Line
		}
	})
}

func FuzzNoLineOfJSONIsSkipped(f *testing.F) {
	f.Add("\r\n\n{\"key\":\"b\",\"value\":2}")
	f.Add("\n" + `{"op":"delete","key":"a","overwrite":true}` + "\n" + `{"op":7}` + "\n[\n\xff")
	f.Fuzz(func(t *testing.T, rest string) {
		file := `{"key":"a","value":1}` + rest // this start makes it JSON Lines
		lines := regexp.MustCompile("\r\n?|\n").Split(file, -1)
		noObject := func(line string) bool { return line != "" && (line[0] != '{' || !jsontext.Value(line).IsValid()) }
		var got, want []int
		for row, err := range NewFile(strings.NewReader("\uFEFF"+file), Options{}).Rows {
			if recantpb.CodeOf(err) == recantpb.Code_CODE_INVALID && slices.ContainsFunc(lines, noObject) {
				return // nothing of this file is written
			} else if err != nil {
				t.Fatal(err)
			}
			got = append(got, row.Line)
		}
		for i, text := range lines {
			if strings.TrimSpace(text) != "" {
				want = append(want, i+1)
			}
		}
		for i, first := range got { // a row may have several lines only if they are one value
			end, value := append(got, len(lines)+1)[i+1], ""
			for _, text := range lines[first-1 : end-1] {
				value += strings.TrimSpace(text) + "\n"
			}
			if jsontext.Value(value).IsValid(lenient) {
				want = slices.DeleteFunc(want, func(line int) bool { return first < line && line < end })
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("there are rows for the lines %v, and text on %v", got, want)
		}
	})
}

func TestPeriods(t *testing.T) {
	london, _ := readable.ParseZone("Europe/London")
	for text, want := range map[string]string{
		"2027":                         "2027-01-01T00:00 2028-01-01T00:00",
		"2027-03":                      "2027-03-01T00:00 2027-03-31T23:00",
		"2027-03-28":                   "2027-03-28T00:00 2027-03-28T23:00",
		"2027-03 America/New_York":     "2027-03-01T05:00 2027-04-01T04:00",
		"2027-03-01+05:30":             "2027-02-28T18:30 2027-03-01T18:30",
		"2027-03-01 -05:00":            "2027-03-01T05:00 2027-03-02T05:00",
		"2018-11-04 America/Sao_Paulo": "2018-11-04T03:00 2018-11-05T02:00", // this day had no midnight
		"2027-07-01 09:30":             "2027-07-01T08:30 1970",
		"2027-07-01T09:30-05:00":       "2027-07-01T14:30 1970",
		"2027-07-01T09:30:00Z":         "2027-07-01T09:30 1970",
		"18fae27693b40000":             "2027-01-15T08:00 1970",
		"2027-03-28T01:30":             "0 times",
		"2027-10-31T01:30":             "2 times",
		"1430":                         "year 1430",
		"2359":                         "year 2359",
		"1027-03":                      "year 1027",
		"2027-02-30":                   "neither",
		"2027-03-01:00":                "neither",
		"01/03/2027":                   "neither",
		"2027-03 BST":                  "not a time zone",
		"":                             "neither",
	} {
		const layout = "2006-01-02T15:04"
		p, err := ParsePeriod(text, london)
		if got := fmt.Sprint(p.Start.Time().Format(layout), " ", p.End.Time().Format(layout), " ", err); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
	if p, err := ParsePeriod("2027-03", time.UTC); err != nil || p.End.Time().Sub(p.Start.Time()) != 31*24*time.Hour {
		t.Errorf("March in UTC is %v (%v)", p, err)
	}
}

func TestAnImportDropsNoRowAboveItsHeader(t *testing.T) {
	if got := describe(strings.NewReader("claim/1,5\nkey,n\npolicy/1,6\n"), Options{}); !strings.HasPrefix(got, "stop:") || !strings.Contains(got, "above the header") {
		t.Errorf("got %s", got)
	}
}
