package client_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/client"
)

// BenchmarkCalls drives three real nodes in this process, so its allocations include theirs.
func BenchmarkCalls(b *testing.B) {
	const records, batch = 20_000, 500
	_, c := startReal(b)
	keys, puts, patches := make([]string, records), make([]client.Write, records), make([]client.Write, records)
	for i := range keys {
		keys[i] = fmt.Sprint("policy/", i)
		puts[i] = overwrite(keys[i], fmt.Sprintf(`{"n":0,"text":%q}`, strings.Repeat(keys[i], 170)))
		patches[i] = client.Write{Op: client.OpPatch, Key: keys[i], Value: []byte(`{"n":1}`), Unconditional: true}
	}
	write := func(writes []client.Write) error {
		for _, result := range c.Write(b.Context(), writes) {
			if result.Err != nil {
				return result.Err
			}
		}
		return nil
	}
	wantCode(b, write(puts), 0)
	get := func(at, n int) error {
		_, err := c.GetMany(b.Context(), keys[at:at+n])
		return err
	}
	patch := func(at, n int) error { return write(patches[at : at+n]) }

	for _, load := range []struct {
		name           string
		call           func(at, n int) error
		callers, items int
	}{
		{"get", get, 1, 1}, {"get", get, 256, 1}, {"get", get, 16, batch},
		{"patch", patch, 1, 1}, {"patch", patch, 256, 1}, {"patch", patch, 16, batch},
	} {
		b.Run(fmt.Sprintf("%s/callers=%d/items=%d", load.name, load.callers, load.items), func(b *testing.B) {
			var next atomic.Int64
			var callers sync.WaitGroup
			for range load.callers {
				callers.Go(func() {
					for call := int(next.Add(1)); call <= b.N; call = int(next.Add(1)) {
						if err := load.call(call*load.items%records, load.items); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(b.N*load.items)/b.Elapsed().Seconds(), "items/s")
		})
	}
}
