package upgrade_test

import (
	"bytes"
	"slices"

	"github.com/harbor-mutual/recant/internal/evidence"
	pb "github.com/harbor-mutual/recant/recantpb"
)

func exportUnderWay(s site, old, this build) {
	s.run(old, "put", "policy/1", "1")
	s.run(old, "put", "policy/2", "2")
	req := &pb.ExportRequest{Prefix: "policy/", Limit: 1}
	page := must(s.dial(s.Token).Evidence().Export(s.t.Context(), req))
	check(s.Down(s.t.Context()))
	s.run(this, "local", "up")
	req.Cursor, req.Limit = page.Cursor, 10
	rest := must(s.dial(s.Token).Evidence().Export(s.t.Context(), req))
	lines := slices.Concat(page.Lines, rest.Lines)
	if m := must(evidence.CheckExport(bytes.NewReader(lines), rest.Manifest, evidence.SignerOf(rest.Manifest))); m.Rows != 2 {
		s.t.Errorf("the export has %d rows", m.Rows)
	}
}
