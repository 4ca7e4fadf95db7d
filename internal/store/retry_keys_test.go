package store

import (
	"fmt"
	"testing"
)

func TestMissingRetryRowsAreMostlyKnownWithoutTheDB(t *testing.T) {
	for _, rows := range []int{20, fewRetryKeys - 1, fewRetryKeys, 3 * fewRetryKeys} {
		fs := newDisk(t)
		g := openStore(t, fs, tiny).Group(testGroups[0])
		w := g.NewWriter()
		w.Begin(0)
		check(t, w.RaiseRetryHorizon(1)) // its row sorts last
		for i := range rows {
			w.SetRow(Retries, fmt.Sprint(i), []byte("outcome"))
		}
		fragment, _ := w.Commit()
		check(t, g.Apply(1, 1, fragment))
		check(t, g.store.Checkpoint())
		copied := openStore(t, newDisk(t), tiny).Group(g.id)
		check(t, copied.Import(exportFor(t, g, copied), 0))
		restarted := openStore(t, newDice(1).crash(fs), tiny).Group(g.id)

		for name, g := range map[string]*Group{"original": g, "copied": copied, "restarted": restarted} {
			for i := range rows {
				same(t, name, string(must(g.Row(Retries, fmt.Sprint(i)))(t)), "outcome")
			}
			const missing = 1000
			reads := 0
			for i := range missing {
				if _, known := g.recent(Retries.rowKey(fmt.Sprint(rows + i))); !known {
					reads++
				}
			}
			if rows < fewRetryKeys && reads > missing/20 {
				t.Errorf("with %d rows, the %s group reads the DB for %d of %d that it lacks", rows, name, reads, missing)
			}
		}
	}
}
