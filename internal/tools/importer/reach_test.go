package importer_test

import (
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARowThatTheTokenForbidsStopsTheWholeFile(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	issued, err := cluster.Dial().Service().IssueToken(t.Context(), &recantpb.IssueTokenRequest{Subject: "job", Roles: []string{"reader", "writer"}, Prefixes: []string{"a"}, TtlS: 3600})
	if err != nil {
		t.Fatal(err)
	}
	c, err := client.Dial(t.Context(), client.Config{Addrs: []string{cluster.Layout.Nodes[0].GRPC}, Token: issued.Token})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var partly error
	if got, _ := load(t, c, rowA+`{"op":"put","key":"ab","value":1,"actor":"ann"}`, intake.Options{}, importer.Options{}); got == "written forbidden" {
		partly = errors.New("the first row was written")
	}
	knownbug.Shows(t, "file-checks-miss-refused-rows", partly)
}
