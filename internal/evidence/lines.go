package evidence

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// The formats of an export.
const (
	FormatJSONL = "jsonl"
	FormatCSV   = "csv"
)

// Form is how an export is written. Its zero value is JSON Lines with the values after each change.
type Form struct {
	Format string `json:"format,omitzero"`
	Before bool   `json:"before,omitzero"`
	Fields bool   `json:"fields,omitzero"`
	Zone   string `json:"zone,omitzero"`
}

// CheckForm fails if a manifest is not of the form that was asked for, as a node of release 0.1.0 knows only one.
func CheckForm(manifest []byte, req *recantpb.ExportRequest) error {
	m, err := open[Manifest](manifest, manifestKind, SignerOf(manifest))
	if err == nil && m.Form != formOf(req) {
		return errors.New("the cluster's release exports only plain JSON Lines; upgrade it first")
	}
	return err
}

func formOf(req *recantpb.ExportRequest) Form {
	if req.Format == FormatCSV {
		return Form{Format: FormatCSV, Before: true, Fields: true, Zone: cmp.Or(req.Zone, "UTC")}
	}
	return Form{Before: req.Before, Fields: req.Fields}
}

// lineWriter writes a page of an export.
type lineWriter struct {
	Form
	// The rest is for CSV.
	sheet    readable.Changes
	columns  []string
	out      *csv.Writer
	cellsCut uint64
}

func newLineWriter(req *recantpb.ExportRequest) (w *lineWriter, err error) {
	w = &lineWriter{Form: formOf(req)}
	switch {
	case req.Format == "" || req.Format == FormatJSONL:
		if req.Zone != "" {
			return nil, recantpb.Invalidf("a zone is only for the format csv")
		}
		return w, nil
	case req.Format != FormatCSV:
		return nil, recantpb.Invalidf("the format must be jsonl or csv, not %.40q", req.Format)
	case w.Zone == "Local":
		return nil, recantpb.Invalidf("the cluster writes a signed export, so name its zone, such as Europe/London, in place of Local")
	}
	w.sheet = readable.Changes{Before: true, Fields: true}
	if w.sheet.Zone, err = readable.ParseZone(w.Zone); err != nil {
		return nil, recantpb.Invalidf("%v", err)
	}
	return w, nil
}

// begin starts a page, and the file too if it is the first.
func (w *lineWriter) begin(page *bytes.Buffer, first bool) error {
	if w.Format != FormatCSV {
		return nil
	}
	if w.out, w.columns, w.cellsCut = csv.NewWriter(page), w.sheet.Columns(), 0; !first {
		return nil
	}
	page.WriteString(readable.ByteOrderMark)
	return w.out.WriteAll([][]string{w.columns})
}

func (w *lineWriter) write(page *bytes.Buffer, c *recantpb.Change) error {
	if w.Format != FormatCSV {
		return apijson.Encode(page, c)
	}
	row := w.sheet.Row(c)
	for i, text := range row {
		var cut bool
		if row[i], cut = readable.Fit(readable.ContentOf(w.columns[i]).Cell(text), len(text)); cut {
			w.cellsCut++
		}
	}
	return w.out.WriteAll([][]string{row})
}

// rowCount counts an export's rows. CSV has a heading, and may have line breaks between quotes.
type rowCount struct {
	csv, quoted bool
	lines       uint64
}

func (n *rowCount) Write(p []byte) (int, error) {
	for _, b := range p {
		if b == '"' {
			n.quoted = n.csv && !n.quoted
		} else if b == '\n' && !n.quoted {
			n.lines++
		}
	}
	return len(p), nil
}

func (n *rowCount) rows() uint64 {
	if n.csv && n.lines > 0 {
		return n.lines - 1
	}
	return n.lines
}
