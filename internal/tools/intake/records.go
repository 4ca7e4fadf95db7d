package intake

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// A file is decoded a chunk at a time.
const (
	chunkRows  = 5000
	chunkBytes = 8 << 20
	decoders   = 4
)

// Options say how to read a file of records.
type Options struct {
	// Key builds each key from its row, as "policy/{id}" does, and makes the whole row the value.
	// Without it, a row has a field called "key".
	Key string
	// Partitions are the cluster's. A key that is built under one must have a braced part.
	Partitions recantpb.Partitions
	// Types gives a table's columns, by name, a type in place of the one that their cells suggest.
	Types        map[string]string
	DecimalComma bool
	Layout
	// IgnoreVersions lets a row that a scan printed overwrite a record which has changed since.
	IgnoreVersions bool
	// Conflicts says that the rows give new values to conflicts, and may have all that a list of those prints.
	Conflicts bool
	// Encoding is for a file that has no byte-order mark. The default is UTF-8.
	Encoding string
	// Defaults gives each record its Overwrite, Actor, Run and Reason.
	Defaults client.Write
	// Skipping says that the rows which pass will be written even if others fail.
	Skipping bool
	// Stored, if set, yields the records that are under a prefix already. A table's types are held against theirs.
	Stored func(prefix string) iter.Seq2[client.Record, error]
	// Note is told what was made of a table, before its first row is yielded.
	Note func(format string, args ...any)
}

// Row is a write, or why the text at Line is not one.
type Row struct {
	Line  int
	Write client.Write
	Err   error
	// Source is the version that a scan printed the row from, in this cluster or another, or zero.
	Source client.Version
	// Item is the row as it was given, if that is an item of a batch, which has its own conditions.
	Item *recantpb.Write
	// Bare says that the value is no object or array, in a row where that may be a slip. See CheckReplaces.
	Bare bool
	// Together names the set of rows, if any, that is to be written whole or not at all.
	Together string
	// Lost is the version that such a row was salvaged from, or zero.
	Lost client.Version
}

// copiedFrom takes the version that a scan printed beside the row's value. An overwrite replaces only that
// version, and with an empty one, the row was added since and replaces nothing.
func (r *Row) copiedFrom(version string, o Options) {
	var err error
	if version != "" {
		r.Source, err = client.ParseVersion(version)
	}
	if !r.Write.Overwrite || o.IgnoreVersions {
		return
	}
	if r.Write.Overwrite, r.Write.IfVersion = false, r.Source; err != nil {
		r.Err = recantpb.Invalidf("the version %.40q is not 16 hexadecimal digits, so a spreadsheet may have taken it for a number; "+
			"open that column as text, or add --ignore-versions to replace whatever is there", version)
	}
}

// File is a JSON or CSV file of records, which can be read any number of times.
type File struct {
	options Options
	again   func() (io.Reader, error)
	copied  spool
	// sheet is set once a table has been surveyed.
	sheet *sheet
}

// NewFile reads nothing yet.
func NewFile(r io.Reader, o Options) *File {
	o.Defaults.Op = client.OpPut
	f := &File{options: o}
	f.again = rereader(r, &f.copied)
	return f
}

// Close frees the copy of a pipe.
func (f *File) Close() { f.copied.close() }

// Skipping returns the option of that name.
func (f *File) Skipping() bool { return f.options.Skipping }

// Rows yields the file's rows. An error means that the rest cannot be read, and is the last item.
func (f *File) Rows(yield func(Row, error) bool) {
	rows, err := f.open()
	if err != nil {
		yield(Row{}, err)
		return
	}
	rows(yield)
}

