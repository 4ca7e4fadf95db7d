package intake

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/htmlindex"
)

type reading struct {
	file    string
	options Options
	// want has the start of each line that describe gives.
	want []string
}

func checkReadings(t *testing.T, readings []reading) {
	t.Helper()
	for _, r := range readings {
		for _, file := range []io.Reader{strings.NewReader(r.file), iotest.OneByteReader(strings.NewReader(r.file))} {
			got := strings.Split(strings.TrimSuffix(describe(file, r.options), "\n"), "\n")
			if !slices.EqualFunc(got, r.want, strings.HasPrefix) {
				t.Errorf("%.200q:\n got %q\nwant %q", r.file, got, r.want)
				break
			}
		}
	}
}

func encoded(t *testing.T, name, text string) string {
	charset, _ := htmlindex.Get(name)
	text, err := charset.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestBytesThatAreNotValidInTheEncodingFailTheirRow(t *testing.T) {
	const bad = "invalid: it has bytes that are not valid "
	short := utf16("key,t\na,ok\nb,xy")
	checkReadings(t, []reading{
		{"key,t\na,caf\xe9\nb,\uFFFD\n", Options{Encoding: "utf-8"}, []string{"2 invalid: it is not UTF-8", "3 b {\"t\":\"\uFFFD\"}"}},
		{"\uFEFFkey,t\na,caf\xe9\n", Options{}, []string{"2 invalid: it is not UTF-8"}},
		{"key,t\na,\x82\xa0\nb,x\x81", Options{Encoding: "shift_jis"}, []string{`2 a {"t":"あ"}`, "3 " + bad + "SHIFT_JIS"}},
		{"key,t\na,\xa5\n", Options{Encoding: "iso-8859-3"}, []string{"2 " + bad}},
		{"key,\x81\n", Options{Encoding: "shift_jis"}, []string{"stop: invalid: line 1: it has bytes"}},
		{`{"key":"a","value":"` + "\x81 \"}", Options{Encoding: "shift_jis"}, []string{"1 " + bad}},
		{short[:len(short)-1], Options{}, []string{`2 a {"t":"ok"}`, "3 " + bad + "UTF-16LE"}},
		{utf16("key,t\na,\uFFFD\nb,") + "\x00\xd8" + utf16("x\n")[2:], Options{}, []string{"2 a {\"t\":\"\uFFFD\"}", "3 " + bad}},
		// The bytes of U+FFFD are here, but across two characters.
		{utf16("key,t\na,\uFD50\u00ff\uFFFD\uFFFD\n"), Options{}, []string{"2 a {\"t\":\"\uFD50\u00ff\uFFFD\uFFFD\"}"}},
		{encoded(t, "gb18030", "key,t\na,中\uFFFD\nb,") + "\xff\n", Options{Encoding: "gb18030"}, []string{"2 a {\"t\":\"中\uFFFD\"}", "3 " + bad}},
	})
}

func FuzzValidTextIsDecodedWhole(f *testing.F) {
	f.Add("a\uFFFD\uFD50\u00ff😀\uFFFD\uFFFD\uFFFF\uFD50中")
	f.Add(strings.Repeat("\uFFFD😀\uFD50\u00ff", 3000))
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"utf-16le", "utf-16be"} {
			want := "x" + strings.ToValidUTF8(text, "")
			r, _, _ := decode(strings.NewReader(encoded(t, name, want)), name)
			if got, err := io.ReadAll(r); err != nil || string(got) != want {
				t.Fatalf("%s: %q became %q (%v)", name, want, got, err)
			}
		}
	})
}

func TestQuotesKeepACellAsWritten(t *testing.T) {
	checkReadings(t, []reading{
		{"key,t\r\na,\"x\r\ny\rz\"\r\nb, \"  x \" \r\nc,\"\"\r\nd,\r\n\"e \",  y \r\n\"\",\"\"\r\n", Options{},
			[]string{`2 a {"t":"x\r\ny\rz"}`, `5 b {"t":"  x "}`, `6 c {"t":""}`, `7 d {}`, `8 e  {"t":"y"}`}},
		{`"key","n","t"` + "\r" + `"a","1",""` + "\r" + `"b","",""`, Options{}, []string{`2 a {"n":1,"t":""}`, `3 b {"t":""}`}},
		{"key,n\na,1\nb,\" 2\"\n", Options{}, []string{`stop: invalid: line 3: the column "n" looks like numbers, but has " 2"`}},
		{"key,t\na,C:\\u0020\\u00e9\n", Options{}, []string{`2 a {"t":"C:\\u0020\\u00e9"}`}},
	})
}

