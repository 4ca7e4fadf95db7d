package evidence

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding"
	"encoding/base64"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxCursorBytes is well above an audit's sealed cursor and a hash's state, signed and encoded.
const maxCursorBytes = 32 << 10

// Manifest states that a file is the whole answer to a query at a cut.
type Manifest struct {
	Cluster string         `json:"cluster"`
	Query   jsontext.Value `json:"query"`
	Cut     Stamp          `json:"cut"`
	Time    time.Time      `json:"time"`
	By      string         `json:"by"`
	// Prefixes are those of the caller's token. Declared reads of keys outside them are left out.
	Prefixes []string `json:"prefixes,omitempty"`
	Form     Form     `json:",embed"`
	Rows     uint64   `json:"rows"`
	// CellsCut counts the cells that were too long for a spreadsheet. Each says so at its end.
	CellsCut uint64 `json:"cells_cut,omitzero"`
	SHA256   Hash   `json:"sha256"`
	// Gaps are those that the query overlaps, where changes may be missing.
	Gaps []Gap `json:"gaps,omitempty"`
}

// progress is an export's cursor. It carries the digest so far under the cluster's signature, so any
// node can go on, and none has to remember the export or read it twice.
type progress struct {
	// Asker is a hash of the query, the form and the caller, which no page may change.
	Asker    Hash   `json:"asker"`
	Audit    string `json:"audit"`
	Rows     uint64 `json:"rows"`
	CellsCut uint64 `json:"cells_cut,omitzero"`
	Digest   []byte `json:"digest"`
	// Limit, unless it is zero, is how many rows' lines have been found to fit a page.
	Limit uint32 `json:"limit,omitzero"`
	// Txn says that a CSV has that column. Nodes of the last release may write any page of one that has not.
	Txn bool `json:"txn,omitzero"`

	// signer is the one with which the export began.
	signer *Signer
}

