package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"
)

func TestTheQuotaIsTheTightestOfTheControlGroups(t *testing.T) {
	const self, v1, v2 = "proc/self/cgroup", "sys/fs/cgroup/cpu/", "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		files map[string]string
		want  float64
	}{
		"no control groups": {nil, 0},
		"no limit":          {map[string]string{self: "0::/\n", v2 + "cpu.max": "max 100000\n"}, 0},
		"a container":       {map[string]string{self: "0::/\n", v2 + "cpu.max": "150000 100000\n"}, 1.5},
		"a tighter parent":  {map[string]string{self: "0::/a/b\n", v2 + "a/b/cpu.max": "400000 100000\n", v2 + "a/cpu.max": "50000 100000\n"}, 0.5},
		"version 1, its group mounted as the root": {map[string]string{
			self: "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/\n", v1 + "cpu.cfs_quota_us": "200000\n", v1 + "cpu.cfs_period_us": "100000\n",
		}, 2},
		"version 1, no limit": {map[string]string{self: "1:cpu:/\n", v1 + "cpu.cfs_quota_us": "-1\n", v1 + "cpu.cfs_period_us": "100000\n"}, 0},
		"nonsense":            {map[string]string{self: "x\n0::../..\n", v2 + "cpu.max": "1 0"}, 0},
	} {
		root := fstest.MapFS{}
		for file, content := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(content)}
		}
		if got := quotaCores(root); got != c.want {
			t.Errorf("%s: %v cores, want %v", name, got, c.want)
		}
	}
}

func TestExportsStayWithinAQuotaAndUseMostOfIt(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const cores, period = 2, 100 * time.Millisecond
		var cpu atomic.Int64
		processQuota.Store(newQuota(quotaPart*cores, func() time.Duration { return time.Duration(cpu.Load()) }))
		defer processQuota.Store(nil)
		b, end := simulated(cores), time.Now().Add(runLength)
		b.classes[Export].reserve.paidTo = time.Now() // it has nothing saved up, which no quota would hold back
		var all sync.WaitGroup
		for range 2 * cores {
			all.Go(func() {
				for job := b.Start(Export, ""); time.Now().Before(end); {
					cpu.Add(int64(2 * b.computeFor(t.Context(), job, itemLength))) // as much again to encode and send
				}
			})
		}
		for time.Now().Before(end) {
			before := cpu.Load()
			time.Sleep(period)
			if used := time.Duration(cpu.Load() - before); used > cores*period || used < cores*period*3/4 {
				t.Errorf("they took %v of a period's %v", used, cores*period)
				break
			}
		}
		all.Wait()
	})
}

func TestBatchesKeepAReserveWhenPeopleUseUpTheQuota(t *testing.T) {
	bubble(t, func(t *testing.T) {
		began := time.Now()
		processQuota.Store(newQuota(quotaPart, func() time.Duration { return time.Since(began) }))
		defer processQuota.Store(nil)
		b := simulated(2)
		if worked, want := b.work(t, b.Start(batch, ""))[0], reserveOf(b, batch); !near(worked, want) {
			t.Errorf("they worked for %v, not %v", worked, want)
		}
	})
}

func TestExportsLeaveRoomOnlyOnANodeWithTraffic(t *testing.T) {
	for _, c := range []struct {
		class   Class
		traffic bool
		part    float64
	}{{Export, true, exportsPart}, {Export, false, 1}, {Query, true, 1}} {
		bubble(t, func(t *testing.T) {
			var cpu atomic.Int64
			exportsQuota.Store(newQuota(exportsPart, func() time.Duration { return time.Duration(cpu.Load()) }))
			defer exportsQuota.Store(nil)
			b, end := simulated(1), time.Now().Add(runLength)
			for job := b.Start(c.class, ""); time.Now().Before(end); {
				if c.traffic {
					b.NoteTraffic()
				}
				cpu.Add(int64(b.computeFor(t.Context(), job, itemLength)))
			}
			if got, want := time.Duration(cpu.Load()), time.Duration(c.part*float64(runLength)); !near(got, want) {
				t.Errorf("%+v: it worked for %v, not %v", c, got, want)
			}
		})
	}
}
