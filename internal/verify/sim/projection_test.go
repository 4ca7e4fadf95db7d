package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAReadGivesOnlyWhatItAsksForInEitherFormat(t *testing.T) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	for _, format := range []cluster.Format{supported.Oldest, supported.Newest} {
		cluster.Supported.Newest = format
		runScenario(t, withGroups(oneGroup(3), 3, 4), checkProjections)
	}
}

func checkProjections(s *scenario) {
	t, c := s.t, s.dial()
	defer c.Close()
	ctx, keys := t.Context(), []string{"p/deleted", "p/never", "p/number", "p/object"}
	for _, result := range c.Write(ctx, []client.Write{
		{Op: client.OpPut, Key: keys[0], Value: []byte(`{"a":1}`)},
		{Op: client.OpDelete, Key: keys[0], Overwrite: true},
		{Op: client.OpPut, Key: keys[2], Value: []byte(`7`)},
		{Op: client.OpPut, Key: keys[3], Value: []byte(`{"b":{"c":1.10,"d":2},"long":"` + strings.Repeat("x", 100_000) + `","a":3}`)},
	}) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	const cut = `{"b":{"c":1.10},"a":3}`
	fields := []string{"a", "b.c"}
	want := func(records []*recantpb.Record, text string) {
		t.Helper()
		var got []string
		for _, r := range records {
			got = append(got, fmt.Sprintf("%s%s%s", r.Value, map[bool]string{true: "+"}[r.Partial], map[bool]string{true: "absent"}[r.Absent]))
		}
		if strings.Join(got, "|") != text {
			t.Fatalf("got %.200q, want %s", got, text)
		}
	}
	for _, m := range s.machines {
		whole := mustCall(m, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: keys, WithReadSet: true})
		some := mustCall(m, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: keys, WithReadSet: true, Fields: fields})
		none := mustCall(m, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: keys, WithReadSet: true, NoValues: true, Grouping: recantpb.Grouping_GROUPING_PART})
		want(some.Records, "||{}+|"+cut+"+")
		want(none.Records, "absent|absent|+|+")
		wantMarks := func(set string, shown readset.Shown) {
			marked, err := readset.Decode(set)
			var versions []*recantpb.Record
			for _, ref := range marked.Refs {
				versions = append(versions, &recantpb.Record{Key: ref.Key, Version: ref.Version})
			}
			if err != nil || readset.OfRecords(versions) != whole.ReadSet {
				t.Fatal("the read sets differ", err)
			}
			if !maps.Equal(marked.Shown, map[string]readset.Shown{keys[2]: shown, keys[3]: shown}) {
				t.Fatalf("the read set marks %v as parts", marked.Shown)
			}
		}
		wantMarks(some.ReadSet, readset.SomeFields)
		wantMarks(none.ReadSet, readset.NoValue)
		want(mustCall(m, recantpb.RecantClient.Get, &recantpb.GetRequest{Keys: keys[3:], Fields: fields}).Records, cut+"+")
		want(mustCall(m, recantpb.RecantClient.Scan, &recantpb.ScanRequest{Prefix: "p/", Fields: fields}).Records, "{}+|"+cut+"+")

		// In a second round, a record that has its known version is not called absent for its lack of a value.
		later := m.overwrite("clerk", "other")
		want(mustCall(m, recantpb.RecantClient.Get, &recantpb.GetRequest{
			Keys: keys, NoValues: true, AsOf: later.Version, Receipt: none.Receipt, KnownVersions: []uint64{1, 0, whole.Records[2].Version, 1},
		}).Records, "absent|||+")
	}

	// Far more than a reply could hold of the whole values.
	many, err := c.Fields("a", "b.c").GetMany(ctx, strings.Fields(strings.Repeat(keys[3]+" ", 400)))
	if err != nil || string(many[399].Value) != cut || !many[399].Partial {
		t.Fatalf("many large records gave %v", err)
	}
	if _, err := c.Versions().Get(ctx, keys[0]); client.CodeOf(err) != client.CodeNotFound {
		t.Fatalf("a deleted record gave %v", err)
	}
	for name, read := range map[string]func(*client.Editor) error{
		"fields":   func(e *client.Editor) error { _, err := e.GetFields(keys, "a"); return err },
		"versions": func(e *client.Editor) error { _, err := e.GetVersions(keys); return err },
		"a scan": func(e *client.Editor) error {
			_, err := e.ScanPage(client.ScanQuery{Prefix: "p/", Fields: fields})
			return err
		},
	} {
		err := c.Edit(ctx, func(e *client.Editor) error {
			if err := read(e); err != nil {
				return err
			}
			if _, err := e.Put(keys[3], []byte(`{"a":4}`)); client.CodeOf(err) != client.CodeInvalid {
				t.Fatalf("a put after a read of %s gave %v", name, err)
			}
			_, err := e.Patch(keys[3], []byte(`{"a":4}`))
			return err
		})
		if err != nil {
			t.Fatalf("a patch after a read of %s: %v", name, err)
		}
	}
}