// resumableHash is what sha256.New is documented to return.
type resumableHash interface {
	io.Writer
	Sum([]byte) []byte
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// Export returns the next page of an export. It gets the rows from audit, which judges the caller's rights.
func (n *Notary) Export(req *recantpb.ExportRequest, subject string, prefixes []string,
	audit func(*recantpb.AuditRequest) (*recantpb.AuditResponse, error),
) (*recantpb.ExportPage, error) {
	query, err := apijson.Marshal(&recantpb.Selector{
		Actors: req.Actors, Via: req.Via, Keys: req.Keys, Prefix: req.Prefix, Run: req.Run, Rollback: req.Rollback, From: req.From, To: req.To,
	})
	if err == nil && req.Txn != "" {
		query, err = apijson.Marshal(struct {
			Rest jsontext.Value `json:",embed"`
			Txn  string         `json:"txn"`
		}{query, req.Txn})
	}
	if err != nil {
		return nil, err
	}
	form, err := newLineWriter(req)
	if err != nil {
		return nil, err
	}
	asker := fmt.Appendf(nil, "%q %q %s", subject, prefixes, query)
	p, digest, err := n.resume(req.Cursor, sha256.Sum256(fmt.Appendf(asker, " %v", form.Form)))
	if err != nil {
		return nil, err
	}
	if req.Cursor == "" {
		p.Txn = form.Format == FormatCSV // an export that release 0.4.0 began goes on without it
	}
	form.sheet.NoTxn = !p.Txn
	rows, lines, err := p.nextLines(req, form, audit)
	if err != nil {
		return nil, err
	}
	page := &recantpb.ExportPage{Lines: lines, Gaps: rows.Gaps}
	_, _ = digest.Write(page.Lines) // a hash never fails
	p.Audit, p.Rows = rows.Cursor, p.Rows+uint64(len(rows.Changes))
	if p.Audit == "" {
		page.Manifest, err = p.signer.sign(manifestKind, Manifest{
			Cluster: n.signer.cluster, Query: query, Cut: Stamp(rows.AsOf), Time: hlc.Timestamp(rows.AsOf).Time(),
			By: subject, Prefixes: prefixes, Form: form.Form, Rows: p.Rows, CellsCut: p.CellsCut, SHA256: Hash(digest.Sum(nil)), Gaps: signedGaps(rows.Gaps),
		})
		return page, err
	}
	if p.Digest, err = digest.MarshalBinary(); err != nil {
		return nil, err
	}
	signed, err := p.signer.sign(progressKind, p)
	page.Cursor = base64.RawURLEncoding.EncodeToString(signed)
	return page, err
}

// lineOverheadBytes is about what a change's names, versions and time add to it as JSON.
const lineOverheadBytes = 200

// nextLines returns the next rows, and their lines. Lines are longer than rows, so if they overfill a
// page it asks again for fewer, and goes on doing so until they come to much less than a page.
func (p *progress) nextLines(req *recantpb.ExportRequest, form *lineWriter,
	audit func(*recantpb.AuditRequest) (*recantpb.AuditResponse, error),
) (*recantpb.AuditResponse, []byte, error) {
	for {
		limit := req.Limit
		if p.Limit != 0 && p.Limit < cmp.Or(limit, recantpb.DefaultPageRows) && limit <= recantpb.MaxPageRows {
			limit = p.Limit
		}
		rows, err := audit(&recantpb.AuditRequest{
			Actors: req.Actors, Via: req.Via, Keys: req.Keys, Prefix: req.Prefix, Run: req.Run, Rollback: req.Rollback, From: req.From, To: req.To,
			Txn: req.Txn, Limit: limit, Cursor: p.Audit, Before: form.Before, Fields: form.Fields,
		})
		if err != nil {
			return nil, nil, err
		}
		// Doubling would leave several pages of garbage, for which no memory is reserved. The encoder wants a quarter spare.
		var lines bytes.Buffer
		lines.Grow(rows.SizeVT()*4/3 + len(rows.Changes)*lineOverheadBytes)
		if err := form.begin(&lines, req.Cursor == ""); err != nil {
			return nil, nil, err
		}
		fitting := 0
		for _, change := range rows.Changes {
			before := lines.Len()
			if err := form.write(&lines, change); err != nil {
				return nil, nil, err
			}
			if ofFirst := change.Txn != "" && change.Txn == rows.Changes[0].Txn; !ofFirst && !recantpb.Fits(fitting, before, lines.Len()-before) {
				break
			}
			fitting++
		}
		if fitting == len(rows.Changes) {
			if lines.Len() < recantpb.MaxPageBytes/2 {
				p.Limit = 0
			}
			p.CellsCut += form.cellsCut
			return rows, lines.Bytes(), nil
		}
		p.Limit = uint32(fitting - fitting/8)
	}
}

func (n *Notary) resume(cursor string, asker Hash) (*progress, resumableHash, error) {
	digest, _ := sha256.New().(resumableHash)
	if cursor == "" {
		return &progress{Asker: asker, signer: n.signer}, digest, nil
	}
	signed, errDecode := base64.RawURLEncoding.DecodeString(cursor[:min(len(cursor), maxCursorBytes)])
	signer := n.signer.namedIn(signed)
	p, errOpen := open[progress](signed, progressKind, signer.PublicKey())
	if cmp.Or(errDecode, errOpen) != nil || p.Asker != asker {
		return nil, nil, recantpb.Invalidf("the cursor is damaged, or belongs to another export; send it back unchanged, with the same filter and token")
	}
	p.signer = signer
	return p, digest, digest.UnmarshalBinary(p.Digest)
}

// CheckExport returns a manifest if key signed it and it describes the export exactly. It needs no cluster.
func CheckExport(export io.Reader, manifest []byte, key string) (*Manifest, error) {
	m, err := open[Manifest](manifest, manifestKind, key)
	if err != nil {
		return nil, err
	}
	digest, count := sha256.New(), &rowCount{csv: m.Form.Format == FormatCSV}
	if _, err := io.Copy(io.MultiWriter(digest, count), export); err != nil {
		return nil, err
	}
	switch found, rows := Hash(digest.Sum(nil)), count.rows(); {
	case rows != m.Rows:
		return nil, fmt.Errorf("the export has been changed: it has %d rows, and %d were signed", rows, m.Rows)
	case found != m.SHA256:
		return nil, fmt.Errorf("the export has been changed: its SHA-256 is %s, and %s was signed", found, m.SHA256)
	}
	return m, nil
}
