package service

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/recantpb"
)

// CheckOpenListsMeant holds a gRPC request to its recantpb.AnyHeader. The last release's tools send none, and are let be until the upgrade is finalized.
func (s *Service) CheckOpenListsMeant(req any, header []string) error {
	meant := strings.FieldsFunc(strings.Join(header, ","), func(r rune) bool { return r == ',' || r == ' ' })
	open := recantpb.OpenLists(req)
	unnamed := slices.DeleteFunc(slices.Clone(open), func(list string) bool { return slices.Contains(meant, list) })
	if len(unnamed) == 0 || !s.deps.Router.Layout().Has(format.NamedOpenLists) {
		return nil
	}
	return recantpb.Invalidf("the request has no %s, so it would match any. If that is meant, send the metadata \"%s: %s\", "+
		"as this release's command line and Go client do", strings.Join(unnamed, " and no "), recantpb.AnyHeader, strings.Join(open, ","))
}
