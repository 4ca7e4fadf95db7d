package budget

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A container with a CPU quota sees idle cores until it has used up a period, usually 100 ms, and is then
// stopped, people's requests included, until the next. So turns beyond their reserves wait while the
// process is ahead of quotaPart of its quota.
const (
	quotaPart = 0.92
	// quotaSaves is the unused time that is kept, and longestQuotaDebt the most that is remembered.
	quotaSaves, longestQuotaDebt = 5 * time.Millisecond, 20 * time.Millisecond
	// A running container's quota can be changed.
	rereadQuotaEvery = time.Second
)

// processQuota is nil while the process has none.
var processQuota atomic.Pointer[quota]

// FollowQuota holds the spare time of all budgets in this process to its container's CPU quota, for as long as it runs,
// and that of exports to a part of its cores.
func FollowQuota(cores int) {
	exportsQuota.Store(newQuota(exportsPart*float64(cores), readProcessCPU))
	go func() {
		for last := 0.0; ; time.Sleep(rereadQuotaEvery) {
			switch allowed := quotaCores(os.DirFS("/")); allowed {
			case last:
			case 0:
				last = 0
				processQuota.Store(nil)
			default:
				last = allowed
				processQuota.Store(newQuota(quotaPart*allowed, readProcessCPU))
			}
		}
	}()
}

type quota struct {
	processCPU func() time.Duration

	mu      sync.Mutex
	income  allowance
	charged time.Duration
	at      time.Time // of the last charge
}

func newQuota(cores float64, processCPU func() time.Duration) *quota {
	return &quota{processCPU: processCPU, income: allowance{cores: cores, saves: quotaSaves}, charged: processCPU(), at: time.Now()}
}

// wait returns how long the process would have to stand still to be within its quota. A nil one has no wait.
func (q *quota) wait() time.Duration {
	if q == nil {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if now.Sub(q.at) >= turnLength {
		used := q.processCPU()
		q.income.charge(q.at, used-q.charged) // it was earning all the while
		q.charged, q.at = used, now
		q.income.forgive(now, longestQuotaDebt)
	}
	return max(0, q.income.debt(now))
}

// quotaCores returns the tightest quota of this process's control group and those above it, or zero for none.
// It looks where both versions of control groups are usually mounted. A container may see its own group as the root.
func quotaCores(root fs.FS) (least float64) {
	read := func(name ...string) string {
		content, _ := fs.ReadFile(root, path.Join(name...)) // a file that is not there sets no quota
		return strings.TrimSpace(string(content))
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // its number, its controllers, and its path
		if len(fields) < 3 {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			var limit, period string
			if fields[1] == "" {
				limit, period, _ = strings.Cut(read("sys/fs/cgroup", group, "cpu.max"), " ")
			} else if slices.Contains(strings.Split(fields[1], ","), "cpu") {
				limit, period = read("sys/fs/cgroup/cpu", group, "cpu.cfs_quota_us"), read("sys/fs/cgroup/cpu", group, "cpu.cfs_period_us")
			}
			if cores := ratio(limit, period); cores > 0 && (least == 0 || cores < least) {
				least = cores
			}
			if group == "/" {
				break
			}
		}
	}
	return least
}

// ratio is zero unless both are whole numbers above zero. No limit is written as "max" or -1.
func ratio(limit, period string) float64 {
	l, limitErr := strconv.ParseUint(limit, 10, 64)
	p, periodErr := strconv.ParseUint(period, 10, 64)
	if limitErr != nil || periodErr != nil || p == 0 {
		return 0
	}
	return float64(l) / float64(p)
}
