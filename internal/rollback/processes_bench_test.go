//go:build unix

package rollback_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/tools/local"
	"github.com/harbor-mutual/recant/recantpb"
)

// These benchmarks run on node processes:
//
//	go test ./internal/rollback -run '^$' -bench Processes -benchtime 1x -recant $PWD/recant -nodes 24 -groups 144 -size 1000000
var (
	program   = flag.String("recant", "", "the program for the benchmarks on processes")
	nodeCount = flag.Int("nodes", 3, "their nodes")
	groups    = flag.Int("groups", 12, "their groups")
	size      = flag.Int("size", 200_000, "their conflicts, or targets")
	basePort  = flag.Int("port", 0, "their first port")
	later     = flag.Int("later", 0, "the changes that follow a job and its scans, so that its trace searches")
	profiles  = flag.String("profiles", "", "a folder for the nodes' profiles of the first seconds of each undo")
)

// processes is a cluster of them, and an operator.
type processes struct {
	*local.Cluster
	*client.Client
}

func startProcesses(b *testing.B) processes {
	if *program == "" {
		b.Skip("it needs -recant")
	}
	nodes, err := local.Up(b.Context(), local.Options{
		Dir: b.TempDir(), Binary: *program, Nodes: *nodeCount, Groups: *groups, Zones: 3, BasePort: *basePort, NodeArgs: []string{"--pprof=127.0.0.1:0"},
	})
	must(b, err)
	b.Cleanup(func() {
		for _, n := range nodes.Nodes {
			_ = nodes.Kill(n.Name)
		}
	})
	c, err := client.Dial(b.Context(), client.Config{Addrs: nodes.Addrs(), Token: nodes.Token})
	must(b, err)
	b.Cleanup(func() { _ = c.Close() })
	return processes{nodes, c}
}

func must(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

// write makes n writes, in transactions of so many, and returns their versions.
func (p processes) write(b *testing.B, n, each int, nth func(i int) client.Write) []client.Version {
	const batch = 4000
	versions := make([]client.Version, n)
	var calls errgroup.Group
	calls.SetLimit(8)
	for first := 0; first < n; first += batch {
		calls.Go(func() (err error) {
			writes, transactions := make([]client.Write, min(batch, n-first)), []client.Transaction(nil)
			for i := range writes {
				if writes[i] = nth(first + i); i%each == 0 {
					transactions = append(transactions, client.Transaction{Writes: writes[i : i+each]})
				}
			}
			if each == 1 {
				for i, result := range p.Write(b.Context(), writes) {
					if versions[first+i] = result.Version; result.Err != nil {
						err = result.Err
					}
				}
				return err
			}
			for _, result := range p.CommitEach(b.Context(), transactions) {
				if result.Err != nil {
					err = result.Err
				}
			}
			return err
		})
	}
	must(b, calls.Wait())
	return versions
}

func patchBy(job, key string) client.Write {
	return client.Write{Op: client.OpPatch, Key: key, Value: fmt.Appendf(nil, `{"by":%q}`, job), Unconditional: true, Actor: job, Run: job}
}

func creation(key string, n int) client.Write {
	return client.Write{Op: client.OpPut, Key: key, Value: fmt.Appendf(nil, `{"n":%d,"holder":"somebody with a long name"}`, n), Actor: "import"}
}

// undo reports the time that it takes, and the nodes' CPU time: of all, and of the busiest.
func (p processes) undo(b *testing.B, job string) *recantpb.Rollback {
	defer p.profile(b)()
	before, began := p.cpu(b), time.Now()
	status, err := p.CreateRollback(b.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: job}})
	must(b, err)
	status, err = p.WaitRollback(b.Context(), status.GetId(), nil)
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds(), "s")
	var all, most float64
	for i, seconds := range p.cpu(b) {
		all, most = all+seconds-before[i], max(most, seconds-before[i])
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(all, "cpu-s")
	b.ReportMetric(most, "busiest-cpu-s")
	if testing.Verbose() {
		for _, n := range p.Nodes {
			log, _ := os.ReadFile(p.LogPath(n.Name))
			for _, phase := range regexp.MustCompile(status.GetId()+`.* ((phase|way)=.*)`).FindAllSubmatch(log, -1) {
				b.Logf("%s", phase[1])
			}
		}
	}
	return status
}

// profile begins one of every node, if that has been asked for.
func (p processes) profile(b *testing.B) (await func()) {
	var calls errgroup.Group
	for _, n := range p.Nodes {
		if *profiles == "" {
			break
		}
		calls.Go(func() error {
			log, _ := os.ReadFile(p.LogPath(n.Name))
			address := regexp.MustCompile(`profiles.*(127\.0\.0\.1:\d+)`).FindSubmatch(log)[1]
			file := filepath.Join(*profiles, path.Base(b.Name())+"-"+n.Name+".prof")
			return exec.CommandContext(b.Context(), "curl", "-sSo", file, string(address)+"/debug/pprof/profile?seconds=6").Run()
		})
	}
	return func() { must(b, calls.Wait()) }
}

