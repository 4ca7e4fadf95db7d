package rollback_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// checkedRecords are enough for one of each group's to be locked at almost any moment.
const checkedRecords = 2400

// keepChecking has many callers commit transactions that check a few of some records, and write none of them.
func (h *harness) keepChecking(records []*recantpb.Ref) (stop func()) {
	const callers, checks = 128, 4
	ctx, cancel := context.WithCancel(h.ctx)
	var wg sync.WaitGroup
	var committed atomic.Int64
	for caller := range callers {
		wg.Go(func() {
			for ctx.Err() == nil {
				first := rand.IntN(len(records) - checks + 1)
				req := &recantpb.TransactRequest{Checks: records[first:][:checks], Writes: []*recantpb.Write{put("clerk", fmt.Sprint("claim/", rand.Int()), "{}")}}
				if _, err := h.nodes[caller%len(h.nodes)].Transact(ctx, req); err == nil {
					committed.Add(1)
				}
			}
		})
	}
	h.eventually("the transactions run", func() bool { return committed.Load() > callers })
	return func() {
		cancel()
		wg.Wait()
	}
}

func TestJobsEndWhileTransactionsCheckTheirRecords(t *testing.T) {
	slow.Test(t)
	h, d := newHarness(t), &tangle{badDay: badDay{job: "job", n: scaled(checkedRecords)}}
	spoil := func() []*recantpb.Ref {
		return h.write(d.n, func(i int) *recantpb.Write { return patch(d.job, d.key(i)) })
	}
	h.write(d.n, func(i int) *recantpb.Write { return put("import", d.key(i), d.good(i)) })
	stop := h.keepChecking(spoil())
	defer stop()
	if counts := h.await(h.create(d.request()), complete).GetCounts(); counts.GetReverted() != uint64(d.n) {
		t.Errorf("a rollback of %d records ended with %v", d.n, counts)
	}
	stop()

	d.job = "other"
	h.write(d.n, func(i int) *recantpb.Write { return put("import", d.key(i), d.good(i)) })
	spoil()
	edited := h.write(d.n, func(i int) *recantpb.Write { return edit("clerk", d.key(i), `{"tax":1}`) })
	d.id = h.create(d.request())
	h.await(d.id, complete)
	defer h.keepChecking(edited)()
	if counts := h.awaitEnd(h.startMerge(d)).GetCounts(); counts.GetResolved() != uint64(d.n) {
		t.Errorf("a merge of %d records ended with %v", d.n, counts)
	}
}
