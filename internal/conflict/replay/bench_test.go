package replay_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
)

// BenchmarkReplay settles the overcharges of RECANT_CUSTOMERS customers, of whom a few were charged far more often than the rest, on three
// nodes in this process. A clerk reads and saves meanwhile. Run it with -benchtime 1x.
func BenchmarkReplay(t *testing.B) {
	customers, _ := strconv.Atoi(cmp.Or(os.Getenv("RECANT_CUSTOMERS"), "20000"))
	for _, language := range []string{"go", "python"} {
		t.Run(language, func(t *testing.B) {
			b := open(t, 3)
			charges, conflicts := b.badDay(customers)
			id := b.undo("bad")
			b.wantOpen(id, uint64(conflicts))
			stop := b.clerk()
			time.Sleep(3 * time.Second)
			reads, saves := stop()
			t.ReportMetric(reads, "idle-read-p99-ms")
			t.ReportMetric(saves, "idle-save-p99-ms")
			for _, dry := range []bool{true, false} {
				stop, began := b.clerk(), time.Now()
				if language == "go" {
					b.replay(id, functions, client.ReplayOptions{DryRun: dry}, conflicts, "")
				} else {
					script := exec.CommandContext(b.ctx, "python3", "testdata/replay.py", "http://"+b.cluster.Layout.Nodes[0].HTTP, id, fmt.Sprint(dry), fmt.Sprint(conflicts))
					script.Env, script.Stderr = append(os.Environ(), "RECANT_TOKEN="+b.cluster.Token, "PYTHONPATH=../../../python", "PYTHONDONTWRITEBYTECODE=1"), os.Stderr
					b.must(script.Run())
				}
				rate := float64(conflicts) / time.Since(began).Seconds()
				if reads, saves := stop(); dry {
					t.ReportMetric(rate, "dry-conflicts/s")
				} else {
					t.ReportMetric(rate, "settled/s")
					t.ReportMetric(reads, "read-p99-ms")
					t.ReportMetric(saves, "save-p99-ms")
				}
			}
			b.wantOpen(id, 0)
			for found, err := range b.Scan(b.ctx, client.ScanQuery{Prefix: "account/"}) {
				if want := fmt.Sprintf("%.2f", float64(100_000-1010*charges[found.Key])/100); err != nil || string(found.Value) != want {
					t.Fatalf("%s is %s (%v), want %s", found.Key, found.Value, err, want)
				}
			}
		})
	}
}

// badDay charges everybody once, half of them twice, and so on, down to one customer 200 times.
func (b books) badDay(customers int) (charges map[string]int, conflicts int) {
	names := make([]string, customers)
	for i := range names {
		names[i] = fmt.Sprintf("%08x-%d", rand.Uint32(), i)
	}
	putAll := func(prefix, value, run string, over []client.Result) []client.Result {
		writes := make([]client.Write, customers)
		for i := range writes {
			if writes[i] = (client.Write{Op: client.OpPut, Key: prefix + names[i], Value: []byte(value), Run: run}); over != nil {
				writes[i].IfVersion = over[i].Version
			}
		}
		results := b.Write(b.ctx, writes)
		for _, r := range results {
			b.must(r.Err)
		}
		return results
	}
	accounts, premiums := putAll("account/", "1000.00", "", nil), putAll("premium/", "101.00", "bad", putAll("premium/", "10.10", "", nil))
	charges, conflicts = map[string]int{}, customers
	for line := range 200 {
		all := make([]client.Transaction, max(customers/((line+1)*(line+1)), 1))
		for i := range all {
			args, _ := json.Marshal(payment{names[i], fmt.Sprint(line)})
			all[i] = client.Transaction{Intent: &client.Intent{Name: "charge", Args: args}, Checks: []client.Ref{{Key: "premium/" + names[i], Version: premiums[i].Version}}, Writes: []client.Write{
				{Op: client.OpPut, Key: "account/" + names[i], Value: fmt.Appendf(nil, "%d.00", 1000-101*(line+1)), IfVersion: accounts[i].Version},
				{Op: client.OpPut, Key: fmt.Sprint("ledger/", names[i], "/", line), Value: []byte("101.00")},
			}}
		}
		for i, done := range b.CommitEach(b.ctx, all) {
			b.must(done.Err)
			accounts[i].Version, conflicts = done.Versions[0], conflicts+1
			charges["account/"+names[i]]++
		}
	}
	return charges, conflicts
}

// clerk begins a read and a save every 2 ms. stop returns the 99th percentile of each, in milliseconds.
func (b books) clerk() (stop func() (reads, saves float64)) {
	ctx, cancel := context.WithCancel(b.ctx)
	var calls sync.WaitGroup
	var mu sync.Mutex
	var took [2][]float64
	c := b.cluster.Dial()
	calls.Go(func() {
		for tick := time.Tick(2 * time.Millisecond); ctx.Err() == nil; <-tick {
			calls.Go(func() {
				key, began := fmt.Sprint("note/", rand.IntN(1000)), time.Now()
				_, err := c.Put(b.ctx, client.Write{Key: key, Value: []byte("1"), Overwrite: true})
				saved := time.Now()
				if _, readErr := c.Get(b.ctx, key); cmp.Or(err, readErr) != nil {
					b.Error(err, readErr)
				}
				mu.Lock()
				defer mu.Unlock()
				took[0], took[1] = append(took[0], time.Since(saved).Seconds()*1000), append(took[1], saved.Sub(began).Seconds()*1000)
			})
		}
	})
	return func() (float64, float64) {
		cancel()
		calls.Wait()
		slices.Sort(took[0])
		slices.Sort(took[1])
		return took[0][len(took[0])*99/100], took[1][len(took[1])*99/100]
	}
}