func (f *File) open() (iter.Seq2[Row, error], error) {
	o := f.options
	key, err := parseTemplate(cmp.Or(o.Key, keyColumn))
	if err != nil {
		return nil, err
	}
	if key.buildsKeys() {
		key.partitions = o.Partitions
	}
	r, err := f.again()
	if err != nil {
		return nil, err
	}
	t, err := openText(r, o.Encoding)
	if err != nil {
		return nil, err
	}
	if f.sheet != nil {
		return decoded(f.sheet.rows(t), tableRow.size, f.sheet.record), nil
	}
	switch h, found := t.findHeader(&o.Layout, key.fields); {
	case len(t.head) < headBytes && len(t.firstLine()) == 0:
		return nil, recantpb.Invalidf("the file is empty")
	case found && !t.isJSON():
		if f.sheet, err = t.survey(h, key, o); err != nil {
			return nil, err
		}
		return f.open()
	case o.Conflicts && !t.hasBracket():
		return nil, errConflictColumns
	case !t.hasBracket() || !t.isJSON() && bytes.HasSuffix(bytes.TrimRight(t.firstLine(), separators), []byte("]")):
		return nil, recantpb.Invalidf("it is not JSON, and no header has the columns %q; the first line is %.100q. "+
			"Name a table's key with a flag such as --key 'policy/{id}'", key.fields, t.firstLine())
	case len(o.Types) > 0 || o.DecimalComma || o.HeaderLine > 0 || o.FooterRows > 0:
		return nil, recantpb.Invalidf("--type, --decimal-comma, --header-line and --footer-rows are for CSV, and this is JSON")
	default:
		return t.jsonRecords(key, o), nil
	}
}

func (t text) jsonRecords(key template, o Options) iter.Seq2[Row, error] {
	decode := func(doc document) Row {
		row := Row{Line: doc.line, Write: o.Defaults}
		switch {
		case !utf8.Valid(doc.text):
			row.Err = t.badBytes
		case o.Conflicts:
			row.Err = row.decodeConflict(doc.text, o)
		case o.Key == "":
			row.Err = row.decodeWrite(doc.text, o)
		default:
			row.Write.Value = doc.text
			row.Write.Key, row.Err = key.fromObject(doc.text)
		}
		return row
	}
	kept := func(yield func(document, error) bool) {
		t.documents()(func(doc document, err error) bool {
			return yield(document{line: doc.line, text: bytes.Clone(doc.text)}, err)
		})
	}
	return decoded(kept, func(doc document) int { return len(doc.text) }, decode)
}

// decoded turns a file's items into rows, a chunk at a time.
func decoded[Raw any](items iter.Seq2[Raw, error], size func(Raw) int, decode func(Raw) Row) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var held []Raw
		bytes := 0
		for item, err := range items {
			if err != nil {
				if yieldDecoded(held, decode, yield) {
					yield(Row{}, err)
				}
				return
			}
			if held, bytes = append(held, item), bytes+size(item); len(held) == chunkRows || bytes > chunkBytes {
				if !yieldDecoded(held, decode, yield) {
					return
				}
				held, bytes = held[:0], 0
			}
		}
		yieldDecoded(held, decode, yield)
	}
}

// yieldDecoded decodes a chunk on several cores, since one cannot keep up with a cluster.
func yieldDecoded[Raw any](chunk []Raw, decode func(Raw) Row, yield func(Row, error) bool) bool {
	rows, share := make([]Row, len(chunk)), len(chunk)/decoders+1
	var decoding sync.WaitGroup
	for start := 0; start < len(chunk); start += share {
		decoding.Go(func() {
			for i := start; i < min(start+share, len(chunk)); i++ {
				rows[i] = decode(chunk[i])
			}
		})
	}
	decoding.Wait()
	return !slices.ContainsFunc(rows, func(row Row) bool { return !yield(row, nil) })
}

var errPartial = recantpb.Invalidf("this was printed with --field, so importing it would drop the record's other fields; export whole values, or import patches")

