package records

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
	"github.com/harbor-mutual/recant/recantpb"
)

var benchRecords = flag.Int("records", 300_000, "the records of BenchmarkWork, at Harbor's sizes")

// A shape is a kind of traffic.
type shape struct {
	name string
	data policy.Data
	// There are fewer times fewer records, and each is padded by that many bytes.
	fewer, padding int
	// batch is one group's share of a job's call. After each, people make singles edits.
	batch, singles int
	// reads is how many versions each write declares. At zero it follows the Harbor mix.
	reads int
	// puts sends whole values, and scattered keys have no order and are long.
	puts, scattered bool
}

var shapes = []shape{
	{name: "harbor", data: policy.Seed(1), fewer: 1, batch: 83, singles: 4},
	{name: "singles", data: policy.Seed(1), fewer: 1, singles: 83},
	{name: "puts", data: policy.Seed(1), fewer: 1, batch: 83, singles: 4, puts: true},
	{name: "small", data: policy.Small(1), fewer: 1, batch: 83, singles: 4},
	{name: "large", data: policy.Seed(1), fewer: 30, padding: 100_000, batch: 10, singles: 1},
	{name: "scattered", data: policy.Seed(1), fewer: 1, batch: 83, singles: 4, scattered: true},
	{name: "reads", data: policy.Seed(1), fewer: 1, batch: 83, singles: 4, reads: 20},
}

// The parts of the work that are timed.
const (
	reading = iota
	checking
	judging
	applying
	checkpointing
	partCount
)

var partNames = [partCount]string{"read", "check", "judge", "apply", "checkpoint"}

// workbench does all that one group's leader and one follower do for a change, short of sending anything.
type workbench struct {
	shape
	*rand.Rand
	b          *testing.B
	replicas   [2]*store.Group
	stores     [2]*store.Store
	writer     *store.Writer
	now        hlc.Timestamp
	keys       []string
	versions   []uint64
	waiting    [][]int // batches that have been read, so that their values have left the processor's caches when they are written
	spent      [partCount]time.Duration
	logBytes   int
	sinceCheck int
	memory     []byte
}

func (w *workbench) check(err error) {
	if err != nil {
		w.b.Fatal(err)
	}
}

// timed counts the thread's CPU time, which other work on the machine changes less than the clock's.
func (w *workbench) timed(part int, work func()) {
	began := w.cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	w.spent[part] += w.cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - began
}

func (w *workbench) cpuTime(clock int32) time.Duration {
	var spent unix.Timespec
	w.check(unix.ClockGettime(clock, &spent))
	return time.Duration(spent.Nano())
}

func newWorkbench(b *testing.B, s shape) *workbench {
	w := &workbench{shape: s, b: b, Rand: rand.New(rand.NewPCG(1, 1)), now: 1_800_000_000e9}
	for i := range w.stores {
		var err error
		w.stores[i], err = store.Open(vfs.Default, b.TempDir(), []cluster.GroupID{0}, store.Options{CacheBytes: 4 << 30, Unpaced: true, ActiveFormat: newestFormat})
		w.check(err)
		b.Cleanup(func() { w.check(w.stores[i].Close()) })
		w.replicas[i] = w.stores[i].Group(0)
	}
	w.commit(nil)
	w.writer = w.replicas[0].NewWriter()
	w.versions = make([]uint64, *benchRecords/s.fewer)
	var items []int
	for n := range w.versions {
		key := fmt.Sprintf("policy/%08d", 6*n+w.IntN(6))
		if s.scattered {
			key = fmt.Sprintf("tenants/%016x/policies/%016x%016x", w.Uint64N(100), w.Uint64(), w.Uint64())
		}
		w.keys = append(w.keys, key)
		if items = append(items, n); len(items) == max(s.batch, 50) || n == len(w.versions)-1 {
			w.write("importer", items)
			items = items[:0]
		}
	}
	w.checkpoint()
	return w
}

func (w *workbench) commit(fragment []byte) {
	w.logBytes, w.sinceCheck = w.logBytes+len(fragment), w.sinceCheck+len(fragment)
	w.timed(applying, func() {
		for _, g := range w.replicas {
			w.check(g.Apply(g.Applied().Index+1, 1, fragment))
		}
	})
	if w.sinceCheck > *benchRecords*256 { // a node with a million records takes one after 256 MiB
		w.checkpoint()
	}
}

func (w *workbench) checkpoint() {
	w.sinceCheck = 0
	w.timed(checkpointing, func() {
		for _, s := range w.stores {
			w.check(s.Checkpoint())
		}
	})
}

func (w *workbench) keysOf(items []int) []string {
	keys := make([]string, len(items))
	for i, n := range items {
		keys[i] = w.keys[n]
	}
	return keys
}

// read takes each list of items as a call of its own.
func (w *workbench) read(calls ...[]int) {
	g, keys := w.replicas[0], make([][]string, len(calls))
	for i, items := range calls {
		keys[i] = w.keysOf(items)
	}
	w.timed(reading, func() {
		for _, keys := range keys {
			var scratch Scratch
			batch := g.Batch(keys)
			var wave store.Wave
			wave.ToRead(batch)
			wave.Read()
			for i := range keys {
				_, err := batch.Newest((&projector{room: scratch.room}).keep, i)
				w.check(err)
			}
			scratch.Release()
		}
	})
}