func TestDoubtfulNumbersAreNotGuessed(t *testing.T) {
	const stop = `stop: invalid: line 2: the column "n" looks like numbers, but has `
	number := Options{Types: map[string]string{"n": "number"}}
	checkReadings(t, []reading{
		{"key,n\na,12E3\n", Options{}, []string{stop + `"12E3". Correct it, or read it as text, with --type n=text; or as 12E3, with --type n=number`}},
		{"key,n\na,12E3\nb,AB12\nc,7F00\n", Options{}, []string{`2 a {"n":"12E3"}`, "3", "4"}},
		{"key,n\na,12E3\n", number, []string{`2 a {"n":12E3}`}},
		{"key,n\na,1.5e3\nb,1E-05\nc,1.20E+03\n", Options{}, []string{`2 a {"n":1.5e3}`, `3 b {"n":1E-05}`, `4 c {"n":1.20E+03}`}},
		{"key,n\na,1.23457E+11\n", Options{}, []string{stop}},
		{"key\tn\na\t250.000\nb\t75\n", Options{}, []string{stop + `"250.000". Correct it, or read it as text, with --type n=text; ` +
			"or as 250.000, with --type n=number; or as 250000, with --type n=number --decimal-comma"}},
		{"key|n\na|-1.200\n", Options{}, []string{stop}},
		{"key\tn\na\t250.000\n", Options{DecimalComma: true}, []string{`2 a {"n":250000}`}},
		{"key\tn\na\t250.000\nb\t0.125\n", Options{}, []string{`2 a {"n":250.000}`, "3"}},
		{"key,n\na,250.000\n", Options{}, []string{`2 a {"n":250.000}`}},
		{"id,n\n1.23457E+11,1\n\"1,23457E+11\",1\n12E3,1\n", Options{Key: "id"},
			[]string{`2 invalid: the ID "1.23457E+11" looks like a long number that a spreadsheet has rounded`, "3 invalid: the ID", "4 12E3"}},
		{"id,n\n1001.0,1\n1002.0,1\n", Options{Key: "id"}, []string{`stop: invalid: line 2: every ID in the column "id" has a fraction of zero`}},
		{"id,n\n1.0,1\n", Options{Key: "id", Types: map[string]string{"id": "text"}}, []string{"2 1.0"}},
		{`{"id":1001.0}` + "\n" + `{"id":1e3}` + "\n" + `{"id":"1001.0"}` + "\n" + `{"id":1.5}` + "\n" + `{"id":100}`, Options{Key: "id"},
			[]string{"1 invalid: the ID", "2 invalid: the ID", "3 1001.0", "4 1.5", "5 100"}},
		{"id,n\n1.0,1\n1.1,1\n", Options{Key: "id"}, []string{"2 1.0", "3 1.1"}},
		{`{"id":1.23457E+11}` + "\n" + `{"id":"1.23457E+11"}`, Options{Key: "id"}, []string{"1 invalid: the ID", "2 1.23457E+11"}},
		{"key,n\na,\"$1,200.50\"\nb,-$5\nc,($ 7)\nd,8\ne,€9\nf,1$2\n", number,
			[]string{`2 a {"n":1200.50}`, `3 b {"n":-5}`, `4 c {"n":-7}`, `5 d {"n":8}`, "6 invalid", "7 invalid"}},
	})
}

func TestAReportsHeadingsAndFootersAreNotRecords(t *testing.T) {
	const footer = " invalid: the row "
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{"Policies,,\nid,name,n\n1,Ann,5\nSubtotal,,5\nPage 1 of 2,,\nPolicies,,\nID,Name,N\n2,Bob,7\nTotal,All,12\n", byID,
			[]string{`3 1 {"id":"1","name":"Ann","n":5}`, "4" + footer + `"Subtotal"`, "5" + footer + `"Page 1 of 2"`, "8 2 ", "9" + footer}},
		{"key,name,n\np/1,Ann,5\nÜbertrag,,5\nPrinted on 1 March,,\np/2,,6\nother,Cy,\n", Options{}, []string{"2 p/1", "3" + footer, "4" + footer, "5 p/2", "6 other"}},
		{"name,id,n\nAnn,7,5\nTotal,1,5\n", byID, []string{"2 7", "3" + footer + `"Total"`}},
		{"id,n\nann,5\nSum,5\nTotal Energies,7\nPage 1,2\n", byID, []string{"2 ann", "3" + footer, "4 Total Energies", "5 Page 1"}},
		{"id,city\nShell,London\nTotal,Paris\nEni,Rome\n", byID, []string{"2 Shell", "3 Total", "4 Eni"}},
		{"id,city\nShell,London\nTotal,All\n", byID, []string{"2 Shell", "3" + footer}},
		{"key,n\ncount,2\ntotal,5\n", Options{}, []string{"2 count", "3" + footer}},
		{"id,n\n1,5\nSubtotal,5\n", Options{Key: "id", Layout: Layout{AllRows: true}}, []string{"2 1", "3 Subtotal"}},
		{"\uFEFF\"key\",version,value\nSubtotal,,1\n\uFEFF\"key\",version,value\nb,,2\n", Options{}, []string{"2 Subtotal 1", "4 b 2"}},
	})
}