// decodeWrite reads a record, with its version if it has one, or an item of a batch.
func (r *Row) decodeWrite(text []byte, o Options) error {
	var record struct {
		Key     string         `json:"key"`
		Value   jsontext.Value `json:"value"`
		Version string         `json:"version"`
		// A scan or a get prints these. The import makes a change of its own, so they are dropped.
		Time          string   `json:"time"`
		Actor         string   `json:"actor"`
		ReadSet       string   `json:"read_set"`
		OpenConflicts []string `json:"open_conflicts"`
		Partial       bool     `json:"partial"`
	}
	const absent = "\xff" // which no JSON text is. A null leaves the version empty, as for a row that was added
	record.Version = absent
	err := apijson.Decode(text, &record)
	r.Write.Key = record.Key
	if record.Partial && err == nil {
		return errPartial
	}
	if err == nil {
		r.Write.Value = record.Value
		if record.Version != absent {
			r.copiedFrom(record.Version, o)
		}
		return r.Err
	}
	var kind struct{ Op, Value jsontext.Value }
	switch {
	case json.Unmarshal(text, &kind, json.MatchCaseInsensitiveNames(true)) != nil, kind.Op == nil && kind.Value != nil:
		return err
	case kind.Op == nil:
		return recantpb.Invalidf(
			`%s; a row is {"key":…,"value":…}, or is stored whole with a flag such as --key 'policy/{id}'`, recantpb.AsError(err, client.CodeInvalid).Message)
	}
	item, set := decodeItem(text)
	r.Write.Key, r.Together = item.Key, set.Together
	if item.Err != nil {
		return item.Err
	}
	r.Item, r.Write = item.Write, writeOf(item.Write, o.Defaults)
	if set.Lost != "" {
		if r.Lost, err = client.ParseVersion(set.Lost); err != nil {
			return recantpb.Invalidf("lost_version: %v", err)
		}
	}
	if set.Lacks != "" {
		return recantpb.Invalidf(`%.100q needs the transaction %.40s, of which this file has only a part; join the salvages of all fenced nodes with "recant cluster salvage"`, item.Key, set.Lacks)
	}
	return cmp.Or(checkSame("run", r.Write.Run, "--run", o.Defaults.Run), checkSame("actor", r.Write.Actor, "--as", o.Defaults.Actor))
}

// itemSet is what a salvage adds to an item: its set and its lost version, or a transaction that keeps it from being written.
type itemSet struct {
	Together string `json:"together"`
	Lost     string `json:"lost_version"`
	Lacks    string `json:"lacks"`
}

// decodeItem reads an item of a batch, which in a file may name a set of rows that go together.
func decodeItem(text []byte) (apijson.Item, itemSet) {
	var row struct {
		Form apijson.ItemForm `json:",embed"`
		Set  itemSet          `json:",embed"`
	}
	if err := apijson.Decode(text, &row); err != nil {
		_ = json.Unmarshal(text, &row.Set, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // so that the set fails with its row
		return apijson.Item{Key: apijson.DecodeItem(text).Key, Err: err}, row.Set
	}
	return row.Form.Item(), row.Set
}

// checkSame refuses a row that a rollback of the import's run or actor would miss.
func checkSame(field, own, flag, given string) error {
	if given == "" || own == given {
		return nil
	}
	return recantpb.Invalidf("the row has the %s %.40q, so undoing the import by its %[1]s %.40[3]q would miss it; remove the row's %[1]q, or leave out %[4]s",
		field, own, given, flag)
}

func writeOf(w *recantpb.Write, defaults client.Write) client.Write {
	write := client.Write{
		Op: w.Op, Key: w.Key, Value: w.Value, IfVersion: client.Version(w.IfVersion), Overwrite: w.Overwrite,
		Unconditional: w.Unconditional, IfChanged: w.IfChanged, IfClean: w.IfClean, IdempotencyKey: string(w.IdempotencyKey),
		Actor: cmp.Or(w.Actor, defaults.Actor), Run: cmp.Or(w.Run, defaults.Run), Reason: cmp.Or(w.Reason, defaults.Reason),
		Resolves: cmp.Or(w.Resolves, defaults.Resolves),
	}
	if w.Intent != nil {
		write.Intent = &client.Intent{Name: w.Intent.Name, Args: w.Intent.Args}
	}
	for _, read := range w.Reads {
		write.Reads = append(write.Reads, client.Ref{Key: read.Key, Version: client.Version(read.Version)})
	}
	for _, scan := range w.Scans {
		write.Scans = append(write.Scans, client.ScanRange{
			Prefix: scan.Prefix, After: scan.After, Through: scan.Through, AsOf: client.Version(scan.AsOf),
			Field: scan.Field, Equals: string(scan.Equals), From: string(scan.From), To: string(scan.To),
		})
	}
	for _, set := range w.ReadSets {
		write.ReadSets = append(write.ReadSets, client.ReadSet(set))
	}
	return write
}
