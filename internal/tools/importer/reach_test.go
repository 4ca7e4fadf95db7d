package importer_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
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
	for _, forbidden := range []string{`"actor":"ann"`, `"resolves":"rb-0123456789abcdef"`, `"reads":[{"key":"b","version":"0000000000000001"}]`} {
		got, _ := load(t, c, rowA+`{"op":"put","key":"ab","value":1,`+forbidden+`}`, intake.Options{}, importer.Options{})
		if _, err := c.Get(t.Context(), "a"); got != "forbidden" || client.CodeOf(err) != client.CodeNotFound {
			t.Fatalf("with %s, the rows were %q, and a read of the first got %v", forbidden, got, err)
		}
	}
}

func TestARowThatANodeWouldRefuseStopsTheWholeFile(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	for _, refused := range []string{`"together":"t","idempotency_key":"k"`, `"resolves":"rb-none"`, `"reads":[{"key":"b","version":"7fffffffffff000a"}]`} {
		got, _ := load(t, c, rowA+`{"op":"put","key":"ab","value":1,`+refused+`}`, intake.Options{}, importer.Options{})
		if _, err := c.Get(t.Context(), "a"); got != "invalid" || client.CodeOf(err) != client.CodeNotFound {
			t.Fatalf("with %s, the rows were %q, and a read of the first got %v", refused, got, err)
		}
	}
}

func TestAPutThatMayBeBuiltOnAPartStopsTheWholeFile(t *testing.T) {
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	_, errPut := c.Put(ctx, client.Write{Key: "p", Value: []byte(`{"a":1}`)})
	older, errOlder := c.ScanPage(ctx, client.ScanQuery{Prefix: "p"})
	version, errPatch := c.Patch(ctx, client.Write{Key: "p", Value: []byte(`{"b":1}`), Unconditional: true})
	part, errPart := c.ScanPage(ctx, client.ScanQuery{Prefix: "p", Fields: []string{"a"}})
	if err := cmp.Or(errPut, errOlder, errPatch, errPart); err != nil {
		t.Fatal(err)
	}
	row := fmt.Sprintf(`{"op":"put","key":"p","value":{"a":2},"if_version":"%s","read_sets":[%q,%q]}`, version, older.ReadSet(), part.ReadSet())
	got, _ := load(t, c, rowA+row, intake.Options{}, importer.Options{})
	if _, err := c.Get(ctx, "a"); got != "invalid" || client.CodeOf(err) != client.CodeNotFound {
		t.Fatalf("the rows were %q, and a read of the first got %v", got, err)
	}
}

func TestAPartThatAnotherRowOfTheSetDeclaresStopsTheWholeFile(t *testing.T) {
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	version, errPut := c.Put(ctx, client.Write{Key: "p", Value: []byte(`{"a":1,"b":1}`)})
	part, errPart := c.Fields("a").Get(ctx, "p")
	if err := cmp.Or(errPut, errPart); err != nil {
		t.Fatal(err)
	}
	set := fmt.Sprintf(`{"op":"put","key":"p","value":{"a":2},"if_version":"%s","together":"t"}
{"op":"put","key":"q","value":1,"read_sets":[%q],"together":"t"}`, version, client.ReadSetOf(part))
	got, _ := load(t, c, rowA+set, intake.Options{}, importer.Options{})
	if _, err := c.Get(ctx, "a"); got != "invalid invalid" || client.CodeOf(err) != client.CodeNotFound {
		t.Fatalf("the rows were %q, and a read of the first got %v", got, err)
	}
}

func TestALargeSetThatPassesTheCheckIsNotRefusedHalfway(t *testing.T) {
	c, ctx := nodetest.Start(t, 1).Dial(), t.Context()
	version, errPut := c.Put(ctx, client.Write{Key: "p", Value: []byte(`{"a":1,"b":1}`)})
	whole, errWhole := c.Get(ctx, "p")
	part, errPart := c.Fields("a").Get(ctx, "p")
	if err := cmp.Or(errPut, errWhole, errPart); err != nil {
		t.Fatal(err)
	}
	var set strings.Builder
	fmt.Fprintf(&set, `{"op":"put","key":"first","value":1,"read_sets":[%q],"together":"t"}`+"\n", client.ReadSetOf(whole))
	for i := range 1200 {
		fmt.Fprintf(&set, `{"op":"put","key":"k%d","value":1,"together":"t"}`+"\n", i)
	}
	fmt.Fprintf(&set, `{"op":"put","key":"p","value":{"a":2},"if_version":"%s","together":"t"}
{"op":"put","key":"last","value":1,"read_sets":[%q],"together":"t"}`, version, client.ReadSetOf(part))
	wantLoad(t, c, set.String(), intake.Options{}, importer.Options{}, strings.Repeat(" written", 1203)[1:])
}

func TestATablesBareValueDoesNotReplaceAnObject(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	change(t, c, client.OpPut, "a", `{"premium":100}`)
	change(t, c, client.OpPut, "b", "7")
	form := intake.Options{Skipping: true, Defaults: client.Write{Overwrite: true}}
	for _, how := range []importer.Options{{DryRun: true}, {}, {Replay: true, Recreate: true}} {
		wantLoad(t, c, "key,value\na,0\nb,0\n", form, how, "invalid written")
	}
	wantValueOfA(t, c, `{"premium":100}`)
	wantLoad(t, c, `{"op":"put","key":"a","value":0,"overwrite":true}`, form, importer.Options{}, "written")
}

func TestAReplayThatPassesTheCheckMayReplaceItsOwnObject(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	table := "key,value\na,{}\n" + strings.Repeat("b,1\n", 2000) + "a,5\n"
	wantLoad(t, c, table, intake.Options{Defaults: client.Write{Overwrite: true}}, importer.Options{Replay: true}, strings.Repeat(" written", 2002)[1:])
	wantValueOfA(t, c, "5")
}
