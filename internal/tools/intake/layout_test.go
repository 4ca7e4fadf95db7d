package intake

import (
	"strings"
	"testing"
)

func withLayout(l Layout) Options { return Options{Key: "id", Layout: l} }

func TestARowThatIsWiderThanItsHeaderFails(t *testing.T) {
	const names, wide = "id,premium,excess", " invalid: the row has 4 cells and the header 3"
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{"id,name,note\n1,Smith,John,\n2,Doe,Jane,\n", byID, []string{"2" + wide, "3" + wide}},
		{names + "\n1,900,50\n2,1,200,\n3,800,\n", byID, []string{"2 1 ", "3" + wide, "4 3 "}},
		{names + "\n1,900,50\n2,Smith, John,\n", byID, []string{`2 1 {"id":"1","premium":900,"excess":50}`, "3" + wide}},
		{names + "\n1,1,100,\n2,12,50,\n3,Lee,Ann,50\n", byID, []string{"2" + wide, "3" + wide, `4 invalid: "50" is in column 4`}},
		{names + ",\n1,900,50,\n2,1,200,,\n", byID, []string{"2 1 ", "3 invalid: the row has 5 cells and the header 4"}},
	})
	late := names + "\n" + strings.Repeat("1,900,50\n", chunkRows) + "2,1,200,\n"
	if got := describe(pipe{strings.NewReader(late)}, byID); strings.Count(got, wide) != 1 || !strings.HasSuffix(got, "add --trailing-separators\n") {
		t.Errorf("a late row gave %s", got[len(got)-200:])
	}
	if keys, err := Keys(strings.NewReader("name,key,note\nSmith,John,p/2,\n"), KeyOptions{}); err == nil || strings.Contains(err.Error(), "--") {
		t.Errorf("the keys are %q (%v)", keys, err)
	}
}

func TestUnevenRowsBelowAnEmptyLastColumnStopTheTable(t *testing.T) {
	const names, stop = "id,premium,excess,\n", "stop: invalid: line 3: the row has "
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{names + "1,900,50\n2,1,200,\n", byID, []string{stop + "4 cells and those above it 3"}},
		{names + "1,900,50,\n3,50,\n", byID, []string{stop + "3 cells and those above it 4"}},
		{names + "1,900,50,\n2,800,,\n", byID, []string{"2 1 ", "3 2 "}},
		{names + "1,900,50\n2,800,\n", byID, []string{"2 1 ", "3 2 "}},
	})
}

func TestTrailingSeparatorsExcuseOnlyEmptyCells(t *testing.T) {
	checkReadings(t, []reading{{"id,a,b,\n1,x,y,,\n2,x,\n3,x,y,z\n4,x\n", withLayout(Layout{TrailingSeparators: true}),
		[]string{`2 1 {"id":"1","a":"x","b":"y"}`, `3 2 {"id":"2","a":"x"}`, `4 invalid: "z" is in column 4`, "5 invalid: the row ends before"}}})
}

func TestATrailerIsARecordOnlyIfTheUserSaysSo(t *testing.T) {
	const rows, trailer = "id,name,premium\n1,Ann,100\n2,Bob,500\n", "3000,TRAILER,600\n"
	const doubted = ` invalid: the row "TRAILER" looks like a total or a footer`
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{rows + trailer + "\n,,\n", byID, []string{"2 1 ", "3 2 ", "4" + doubted}},
		{rows + trailer + "Printed on Monday\n", byID, []string{"2 1 ", "3 2 ", "4" + doubted, "5 invalid"}},
		{rows + trailer + rows, byID, []string{"2 1 ", "3 2 ", "4" + doubted, "6 1 ", "7 2 "}},
		{rows + trailer + "\n5\" of rain\n\n", withLayout(Layout{FooterRows: 2}), []string{"2 1 ", "3 2 "}},
		{rows + trailer, withLayout(Layout{AllRows: true}), []string{"2 1 ", "3 2 ", "4 3000 "}},
		{"id,vehicle\n1,Car\n2,Trailer\n3,Trailer\n", byID, []string{"2 1 ", "3 2 ", "4 3 "}},
	})
}

func TestFlagsSettleWhichRowIsTheHeader(t *testing.T) {
	const sorted = "1,5\nid,n\n2,6\n"
	if got := describe(strings.NewReader(sorted), Options{Key: "id"}); !strings.HasSuffix(got, "add --header-line 2\n") {
		t.Errorf("got %s", got)
	}
	checkReadings(t, []reading{
		{sorted, withLayout(Layout{HeaderLine: 2}), []string{"3 2 "}},
		{"ID\n\nname;id\nAnn;7\n", withLayout(Layout{HeaderLine: 3}), []string{"4 7 "}},
		{strings.Repeat("a note\n", 40) + "id,n\n2,6\n", withLayout(Layout{HeaderLine: 41}), []string{"42 2 "}},
		{sorted, withLayout(Layout{HeaderLine: 9}), []string{"stop: invalid: it is not JSON, and no header"}},
		{"id,type\ncity,text\nid,integer\n", withLayout(Layout{AllRows: true}), []string{"2 city ", "3 id "}},
	})
}

func TestTheFlagsThatARefusalNamesReadTheOtherRows(t *testing.T) {
	const zips = "id,name,zip,ok\n1,Ann,94110,true\n"
	for file, want := range map[string]string{
		zips + "3000,TRAILER,1,\nPrinted on Monday\n": "--footer-rows 2 if that is a footer, or else --skip-bad-rows --type zip=number --type ok=boolean",
		zips + "2 Bob 01234\n3,Cy,10001,false\n":      "--skip-bad-rows --type zip=number --type ok=boolean",
		`{"id":1}` + "\n" + `{"id":null}`:             "--skip-bad-rows",
	} {
		f, failed := NewFile(strings.NewReader(file), Options{Key: "id"}), 0
		for row, err := range f.Rows {
			if err != nil {
				t.Fatal(err)
			} else if row.Err != nil {
				failed++
			}
		}
		if got := f.SkipFlags(failed); got != want {
			t.Errorf("%q: got %s, want %s", file, got, want)
		}
	}
}

func TestSkippingARowNeedsTheTypesThatItCouldOverturn(t *testing.T) {
	const zips = "id,name,zip\n1,Ann,94110\n"
	for _, bad := range []string{"2,45,012,a,b", "Bob,01234", "2 Bob 01234", ",Bob,01234", "2,5\" pipe,01234", "2,\xe9,+4420", "2;Bob;01234", "Total,,01234"} {
		checkReadings(t, []reading{
			{zips + bad, Options{Key: "id", Skipping: true}, []string{"stop: invalid: a row that is skipped may hold text"}},
			{zips + bad, Options{Key: "id", Skipping: true, Types: map[string]string{"zip": typeText}}, []string{`2 1 {"id":"1","name":"Ann","zip":"94110"}`, "3 invalid"}},
		})
	}
	checkReadings(t, []reading{{zips, Options{Key: "id", Skipping: true}, []string{"2 1 "}}})
}
