package evidence_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAnExportIsCheckedWithNoCluster(t *testing.T) {
	h := start(t)
	h.fill(0, 500)
	key := must(h.client.Evidence().GetSigningKey(t.Context(), &recantpb.GetSigningKeyRequest{})).Key

	// Between its pages, more is written and a node dies.
	var export, manifest []byte
	req := &recantpb.ExportRequest{Prefix: "policy/", Limit: 120}
	for pages := 1; manifest == nil; pages++ {
		page := must(h.client.Evidence().Export(t.Context(), req))
		export, manifest, req.Cursor = append(export, page.Lines...), page.Manifest, page.Cursor
		if h.fill(1000*pages, 1000*pages+50); pages != 2 {
			continue
		}
		h.Kill(0)
		for name, bad := range map[string]*recantpb.ExportRequest{
			"another filter":    {Prefix: "policy/1", Cursor: req.Cursor},
			"a damaged cursor":  {Prefix: "policy/", Cursor: req.Cursor[:len(req.Cursor)-8]},
			"an audit's cursor": {Prefix: "policy/", Cursor: must(h.client.AuditPage(t.Context(), &recantpb.AuditRequest{Prefix: "policy/"})).Cursor},
		} {
			if _, err := h.client.Evidence().Export(t.Context(), bad); client.CodeOf(err) != client.CodeInvalid {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	h.Kill(1)
	h.Kill(2)

	m := must(evidence.CheckExport(bytes.NewReader(export), manifest, key))
	if m.Rows != 500 || m.SHA256 != sha256.Sum256(export) || m.By != "admin" || string(m.Query) != `{"prefix":"policy/"}` {
		t.Errorf("the manifest: %s", manifest)
	}
	rows := slices.Collect(bytes.Lines(export))
	dropped := bytes.Join(slices.Delete(slices.Clone(rows), 77, 78), nil)
	for name, c := range map[string]struct{ export, manifest []byte }{
		"a row edited":           {bytes.Replace(export, []byte(premium(77)), []byte(premium(78)), 1), manifest},
		"a row dropped":          {dropped, manifest},
		"and the count adjusted": {dropped, bytes.Replace(manifest, []byte(`"rows":500`), []byte(`"rows":499`), 1)},
		"the last row dropped":   {bytes.Join(rows[:499], nil), manifest},
		"a row added":            {slices.Concat(export, rows[0]), manifest},
		"two rows swapped":       {slices.Concat(rows[1], rows[0], bytes.Join(rows[2:], nil)), manifest},
		"the query widened":      {export, bytes.Replace(manifest, []byte(`"policy/"`), []byte(`""`), 1)},
	} {
		if _, err := evidence.CheckExport(bytes.NewReader(c.export), c.manifest, key); err == nil {
			t.Errorf("%s: the check passed", name)
		}
	}
}

func TestACSVExportSpansPagesAndCountsWhatItCut(t *testing.T) {
	h := start(t)
	h.fill(0, 50)
	long := `"` + strings.Repeat("x", 40_000) + `"`
	must(h.client.Service().Write(t.Context(), &recantpb.WriteRequest{Writes: []*recantpb.Write{
		{Op: recantpb.Op_OP_PUT, Key: "policy/long", Value: []byte(long), Reason: "two\nlines, \"quoted\""},
	}}))
	key := must(h.client.Evidence().GetSigningKey(t.Context(), &recantpb.GetSigningKeyRequest{})).Key

	var file bytes.Buffer
	req := &recantpb.ExportRequest{Prefix: "policy/", Format: "csv", Limit: 7}
	manifest := must(h.client.Export(t.Context(), req, &file))
	m := must(evidence.CheckExport(bytes.NewReader(file.Bytes()), manifest, key))
	rows := must(csv.NewReader(bytes.NewReader(file.Bytes())).ReadAll())
	if m.Rows <= 50 || uint64(len(rows)) != m.Rows+1 || m.CellsCut == 0 || m.CellsCut != uint64(bytes.Count(file.Bytes(), []byte("(cut from"))) {
		t.Errorf("the file has %d rows with its heading, and the manifest is %+v", len(rows), m)
	}
	if _, err := evidence.CheckExport(bytes.NewReader(bytes.Replace(file.Bytes(), []byte("xx"), []byte("xy"), 1)), manifest, key); err == nil {
		t.Error("an altered file passed")
	}
	req.Cursor = must(h.client.Evidence().Export(t.Context(), req)).Cursor
	req.Format = "jsonl"
	if _, err := h.client.Evidence().Export(t.Context(), req); client.CodeOf(err) != client.CodeInvalid {
		t.Errorf("a change of format between pages: %v", err)
	}
}
