package client_test

import (
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAReaderListsTwoPrefixesAtOneMoment(t *testing.T) {
	nodes, admin := startReal(t)
	ctx := t.Context()
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	create := func(keys ...string) {
		for _, key := range keys {
			check(admin.Service().Write(ctx, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(`{"n":1}`)}}}))
		}
	}
	check(admin.CreateIndex(ctx, "n", "b/", "n"))
	token, err := admin.Service().IssueToken(ctx, &recantpb.IssueTokenRequest{Subject: "ann", Roles: []string{"reader"}})
	check(nil, err)
	c := dial(t, client.Config{Addrs: []string{nodes.Layout.Nodes[0].GRPC}, Token: token.Token})
	create("a/1", "b/1", "b/2")
	first, err := c.ScanPage(ctx, client.ScanQuery{Prefix: "a/"})
	check(nil, err)
	create("b/3")

	scanned := collect(t, c.Scan(ctx, client.ScanQuery{Prefix: "b/", AsOf: first.AsOf, Permit: first.Permit, Limit: 1}))
	found := collect(t, c.Query(ctx, client.Query{Index: "n", Equals: 1, AsOf: first.AsOf, Permit: first.Permit, Limit: 1}))
	read, err := c.ReadAt(ctx, []string{"b/2", "b/3"}, first)
	check(nil, err)
	if len(scanned) != 2 || len(found) != 2 || !read.Records[0].Exists() || read.Records[1].Exists() {
		t.Errorf("scanned %v, found %v and read %v", scanned, found, read)
	}
	if _, err := c.QueryPage(ctx, client.Query{Index: "n", Equals: 1, AsOf: first.AsOf - 1, Permit: first.Permit}); recantpb.CodeOf(err) != client.CodeForbidden {
		t.Errorf("a query of an earlier moment: %v", err)
	}
}
