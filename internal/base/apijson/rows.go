package apijson

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"io"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Buffer is a bytes.Buffer or a bufio.Writer.
type Buffer interface {
	io.Writer
	AvailableBuffer() []byte
}

// EncodeReply writes what Encode does. Encode would scan each record's value again, which was checked when it was written, and
// that was a third of a read's cost. So this writes the rows of the common lists by hand, and their values as they are.
func EncodeReply(w Buffer, v any) error {
	switch v := v.(type) {
	case *recantpb.ReadResponse:
		return readForm(v).encode(w)
	case *recantpb.ScanResponse:
		return scanForm(v).encode(w)
	case *recantpb.ListConflictsResponse:
		return encodeRows(w, &recantpb.ListConflictsResponse{AsOf: v.AsOf, Cursor: v.Cursor}, `"conflicts":[`, v.Conflicts, writeConflict)
	case Results:
		results := v.Results
		v.Results = nil
		return encodeRows(w, v, `"results":[`, results, writeResult)
	}
	return Encode(w, v)
}

func (p recordPage) encode(w Buffer) error {
	records := p.Records
	p.Records = nil
	return encodeRows(w, p, `"records":[`, records, writeRecord)
}

// encodeRows writes a form whose list is empty, with rows after the text that opens the list. A Buffer's errors last until its end.
func encodeRows[Row any](w Buffer, form any, opening string, rows []Row, write func(Buffer, Row) error) error {
	text, err := Marshal(form)
	if err != nil {
		return err
	}
	cut := bytes.Index(text, []byte(opening)) + len(opening)
	_, _ = w.Write(text[:cut])
	for i, row := range rows {
		if i > 0 {
			_, _ = w.Write(append(w.AvailableBuffer(), ','))
		}
		if err := write(w, row); err != nil {
			return err
		}
	}
	_, err = w.Write(append(text[cut:], '\n'))
	return err
}

// writeRare writes a row by its form.
func writeRare(w Buffer, row any) error {
	text, err := Marshal(row)
	_, _ = w.Write(text)
	return err
}

func writeResult(w Buffer, r Result) error {
	if r.Key == "" || r.Version == 0 || r != (Result{Key: r.Key, Version: r.Version, Time: instant(r.Version)}) {
		return writeRare(w, r)
	}
	_, err := w.Write(append(appendRowHead(w.AvailableBuffer(), r.Key, uint64(r.Version), uint64(r.Version), ""), '}'))
	return err
}

func writeRecord(w Buffer, r *recantpb.Record) error {
	if r.Version == 0 || r.Absent || r.Error != nil || len(r.OpenConflicts) > 0 {
		return writeRare(w, r)
	}
	text := appendRowHead(w.AvailableBuffer(), r.Key, r.Version, cmp.Or(r.Commit, r.Version), r.Actor)
	if len(r.Value) > 0 {
		_, _ = w.Write(append(text, `,"value":`...))
		_, _ = w.Write(r.Value)
		if text = w.AvailableBuffer(); r.Partial {
			text = append(text, `,"partial":true`...)
		}
	}
	_, err := w.Write(append(text, '}'))
	return err
}

// EncodeRow writes what Marshal returns, for one row of a list.
func EncodeRow(w Buffer, row any) error {
	if c, ok := row.(*recantpb.Conflict); ok {
		return writeConflict(w, c)
	}
	return writeRare(w, row)
}

func writeConflict(w Buffer, c *recantpb.Conflict) error {
	if hasValues(c) {
		return writeRare(w, c)
	}
	text := appendMember(appendMember(appendMember(w.AvailableBuffer(), `{"key":`, c.Key), `,"kind":`, Name(c.Kind)), `,"state":`, Name(c.State))
	if cause := c.Because; cause != nil {
		text = append(appendKeyAndVersion(append(text, `,"because":`...), cause.Key, cause.Version), `"}`...)
	}
	_, err := w.Write(append(text, '}'))
	return err
}

// appendKeyAndVersion opens an object, and leaves the version's quotes open too.
func appendKeyAndVersion(text []byte, key string, version uint64) []byte {
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], version)
	return hex.AppendEncode(append(appendMember(text, `{"key":`, key), `,"version":"`...), digits[:])
}

// appendRowHead opens an object, with a key, a version, its time and any actor.
func appendRowHead(text []byte, key string, version, commit uint64, actor string) []byte {
	text = appendKeyAndVersion(text, key, version)
	// This is hlc.TimeLayout. Go writes RFC 3339 four times as fast as any other layout.
	text = hlc.Timestamp(commit).Time().AppendFormat(append(text, `","time":"`...), time.RFC3339)
	point := len(text) - len("Z")
	text = append(strconv.AppendUint(text[:point], 1e9+commit%1e9, 10), `Z"`...)
	text[point] = '.'
	if actor != "" {
		text = appendMember(text, `,"actor":`, actor)
	}
	return text
}

func appendMember(text []byte, label, value string) []byte {
	text, _ = jsontext.AppendQuote(append(text, label...), value) // it replaces bad UTF-8, as Encode does
	return text
}
