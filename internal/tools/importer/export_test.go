package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
)

func TestImportingAnExportLosesNoEditWhileANodeFails(t *testing.T) {
	const rows, clerks = 24_000, 4
	cluster := nodetest.Start(t, 3)
	c := cluster.Dial()
	keys, writes := make([]string, rows), make([]client.Write, rows)
	for i := range rows {
		keys[i] = fmt.Sprint("k/", i)
		writes[i] = client.Write{Op: client.OpPut, Key: keys[i], Value: []byte(`{}`)}
	}
	var file strings.Builder
	file.WriteString("key,version,value\n")
	for i, result := range c.Write(t.Context(), writes) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		fmt.Fprintf(&file, `%s,%s,"{""imported"":1}"`+"\n", keys[i], result.Version)
	}

	// Each clerk has its own keys, and has edited some before the import begins.
	edited := make([]bool, rows)
	edit := func(rng *rand.Rand, clerk int) {
		i := rng.IntN(rows/clerks)*clerks + clerk
		result := c.Write(t.Context(), []client.Write{{Op: client.OpPatch, Key: keys[i], Value: []byte(`{"edited":1}`), Unconditional: true}})
		edited[i] = edited[i] || result[0].Err == nil
	}
	var begun, editing sync.WaitGroup
	done := make(chan struct{})
	begun.Add(clerks)
	for clerk := range clerks {
		editing.Go(func() {
			rng := rand.New(rand.NewPCG(1, uint64(clerk)))
			edit(rng, clerk)
			begun.Done()
			for {
				select {
				case <-done:
					return
				default:
					edit(rng, clerk)
				}
			}
		})
	}
	begun.Wait()
	var outcomes []importer.Outcome
	kill := sync.OnceFunc(func() { cluster.Kill(0) })
	export := intake.NewFile(strings.NewReader(file.String()), intake.Options{Skipping: true, Defaults: client.Write{Overwrite: true}})
	err := importer.Run(t.Context(), c, export, importer.Options{}, func(batch []importer.Outcome) {
		outcomes = append(outcomes, batch...)
		kill()
	})
	close(done)
	editing.Wait()
	if err != nil || len(outcomes) != rows {
		t.Fatalf("%d rows were reported (%v)", len(outcomes), err)
	}

	records, err := c.GetMany(t.Context(), keys)
	if err != nil {
		t.Fatal(err)
	}
	refused := 0
	for i, record := range records {
		hasEdit, hasRow := strings.Contains(string(record.Value), "edited"), strings.Contains(string(record.Value), "imported")
		switch err := outcomes[i].Err; {
		case edited[i] && !hasEdit:
			t.Fatalf("%s lost its edit, and is %s", record.Key, record.Value)
		case client.CodeOf(err) == client.CodeVersionMismatch && hasEdit:
			refused++
		case err != nil || !hasRow:
			t.Fatalf("%s is %s after %v", record.Key, record.Value, err)
		}
	}
	if refused < clerks {
		t.Errorf("only %d rows were refused", refused)
	}
}
