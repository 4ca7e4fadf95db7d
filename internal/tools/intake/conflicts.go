package intake

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// With Options.Conflicts, a row has a key, a value and the version that it replaces. One with no value has an empty Write.Value.

var (
	// versionNames are those of a write, a list of conflicts and a scan.
	versionNames = []string{"if_version", "current_version", "version"}
	// printedNames are the other fields that those lists print.
	printedNames = []string{
		"key", "value", "kind", "state", "because", "before", "before_version", "bad", "bad_version", "current", "merged", "no_merge",
		"time", "actor", "read_set", "open_conflicts",
	}
	// itemNames are what only an item of a batch can say.
	itemNames = []string{"patch", "overwrite", "unconditional", "if_changed", "if_clean", "reads", "scans", "read_sets", "run", "resolves", "intent", "idempotency_key"}

	errConflictColumns = recantpb.Invalidf(`a table needs the columns "key" and "value", and exactly one of %q`, versionNames)
	// A script that copies "merged" leaves null where there is none.
	errNullValue = recantpb.Invalidf(`the value is null; leave it out to keep the conflict open, or in JSON Lines give the row "op":"delete"`)
	errOnlySet   = recantpb.Invalidf("a file can only set values; leave out the action, and give the value that it would write")
)

func (r *Row) replaces(version string) (err error) {
	if r.Write.IfVersion, err = client.ParseVersion(version); version == "" {
		return recantpb.Invalidf(`the row needs "if_version": the current_version that "conflicts list --values" shows`)
	} else if err != nil {
		return recantpb.Invalidf("the version %.40q is not 16 hexadecimal digits; if a spreadsheet took it for a number, open that column as text", version)
	}
	return nil
}

// decodeConflict also reads an item of a batch.
func (r *Row) decodeConflict(text []byte, o Options) error {
	var fields map[string]jsontext.Value
	if err := apijson.Decode(text, &fields); err != nil {
		return err
	}
	if fields["op"] != nil {
		if err := r.decodeWrite(text, o); err != nil || r.Write.Resolves == o.Defaults.Resolves {
			return err
		}
		return recantpb.Invalidf("the row resolves another rollback, %.40q", r.Write.Resolves)
	}
	version, action := "", "set"
	for name, value := range fields {
		var into *string
		switch {
		case name == "key":
			into = &r.Write.Key
		case name == "reason":
			into = &r.Write.Reason
		case name == "action":
			into = &action
		case name == "conflicts", name == "as_of":
			return recantpb.Invalidf("this is a page of a list; give a row for each conflict, as --format jsonl prints them")
		case name == "partial":
			return errPartial
		case slices.Contains(versionNames, name) && version != "":
			return recantpb.Invalidf("the row may have only one of %q", versionNames)
		case slices.Contains(versionNames, name):
			into = &version
		case !slices.Contains(printedNames, name):
			return recantpb.Invalidf(`the field %.40q is unknown; a row is {"key":…,"value":…,"if_version":…}`, name)
		}
		if into != nil && value.Kind() != 'n' && json.Unmarshal(value, into) != nil {
			return recantpb.Invalidf("%q must be a string", name)
		}
	}
	if action != "set" {
		return errOnlySet
	}
	if fields["value"].Kind() == 'n' {
		return errNullValue
	}
	if r.Write.Value = fields["value"]; r.Write.Value == nil {
		return nil
	}
	r.Bare = isBare(r.Write.Value)
	return r.replaces(version)
}

// chooseConflictColumns lets a table have any others, such as a reviewer's notes.
func (s *sheet) chooseConflictColumns() error {
	versions := slices.DeleteFunc(slices.Clone(versionNames), func(name string) bool { return s.column(name) < 0 })
	switch {
	case s.column("partial") >= 0:
		return atLine(s.line, errPartial)
	case s.column("value") < 0 || len(versions) != 1:
		return atLine(s.line, errConflictColumns)
	}
	s.whole, s.version = true, s.column(versions[0])
	return nil
}

func (s *sheet) conflictRecord(r Row, row tableRow) Row {
	r.Write.Key = row.key
	if r.Err = s.checkOnlySets(row); r.Err != nil {
		return r
	}
	r.Write.Reason = cmp.Or(s.textUnder("reason", row), r.Write.Reason)
	if text := strings.TrimSpace(row.cells[s.columns[0].index].text); text != "" {
		if r.Write.Value, r.Err = s.conflictValue(text, row); r.Err == nil {
			r.Bare, r.Err = isBare(r.Write.Value), r.replaces(row.cells[s.version].text)
		}
	}
	return r
}

func (s *sheet) textUnder(name string, row tableRow) string {
	if i := s.column(name); i >= 0 {
		return strings.TrimSpace(row.cells[i].text)
	}
	return ""
}

// checkOnlySets refuses a row that asks for more than a value, as that is no note.
func (s *sheet) checkOnlySets(row tableRow) error {
	if cmp.Or(s.textUnder("action", row), "set") != "set" {
		return errOnlySet
	}
	if op := cmp.Or(s.textUnder("op", row), "put"); op != "put" {
		return recantpb.Invalidf("a table can only put whole values; give a row with the op %.40q in JSON Lines", op)
	}
	for _, name := range itemNames {
		if s.textUnder(name, row) != "" {
			return recantpb.Invalidf(`a table cannot give %q; rename that column if it is a note, or give the row in JSON Lines, with an "op"`, name)
		}
	}
	return nil
}

func (s *sheet) conflictValue(text string, row tableRow) ([]byte, error) {
	switch c := s.columns[0]; {
	case text == "null":
		return nil, errNullValue
	case readable.IsRounded(text):
		return nil, errRounded(text)
	case c.kind != typeJSON, cutNote.MatchString(text), jsontext.Value(readable.JSON.FromCell(text)).IsValid():
	case looksNumeric(text):
		return nil, recantpb.Invalidf("the value %.40q is not JSON; for amounts, add %s, and --decimal-comma if they have one", text, c.typeFlag(typeNumber))
	default:
		return nil, recantpb.Invalidf(`the value %.40q is not JSON; text needs straight double quotes, and true and false are in lower case`, text)
	}
	value, err := s.valueOf(row.cells)
	if err != nil {
		return nil, err
	}
	return value, s.checkFormula(text, row)
}
