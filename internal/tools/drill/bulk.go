package drill

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// bulkRecords is about 6 MB, which even among 50 nodes gives each a batch worth a message.
	bulkRecords = 2000
	// bulkForGroup is how many small records make a group's part of a call cost more than its messages do.
	bulkForGroup = 64
	// maxBulkCalls keeps what one part has in flight under half a gigabyte.
	maxBulkCalls = 64
	// historySlices keeps every session busy until the end, although the load's slices are much denser.
	historySlices = 256
	// sampledKeysAtOnce keeps the checker's search of a query's keys short.
	sampledKeysAtOnce = 100
)

// bulkSize returns how many records one call of a step with no set pace carries, where least is the usual number.
// Among many groups small records need more, but all the calls in flight hold under a quarter of the records.
func (d *drill) bulkSize(least int) int {
	if !d.Small {
		return least
	}
	most := min(bulkForGroup*d.report.Groups, recantpb.MaxBatchItems, d.Records/(4*maxBulkCalls))
	return max(least, most/chunkRecords*chunkRecords)
}

// tellFinished shows which machines a step has to wait for.
func (d *drill) tellFinished(step string) {
	if d.Parts > 1 {
		d.story.say("This part has finished %s", step)
	}
}

// inBulk calls work for each number from 0 up to n, as many at a time as jobs may run, and shows its progress.
func (d *drill) inBulk(ctx context.Context, what string, n int, work func(ctx context.Context, i int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(d.JobSessions, maxBulkCalls))
	var done atomic.Int64
	for i := 0; i < n && groupCtx.Err() == nil; i++ {
		group.Go(func() error {
			if now := int(done.Add(1)); 100*now/n > 100*(now-1)/n {
				d.story.showNow("%s: %d%%", what, 100*now/n)
			}
			return work(groupCtx, i)
		})
	}
	defer d.story.showNow("")
	if err := group.Wait(); err != nil {
		return err
	}
	d.tellFinished(what)
	return context.Cause(ctx)
}

func (d *drill) eachChunk(ctx context.Context, what string, work func(ctx context.Context, keys []check.Key) error) error {
	total, size := d.names.keyCount(), d.bulkSize(bulkRecords)
	return d.inBulk(ctx, what, (total+size-1)/size, func(ctx context.Context, i int) error {
		ctx, cancel := d.cluster.allow(ctx, patience)
		defer cancel()
		return work(ctx, keyRange(i*size, min(size, total-i*size)))
	})
}

// load creates every record.
func (d *drill) load(ctx context.Context, p *past) error {
	began := time.Now()
	err := d.eachChunk(ctx, "loading", func(ctx context.Context, keys []check.Key) error {
		edits := make([]edit, len(keys))
		for i, k := range keys {
			edits[i].base.Key = k
		}
		return p.save(ctx, d.mix.jobs, author{actor: importer}, edits)
	})
	if err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	lasts, err := swap(ctx, d.team, slices.Repeat([]check.Version{d.log.Acknowledged()}, d.Parts))
	if err != nil {
		return err
	}
	d.loaded, d.report.LoadS = slices.Max(lasts), time.Since(began).Seconds()
	d.story.say("Loaded %s policy records in %.1f s", thousands(d.report.Records), d.report.LoadS)
	return nil
}

// readBack asks for everything that the cluster now holds: each rollback's report, each record,
// and history, from which the log learns the reverts and resolves.
func (d *drill) readBack(ctx context.Context) error {
	history := "all of history"
	if d.History > 0 {
		history = fmt.Sprintf("all changes since the mix began, and the earlier ones of one record in %d", d.sampleEvery())
	}
	d.story.say("Work stops. Reading back every conflict, every record and %s", history)
	// The lead reads the reports alone, a page at a time, so the parts do not wait for that.
	both, bothCtx := errgroup.WithContext(ctx)
	both.Go(func() error { return d.logReports(bothCtx) })
	both.Go(func() error {
		return d.eachChunk(bothCtx, "reading records", func(ctx context.Context, keys []check.Key) error {
			_, err := d.mix.jobs.getMany(ctx, keys)
			return err
		})
	})
	if err := both.Wait(); err != nil {
		return err
	}
	if d.History == 0 {
		return d.readHistory(ctx, d.began)
	}
	if err := d.readSample(ctx); err != nil {
		return err
	}
	return d.readHistory(ctx, d.pastEnd+1)
}

// logReports gives each part's log what the exports and the rollbacks say of its records.
func (d *drill) logReports(ctx context.Context) error {
	if err := d.logExports(ctx); err != nil {
		return err
	}
	for _, u := range d.undos {
		if err := d.readReport(ctx, u); err != nil {
			return err
		}
	}
	return nil
}

func (d *drill) readHistory(ctx context.Context, from check.Version) error {
	step := (d.log.Acknowledged()-from)/historySlices + 1
	return d.inBulk(ctx, "reading history", historySlices, func(ctx context.Context, i int) error {
		q := check.Query{From: from + check.Version(i)*step}
		if i < historySlices-1 {
			q.To = q.From + step
		}
		l := d.newListing(q, recantpb.MaxPageRows)
		if l.learn = true; d.Parts > 1 {
			l.request.Prefix = d.names.prefix
		}
		return d.readWhole(ctx, l)
	})
}

// readSample reads the past of the records whose every change the log has kept.
func (d *drill) readSample(ctx context.Context) error {
	var sample []check.Key
	for k := 0; k < d.Records; k += d.sampleEvery() {
		sample = append(sample, check.Key(k))
	}
	queries := slices.Collect(slices.Chunk(sample, sampledKeysAtOnce))
	return d.inBulk(ctx, "reading the sample", len(queries), func(ctx context.Context, i int) error {
		return d.readWhole(ctx, d.newListing(check.Query{Keys: queries[i], From: d.began, To: d.pastEnd + 1}, recantpb.MaxPageRows))
	})
}

// readWhole logs a listing, with one page in flight. Many of these run at once, and the iterator would multiply them by eight.
func (d *drill) readWhole(ctx context.Context, l *listing) error {
	for !l.Complete {
		pageCtx, cancel := d.cluster.allow(ctx, patience)
		page, err := d.cluster.exporter.AuditPage(pageCtx, &l.request)
		cancel()
		if err != nil {
			return fmt.Errorf("auditing: %w", err)
		}
		if err := d.addPage(l, page); err != nil {
			return err
		}
		l.request.Cursor = page.Cursor
	}
	d.log.AddListing(l.of(d.team.me))
	return nil
}