func (p processes) cpu(b *testing.B) (seconds []float64) {
	status, err := p.Service().Status(b.Context(), &recantpb.StatusRequest{})
	must(b, err)
	for _, n := range status.GetNodes() {
		seconds = append(seconds, n.GetCpuS())
	}
	return seconds
}

// BenchmarkUnitsOnProcesses undoes a job's changes to four records of each customer, which it made singly or in transactions.
// A clerk has since edited one record in 100, a few of them many times.
func BenchmarkUnitsOnProcesses(b *testing.B) {
	const records = 4
	p := startProcesses(b)
	for _, way := range []struct {
		name string
		each int
	}{{"single", 1}, {"across", records}, {"single", 1}} {
		b.Run(way.name, func(b *testing.B) {
			job := fmt.Sprint("job", rand.Uint32())
			key := func(i int) string { return fmt.Sprintf("%s/%d/%07d", job, i%records, i/records) }
			p.write(b, *size, 1, func(i int) client.Write { return creation(key(i), i) })
			p.write(b, *size, way.each, func(i int) client.Write { return patchBy(job, key(i)) })
			busiest, edited := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, uint64(*size/records-1)), map[int]bool{}
			edits := make([]int, *size/100)
			for i := range edits {
				edits[i] = records * int(busiest.Uint64())
				edited[edits[i]] = true
			}
			p.write(b, len(edits), 1, func(i int) client.Write { return patchBy("clerk", key(edits[i])) })
			if counts, left := p.undo(b, job).GetCounts(), uint64(len(edited)*way.each); counts.GetConflict() != left || counts.GetReverted() != uint64(*size)-left {
				b.Fatalf("the counts are %v, with %d records edited", counts, len(edited))
			}
		})
	}
}

// BenchmarkScansOnProcesses undoes a job that changed one record in ten. A third as many reports were written since, each from one record,
// and a tenth of those were bad. They declare that by its version, by a scan of its key, or by a lookup of its field.
func BenchmarkScansOnProcesses(b *testing.B) {
	p := startProcesses(b)
	for _, way := range []string{"none", "scans", "lookups"} {
		b.Run(way, func(b *testing.B) {
			job := fmt.Sprint("job", rand.Uint32())
			key := func(i int) string { return fmt.Sprintf("%s/%010d", job, i) }
			p.write(b, *size, 1, func(i int) client.Write { return creation(key(10*i), 10*i) })
			bad := p.write(b, *size, 1, func(i int) client.Write { return patchBy(job, key(10*i)) })
			last, sources, derived := slices.Max(bad), make([]int, *size/3), uint64(0)
			for i := range sources {
				if sources[i] = 1 + rand.IntN(10**size-1); sources[i]%10 == 0 {
					derived++
				}
			}
			time.Sleep(time.Duration(len(sources))) // so that each has a moment of its own in the past
			p.write(b, len(sources), 1, func(i int) client.Write {
				report, n, asOf := creation(fmt.Sprintf("report/%s/%d", job, i), i), sources[i], last+client.Version(i)
				switch {
				case way == "scans":
					report.Scans = []client.ScanRange{{Prefix: job + "/", After: key(n - 1), Through: key(n), AsOf: asOf}}
				case way == "lookups":
					report.Scans = []client.ScanRange{{Prefix: job + "/", Field: "n", Equals: fmt.Sprint(n), AsOf: asOf}}
				case n%10 == 0:
					report.Reads = []client.Ref{{Key: key(n), Version: bad[n/10]}}
				}
				return report
			})
			p.write(b, *later, 1, func(i int) client.Write { return creation(fmt.Sprintf("later/%s/%d", job, i), i) })
			if counts := p.undo(b, job).GetCounts(); counts.GetDerived() != derived {
				b.Fatalf("the counts are %v, and %d are derived", counts, derived)
			}
		})
	}
}

// BenchmarkMarksOnProcesses times a plan that marks, until a thousand of its targets, evenly spread, all have their marks.
func BenchmarkMarksOnProcesses(b *testing.B) {
	p := startProcesses(b)
	key := func(i int) string { return fmt.Sprintf("policy/%010d", i) }
	p.write(b, *size, 1, func(i int) client.Write { return creation(key(i), i) })
	p.write(b, *size, 1, func(i int) client.Write { return patchBy("job", key(i)) })
	sample := &recantpb.GetRequest{}
	for i := range 1000 {
		sample.Keys = append(sample.Keys, key(i**size/1000))
	}
	for range 3 {
		b.Run("plan", func(b *testing.B) {
			began := time.Now()
			plan, err := p.CreateRollback(b.Context(), &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "job"}, DryRun: true, Mark: true})
			must(b, err)
			_, err = p.WaitRollback(b.Context(), plan.GetId(), nil)
			must(b, err)
			read, err := p.Service().Get(b.Context(), sample)
			must(b, err)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(time.Since(began).Seconds(), "s")
			for _, r := range read.GetRecords() {
				if !slices.Contains(r.GetOpenConflicts(), plan.GetId()) {
					b.Fatalf("%v has no mark", r)
				}
			}
			_, err = p.ControlRollback(b.Context(), plan.GetId(), recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL)
			must(b, err)
		})
	}
}

