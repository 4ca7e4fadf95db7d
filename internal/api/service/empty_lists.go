package service

import (
	"slices"
	"strconv"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// CheckEmptyLists refuses a gRPC request that lacks a narrowing list, unless its metadata says that this is meant.
// Protobuf cannot tell a list that came out empty from none. Programs are let be until the upgrade is finalized.
func (s *Service) CheckEmptyLists(req any, metadata func(name string) []string) error {
	grants, lists := recantpb.GrantsOfAllKeys(req), recantpb.ListsLeftOut(req)
	if grants+len(lists) == 0 || s.deps.Router.Layout().ActiveFormat() < cluster.Format4 {
		return nil
	}
	if grants > 0 && !slices.Equal(metadata(recantpb.AllKeysHeader), []string{strconv.Itoa(grants)}) {
		return recantpb.Invalidf("a token or a rule with no prefixes reaches every key, and the request has %d. If that is meant, send the metadata \"%s: %[1]d\", "+
			"as this release's command line and Go client do", grants, recantpb.AllKeysHeader)
	}
	meant := strings.Fields(strings.ReplaceAll(strings.Join(metadata(recantpb.AnyHeader), ","), ",", " "))
	if len(meant) == 0 && looksLikeGoClient(metadata) {
		return nil
	}
	for _, list := range lists {
		if !slices.Contains(meant, list) {
			return recantpb.Invalidf("the list of %s is empty, and so would match any. If that is meant, send the metadata \"%s: %s\"", list, recantpb.AnyHeader, strings.Join(lists, ","))
		}
	}
	return nil
}

// looksLikeGoClient spares the Go clients and command lines up to release 0.3.0, which send no recantpb.AnyHeader.
// They name their codec in the content type, which Go's stubs do only if they are given one.
func looksLikeGoClient(metadata func(name string) []string) bool {
	return slices.Contains(metadata("content-type"), "application/grpc+proto") && strings.Contains(strings.Join(metadata("user-agent"), " "), "grpc-go/")
}