func TestOrdinaryFilesAreRead(t *testing.T) {
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{"id,\"Premium\n(EUR)\"\n1,5\n", byID, []string{`3 1 {"id":"1","Premium\n(EUR)":5}`}},
		{"\"A\ntitle\"\n\"Policy\r\nNo\";n\n1;5\n", Options{Key: "policy no"}, []string{`5 1 {"Policy\r\nNo":"1","n":5}`}},
		{"[Policies]\nid,n\n1,5\n", byID, []string{"3 1 "}},
		{"[2027] {draft}\nid,n\n1,5\n", byID, []string{"3 1 "}},
		{"{draft}\nid,n\n1,5\n", byID, []string{"3 1 "}},
		{"[Policies]\nid,n\n1,5\n", Options{}, []string{"stop: invalid: it is not JSON, and no header"}},
		{"{key: 1}\n", Options{}, []string{"1 invalid: malformed JSON"}},
		{"{\"key\":\"a\",\n \"value\":1}", Options{}, []string{"1 a 1"}},
		{"{\"key\":\"a\",\"value\":1}\r\n{\"key\":\"b\",\"value\":\r\n\r\n{\"n\":2}\r\n}\r\n{\"key\":\n{\"key\":\"c\",\"value\":3}\n", Options{},
			[]string{"1 a 1", `2 b {"n":2}`, "stop: invalid: line 6: malformed JSON"}},
		{"key,version,time,actor,value,note\n", Options{}, []string{`stop: invalid: line 1: the table has a scan's columns, and also "note"`}},
		{"key,value\na,\"{\"\"n… (cut from 40000 bytes)\"\n", Options{}, []string{"2 invalid: the value was cut"}},
	})
}

func TestKeysFromATemplate(t *testing.T) {
	const both = `["p/1" "p/02"]`
	template := KeyOptions{Template: "p/{id}"}
	for _, test := range []struct {
		file    string
		options KeyOptions
		want    string
	}{
		{"1\n02\n", template, both},
		{"ID\n1\n02\n", template, both},
		{"de\nid\nfr\n", template, `["p/de" "p/id" "p/fr"]`},
		{"name;id\nAnn;1\nname;id\nBob;02\n", template, both},
		{"name,No\nAnn,1\nBob,02\n", KeyOptions{Template: "p/{id}", Column: "no"}, both},
		{"kind,id\np,1\np,02\n", KeyOptions{Template: "{kind}/{id}"}, both},
		{`[1, "02"]`, template, both},
		{`{"id":1}` + "\n" + `{"id":"02"}`, template, both},
		{"{3F25-04E0}\n[b]\n", KeyOptions{}, `["{3F25-04E0}" "[b]"]`},
		{"\" a\"\n\"b\"\"\"\n", KeyOptions{}, `[" a" "b\""]`},
		{"\xe9\n", KeyOptions{Encoding: "windows-1252"}, `["é"]`},
		{"id,n\n1,5\nTotal,5\n", template, `line 3: the row "Total" looks like a total`},
		{"id\nTotal\nShell\n", template, `["p/Total" "p/Shell"]`},
		{"1\n1.23457E+11\n", template, "line 2: the ID"},
		{"name,No\nAnn,1\n", template, "may be several cells"},
		{"1\n", KeyOptions{Template: "{kind}/{id}"}, "no header has the column"},
		{"1\n", KeyOptions{Template: "p/"}, "is not like"},
	} {
		keys, err := Keys(strings.NewReader(test.file), test.options)
		if got := fmt.Sprintf("%q %v", keys, err); !strings.Contains(got, test.want) {
			t.Errorf("%q: got %s, want %s", test.file, got, test.want)
		}
	}
}

func FuzzRowsAgreeWithTheStandardLibrary(f *testing.F) {
	f.Add("a,\"b\"\"\n,\",\n\n\"\",c d\n\"\"\"\"")
	f.Fuzz(func(t *testing.T, file string) {
		reference := csv.NewReader(strings.NewReader(file))
		reference.FieldsPerRecord = -1
		want, err := reference.ReadAll()
		if err != nil || strings.Contains(file, "\r") {
			return
		}
		same := func(c cell, text string) bool {
			return c.text == text || !c.quoted && c.text == strings.TrimSpace(text)
		}
		want = slices.DeleteFunc(want, func(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" })
		for reader := newCSVReader(strings.NewReader(file), ','); ; {
			switch row, err := reader.read(); {
			case errors.Is(err, io.EOF) && len(want) == 0:
				return
			case err == nil && row.blank():
			case err != nil || row.err != nil || len(want) == 0 || !slices.EqualFunc(row.cells, want[0], same):
				t.Fatalf("got %+v (%v), want %q", row, err, want)
			default:
				want = want[1:]
			}
		}
	})
}