func (w *workbench) writeOf(actor string, n int) *recantpb.Write {
	write := &recantpb.Write{Key: w.keys[n], Actor: actor, Run: "run of " + actor, Op: recantpb.Op_OP_PUT, IfVersion: w.versions[n]}
	start, edit := len(w.memory), policy.Edit(w.Uint32())
	if w.versions[n] != 0 && !w.puts {
		write.Op, w.memory = recantpb.Op_OP_PATCH, w.data.AppendPatch(w.memory, uint32(n), edit)
	} else {
		record, _ := w.data.Apply(nil, w.data.Record(uint32(n)), uint32(n), edit)
		w.memory = record.AppendJSON(w.memory)
		for more := uint32(n); len(w.memory)-start < w.padding; more += 1 << 20 {
			record = w.data.Record(more)
			w.memory = append(record.AppendJSON(fmt.Appendf(w.memory[:len(w.memory)-1], `,"rider%d":`, more)), '}')
		}
	}
	write.Value = w.memory[start:]
	reads := w.reads
	if reads == 0 && w.IntN(100) < 30 {
		reads = 1 + w.IntN(2)*w.IntN(4)
	}
	for range reads {
		if source := w.IntN(len(w.keys)); w.versions[source] != 0 {
			write.Reads = append(write.Reads, &recantpb.Ref{Key: w.keys[source], Version: w.versions[source]})
		}
	}
	return write
}

func (w *workbench) write(actor string, items []int) {
	w.memory = w.memory[:0]
	writes, keys := make([]*recantpb.Write, len(items)), w.keysOf(items)
	for i, n := range items {
		writes[i] = w.writeOf(actor, n)
	}
	w.timed(checking, func() {
		for _, write := range writes {
			_, err := jsondoc.Compact(write.Value)
			w.check(err)
		}
	})
	w.now += hlc.Timestamp(w.IntN(1_000_000))
	var fragment []byte
	w.timed(judging, func() {
		g := w.replicas[0]
		batch := g.Batch(keys)
		var wave store.Wave
		if len(keys) == 1 {
			wave.ToRead(batch)
			g.PrefetchRevisions(keys)
		} else {
			wave.ToWrite(batch)
			wave.Read()
		}
		w.writer.Begin(w.now)
		j := newJudge(w.writer, "service", &Outcomes{writer: w.writer, group: g, clock: clock})
		defer j.release()
		for i, write := range writes {
			batch.FetchValue(i + 1)
			id := w.Uint64()
			write.IdempotencyKey = singleUseKey
			version, rejection, err := j.write(write, requestIDs{id, id})
			if err != nil || rejection != nil {
				w.b.Fatal(rejection, err)
			}
			w.versions[items[i]] = uint64(version)
		}
		fragment, _ = w.writer.Commit()
	})
	w.commit(fragment)
}

func (w *workbench) run(changes int) (made int) {
	const batchesInFlight = 32
	for ; made < changes; made += w.batch + w.singles {
		if w.batch > 0 {
			items, others := make([]int, w.batch), make([]int, w.batch*2/5)
			for i, first := 0, w.IntN(len(w.keys)-w.batch); i < w.batch; i++ {
				items[i] = first + i
			}
			for i := range others {
				others[i] = w.IntN(len(w.keys))
			}
			w.read(others, items)
			if w.waiting = append(w.waiting, items); len(w.waiting) > batchesInFlight {
				w.write(fmt.Sprintf("job-%03d", w.IntN(600)), w.waiting[0])
				w.waiting = w.waiting[1:]
			}
		}
		for range w.singles {
			calls := make([][]int, 10)
			for i := range calls {
				calls[i] = []int{w.IntN(len(w.keys))}
			}
			w.read(calls...)
			w.write(fmt.Sprintf("staff-%05d", w.IntN(40_000)), calls[0])
		}
	}
	return made
}

func (w *workbench) otherThreadsTime() time.Duration {
	return w.cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) - w.cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
}

// BenchmarkWork gives the CPU time of one change on three replicas, by part, with far more records than the
// processor's caches hold. The background is compaction, writeback and garbage collection. Run it with -benchtime=2000000x.
func BenchmarkWork(b *testing.B) {
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			if b.N == 1 {
				return // the trial run would load everything for nothing
			}
			w := newWorkbench(b, s)
			w.spent, w.logBytes = [partCount]time.Duration{}, 0
			stored, began := w.stores[1].StoredBytes(), w.otherThreadsTime()
			changes := w.run(b.N / s.fewer)
			background := w.otherThreadsTime() - began
			w.spent[applying], w.spent[checkpointing], background = w.spent[applying]*3/2, w.spent[checkpointing]*3/2, background*3/2
			report := func(total int64, unit string) { b.ReportMetric(float64(total)/float64(changes), unit) }
			total := background
			for part, spent := range w.spent {
				report(int64(spent), partNames[part]+"-ns")
				total += spent
			}
			report(int64(background), "background-ns")
			report(int64(total), "ns/op")
			report(int64(w.logBytes), "log-B")
			report(int64(w.stores[1].StoredBytes()-stored), "disk-B")
		})
	}
}

var (
	clock = hlc.NewClock()
	// singleUseKey has writes judged as the Go client's are.
	singleUseKey = append([]byte(recantpb.SingleUsePrefix), make([]byte, recantpb.SingleUseKeyBytes)...)[:recantpb.SingleUseKeyBytes]
)

func newestFormat() cluster.Format { return cluster.Supported.Newest }
