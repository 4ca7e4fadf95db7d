package intake

import (
	"strings"
	"testing"
)

const secondHeader = "stop: invalid: line 3: this row looks like a header"

func TestALaterHeaderIsSkippedOrStopsTheImport(t *testing.T) {
	const first = "id,holder,heir\n1,Ann,Lee\n"
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{first + "id,holder,heir,\n3,Cy,Dee,\n", byID, []string{"2 1 ", `4 3 {"id":"3","holder":"Cy"`}},
		{"id,first name,\n1,Ann,\n\"ID\",\"First  name\"\n3,Cy\n", byID, []string{"2 1 ", "4 3 "}},
		{first + "id,heir,holder\n3,Dee,Cy\n", byID, []string{secondHeader}},
		{first + "\uFEFF\"heir\",holder,id\nDee,Cy,3\n", byID, []string{secondHeader}},
		{first + "id,owner,next of kin\n3,Cy,Dee\n", byID, []string{secondHeader}},
		{first + "line_2,id,holder\nx,3,Cy\n", byID, []string{secondHeader}},
		{first + "id,family_name,given_name\n3,Cy,Dee\n", byID, []string{secondHeader}},
		{first + "id,line1,E-mail (work)\n3,Cy,Dee\n", byID, []string{secondHeader}},
		{first + "id,_rev,2nd_name\n3,Cy,Dee\n", byID, []string{secondHeader}},
		{"id,2025,2026\n1,5,6\nid,2027,2028\n3,7,8\n", byID, []string{secondHeader}},
		{"key,version,time,actor,value\nkey,18fae27693b40000,2027-01-15T08:00:00Z,ann,true\n", Options{}, []string{"2 key true"}},
		{"id,name\nann,Ann\nid,family_name\nbob,Ray\n", byID, []string{secondHeader}},
		{"id,2025\nia,3241\nid,2027\nil,1271\n", byID, []string{secondHeader}},
		// A record may hold a column's name.
		{"id,name,zone\nID,Idaho,America/Boise\nIA,Iowa,America/Chicago\n", byID, []string{"2 ID ", "3 IA "}},
		{"id,2024,2025\nIA,3241488,3250000\nID,2001619,2030000\n", byID, []string{"2 IA ", "3 ID "}},
		{"name,type\ncity,varchar(40)\nname,varchar(80)\n", Options{Key: "name"}, []string{secondHeader}},
		{first + "2,id,Fox\n", byID, []string{"2 1 ", "3 2 "}},
		{"key,value\nkey,\"\"\"value\"\"\"\n", Options{Layout: Layout{AllRows: true}}, []string{`2 key "value"`}},
	})
}

func TestATitleThatIsTheKeysNameIsNotTakenForTheHeader(t *testing.T) {
	for _, separator := range separators {
		file := strings.ReplaceAll("Policy\n\nname,policy,premium_2027\nAnn,1001,5\n", ",", string(separator))
		checkReadings(t, []reading{{file, Options{Key: "policy"}, []string{secondHeader}}})
		if keys, err := Keys(strings.NewReader(file), KeyOptions{Column: "policy"}); err == nil {
			t.Errorf("%q gave the keys %q", file, keys)
		}
	}
	checkReadings(t, []reading{{"policy\n\"policy;a\"\nb;c\n", Options{Key: "policy"}, []string{"2 policy;a ", "3 b;c "}}})
}

func TestALabelAboveTheHeaderIsATitle(t *testing.T) {
	checkReadings(t, []reading{
		{"Date:,2027-01-05,\nid,name,premium\nP-1,Ann,5\n", Options{Key: "id"}, []string{"3 P-1 "}},
		{"C:,system\ndrive,use\nD:,data\n", Options{Key: "drive"}, []string{`stop: invalid: line 1: "C:" is above the header`}},
	})
}

func TestATabDividesCellsUnderOneName(t *testing.T) {
	for _, file := range []string{"\tid\n0\t1001\n", "\tid\n0\t\n", "id\t\n1001\tcheck this\n", "\"id\"\t\n1001\tx\n", "id\n1001\tx\n"} {
		checkReadings(t, []reading{{file, Options{Key: "id"}, []string{"2 invalid: "}}})
		if keys, err := Keys(strings.NewReader(file), KeyOptions{Template: "p/{id}"}); err == nil {
			t.Errorf("%q gave the keys %q", file, keys)
		}
	}
	checkReadings(t, []reading{
		{"id\t\n1001\t\na,b\t\n", Options{Key: "id"}, []string{"2 1001 ", "3 a,b "}},
		{"id\n\t1001\t\n\"a\tb\"\n", Options{Key: "id"}, []string{"2 1001 ", "3 a\tb "}},
		{"id\t\t,n\n1\t,5\n", Options{Key: "id"}, []string{`2 1 {"id":"1","n":5}`}},
	})
}

func TestALineOfDashesUnderTheHeaderIsNoRecord(t *testing.T) {
	const dashes = "2 invalid: the row is only dashes"
	byID := Options{Key: "id"}
	checkReadings(t, []reading{
		{"id,name\n--,----\n1,Ann\n", byID, []string{dashes, "3 1 "}},
		{"| id | name |\n|:---|-----:|\n| 1 | Ann |\n", byID, []string{dashes, "3 1 "}},
		{"id,name\n--,----\n", Options{Key: "id", Layout: Layout{AllRows: true}}, []string{"2 -- "}},
		{"id,name\n-,Ann\n--,-\n", byID, []string{"2 - ", "3 -- "}},
	})
	if keys, err := Keys(strings.NewReader("key\n---\na\n"), KeyOptions{}); err == nil {
		t.Errorf("got the keys %q", keys)
	}
}
