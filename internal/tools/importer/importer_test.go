package importer_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

func versions(t *testing.T, c *client.Client) int {
	summary, err := c.Summarize(t.Context(), &recantpb.SummarizeRequest{By: []string{"run"}})
	if err != nil {
		t.Fatal(err)
	}
	return int(summary.Total)
}

func TestInterruptedImportsAddOneVersionForEachRow(t *testing.T) {
	slow.Test(t)
	const rows = 24_000
	cluster := nodetest.Start(t, 3)
	c := cluster.Dial()
	for i, format := range []string{
		`{"key":"k/%d","value":{"n": 1}}`,
		`{"op":"put","key":"k/%d","value":{"n": 2},"overwrite":true}`,
		`{"op":"patch","key":"k/%d","patch":{"m":3},"unconditional":true}`,
		`{"op":"delete","key":"k/%d","overwrite":true}`,
	} {
		var file strings.Builder
		for n := range rows {
			fmt.Fprintf(&file, format+"\n", n)
		}
		run := func(ctx context.Context, afterBatch func()) error {
			return importer.Run(ctx, c, intake.NewFile(strings.NewReader(file.String()), intake.Options{}), importer.Options{},
				func(batch []importer.Outcome) {
					for _, row := range batch {
						if row.Err != nil {
							t.Fatalf("%s, line %d: %v", format, row.Line, row.Err)
						}
					}
					afterBatch()
				})
		}
		interrupted, interrupt := context.WithCancel(t.Context())
		if err := run(interrupted, interrupt); err == nil {
			t.Fatal("an interrupted import succeeded")
		}
		victim := i % 3
		for _, afterBatch := range []func(){func() { cluster.Kill(victim) }, func() {}} {
			if err := run(t.Context(), afterBatch); err != nil {
				t.Fatal(err)
			}
			if got := versions(t, c); got != (i+1)*rows {
				t.Fatalf("%s: history has %d versions, want %d", format, got, (i+1)*rows)
			}
		}
		cluster.Restart(victim)
		cluster.AwaitReady(victim)
	}
}

func TestABadKeyFailsAloneAmongOverwrites(t *testing.T) {
	c := nodetest.Start(t, 1).Dial()
	file := "key,n\na,1\n" + strings.Repeat("x", 2000) + ",2\n_system,3\nb,4\na,5\n"
	var got []string
	rows := intake.NewFile(strings.NewReader(file), intake.Options{Skipping: true, Defaults: client.Write{Overwrite: true}})
	err := importer.Run(t.Context(), c, rows, importer.Options{}, func(batch []importer.Outcome) {
		for _, row := range batch {
			got = append(got, fmt.Sprint(row.Line, row.Err == nil))
		}
	})
	if want := "[2 true 3 false 4 false 5 true 6 false]"; err != nil || fmt.Sprint(got) != want || versions(t, c) != 2 {
		t.Errorf("got %v (%v), want %s", got, err, want)
	}
}
