package evidence_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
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