// BenchmarkListOnProcesses reads a whole conflict list through each interface, and again while a sixth of the nodes are stopped for 100 ms in every 120.
// Half of the conflicts are edited, and half derived.
func BenchmarkListOnProcesses(b *testing.B) {
	p, n := startProcesses(b), *size/2
	key := func(i int) string { return fmt.Sprintf("policy/%010d", i) }
	p.write(b, 2*n, 1, func(i int) client.Write { return creation(key(i), i) })
	bad := p.write(b, 2*n, 1, func(i int) client.Write { return patchBy("job", key(i)) })
	p.write(b, 2*n, 1, func(i int) client.Write {
		if i%2 == 0 {
			return patchBy("clerk", key(i))
		}
		letter := creation("letter/"+key(i), i)
		letter.Reads = []client.Ref{{Key: key(i), Version: bad[i]}}
		return letter
	})
	id, home := p.undo(b, "job").GetId(), p.Nodes[0]
	c, err := client.Dial(b.Context(), client.Config{Addrs: []string{home.GRPC}, Token: p.Token})
	must(b, err)
	defer c.Close()
	run := func(b *testing.B, name string, args ...string) []byte {
		cmd := exec.CommandContext(b.Context(), name, args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "RECANT_DIR="+p.Dir, "PYTHONPATH=../../python"), os.Stderr
		out, err := cmd.Output()
		must(b, err)
		return out
	}
	commandLine := func(format string) func(*testing.B) int {
		return func(b *testing.B) int {
			return bytes.Count(run(b, *program, "conflicts", "list", id, "--format", format), []byte("open"))
		}
	}
	ways := []struct {
		name string
		list func(*testing.B) (rows int)
	}{
		{"go", func(b *testing.B) (rows int) {
			last := ""
			for row, err := range c.Conflicts(b.Context(), &recantpb.ListConflictsRequest{Id: id}) {
				if err != nil || row.GetKey() <= last {
					b.Fatalf("%q follows %q: %v", row.GetKey(), last, err)
				}
				rows, last = rows+1, row.GetKey()
			}
			return rows
		}},
		{"grpc", func(b *testing.B) (rows int) {
			for req := (&recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows}); rows == 0 || req.Cursor != ""; {
				page, err := c.ConflictsPage(b.Context(), req)
				must(b, err)
				rows, req.Cursor = rows+len(page.GetConflicts()), page.GetCursor()
			}
			return rows
		}},
		{"http", func(b *testing.B) (rows int) {
			for cursor := ""; ; {
				req, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, home.HTTP+"/v1/rollbacks/"+id+"/conflicts?limit=10000"+cursor, nil)
				req.Header.Set("Authorization", "Bearer "+p.Token)
				resp, err := http.DefaultClient.Do(req)
				must(b, err)
				page, err := io.ReadAll(resp.Body)
				must(b, err)
				_ = resp.Body.Close()
				_, next, more := bytes.Cut(page[bytes.LastIndexByte(page, ']')+1:], []byte(`"cursor":"`))
				if rows += bytes.Count(page, []byte("open")); !more {
					return rows
				}
				cursor = "&cursor=" + url.QueryEscape(string(next[:bytes.IndexByte(next, '"')]))
			}
		}},
		{"csv", commandLine("csv")}, {"json", commandLine("json")},
		{"python", func(b *testing.B) int {
			const script = "import recant, sys; print(sum(1 for _ in recant.Client(sys.argv[1], sys.argv[2]).conflicts(sys.argv[3])), end='')"
			rows, _ := strconv.Atoi(string(run(b, "python3", "-c", script, home.HTTP, p.Token, id)))
			return rows
		}},
	}
	for _, weather := range []string{"calm", "slow"} {
		if weather == "slow" {
			defer p.slowDown()()
		}
		for _, way := range ways {
			b.Run(weather+"/"+way.name, func(b *testing.B) {
				began := time.Now()
				if rows := way.list(b); rows != 2*n {
					b.Fatalf("%d conflicts", rows)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(2*n)/time.Since(began).Seconds(), "rows/s")
			})
		}
	}
}

// slowDown spares the first node.
func (p processes) slowDown() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var stopping sync.WaitGroup
	for i := 5; i < len(p.Nodes); i += 6 {
		stopping.Go(func() {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				_ = p.Signal(p.Nodes[i].Name, syscall.SIGSTOP)
				wait.Sleep(ctx, 100*time.Millisecond)
				_ = p.Signal(p.Nodes[i].Name, syscall.SIGCONT)
			}
		})
	}
	return func() { cancel(); stopping.Wait() }
}
