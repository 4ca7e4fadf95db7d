package node

import (
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/sched/cpu"
)

// TuneProcess sets up the runtime for a process that runs one node on that many cores, with that much cache.
func TuneProcess(cores int, cacheBytes int64) {
	tuneCollector(cacheBytes)
	cpu.Own(cores)
	budget.FollowQuota(cores)
}
