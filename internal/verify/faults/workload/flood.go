package workload

import (
	"context"
	"sync"
	"time"
)

const (
	// A node takes a queue for a burst, and refuses little, until it has lasted a second.
	floodLength, floodPause = 2 * time.Second, 4 * time.Second
	floodBatch, floodKeys   = 200, 50_000
)

// flood keeps more batches in flight than the nodes will queue. Its values are small, to spare the record's memory.
func (c *caller) flood(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	end := time.Now().Add(floodLength)
	for range c.Mix.Flood {
		job := c.newCaller(c.door)
		jobs.Go(func() {
			for time.Now().Before(end) && job.rest(ctx, retryPause) {
				job.editRange(ctx, "flood", floodBatch, floodKeys, 0)
			}
		})
	}
}
