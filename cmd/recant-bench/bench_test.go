package main

import (
	"os"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/tools/cli"
)

const asRecant = "RECANT_BENCH_TEST_AS_RECANT"

// TestMain lets this binary stand in for the program that is timed.
func TestMain(m *testing.M) {
	if os.Getenv(asRecant) != "" {
		os.Exit(cli.Main())
	}
	if err := os.Setenv(asRecant, "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func TestEachBenchmarkRunsAndPassesItsChecks(t *testing.T) {
	for args, lines := range map[string]int{
		"edits -records 50 -duration 50ms -runs separate:2,shared:4:uniform,shared-queued:4,shared-update:40,separate-update:8":                                                           6,
		"interfaces -records 400 -duration 0 -only ^(batch-500|snapshot-500|history-40-versions|scan-tenth|audit-person)/|^(get-100B|patch-100B|as-of-40-versions|create-100-reads)/[hg]": 32,
		"mixes -records 200 -jobs 2 -duration 0 -only ^(tiny|large-puts|blind|own-keys)/":                                                                                                 13,
		"transactions -customers 64 -duration 0 -rounds 1":                                                                                                                                8,
		"audits -versions 4 -alone 0 -duration 0 -pages 100 -rate 20000":                                                                                                                  15,
	} {
		t.Run(args[:5], func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			err := run(t.Context(), append(strings.Fields(args), "-recant", os.Args[0]), &out)
			if err != nil || strings.Count(out.String(), "\n") != lines {
				t.Errorf("%v\n%s", err, &out)
			}
		})
	}
}

func TestWrongRowsAreCaught(t *testing.T) {
	a, b := row{"a", 1, []byte("1")}, row{"b", 2, []byte("2")}
	want := []stored{{key: "a", version: 1, hash: xxhash.Sum64(a.Value)}, {key: "b", version: 2, hash: xxhash.Sum64(b.Value)}}
	for i, rows := range [][]row{{a, b}, {a}, {b, a}, {a, b, b}, {a, {"b", 3, b.Value}}, {a, {"b", 2, a.Value}}} {
		_, err := expect(want, func(visit func(row)) error {
			for _, r := range rows {
				visit(r)
			}
			return nil
		})
		if (err == nil) != (i == 0) {
			t.Errorf("%v: %v", rows, err)
		}
	}
}
