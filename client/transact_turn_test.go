package client_test

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
)

// job reads some records in order, works, and saves some.
type job struct {
	edits, scans bool
	reads, saves []string
}

func (j job) do(t *testing.T, c *client.Client, work time.Duration) error {
	run := func(h handle) (failure error) {
		for _, key := range j.reads {
			if !j.scans {
				_, err := h.Get(key)
				failure = cmp.Or(failure, err)
				continue
			}
			for _, err := range h.Scan(client.ScanQuery{Prefix: key}) {
				failure = cmp.Or(failure, err)
			}
		}
		time.Sleep(work)
		for _, key := range j.saves {
			failure = cmp.Or(failure, h.Put(key, []byte("1")))
		}
		return failure
	}
	if j.edits {
		return c.Edit(t.Context(), func(e *client.Editor) error { return run(editHandle{e}) })
	}
	_, err := c.Transact(t.Context(), func(tx *client.Tx) error { return run(tx) })
	return err
}

func TestQuickJobsDoNotStarveASlowTransaction(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	nodes := nodetest.Start(t, 1)
	admin := nodes.Dial()
	wantCode(t, admin.Partition(t.Context(), "p/"), 0)
	for _, key := range []string{"a", "b", "c", "p/{1}/a", "p/{1}/b"} {
		mustPut(t, admin, key, "0")
	}
	on := func(keys ...string) job { return job{reads: keys, saves: keys} }
	a, b := []string{"a"}, []string{"b"}
	for name, jobs := range map[string][]job{ // the first is the slow one
		"at the anchor":                   {on("a"), on("b", "a")},
		"at another member":               {on("b"), {reads: []string{"c", "a", "b"}, saves: []string{"a", "b"}}},
		"in a partition":                  {on("p/{1}/b"), on("p/{1}/a", "p/{1}/b")},
		"on two busy keys":                {on("b", "a"), {edits: true, reads: a, saves: a}, {edits: true, reads: b, saves: b}},
		"on a key only read":              {{reads: []string{"a", "b"}, saves: b}, {edits: true, reads: a, saves: a}},
		"beside an edit that scans":       {on("a"), {edits: true, scans: true, reads: a, saves: a}},
		"beside a transaction that scans": {on("a"), {scans: true, reads: a, saves: a}},
	} {
		t.Run(name, func(t *testing.T) {
			var done atomic.Bool
			var rivals sync.WaitGroup
			for _, quick := range jobs[1:] {
				c := nodes.Dial()
				rivals.Go(func() {
					for !done.Load() {
						if err := quick.do(t, c, 0); err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			err := jobs[0].do(t, nodes.Dial(), 100*time.Millisecond)
			done.Store(true)
			rivals.Wait()
			wantCode(t, err, 0)
		})
	}
}
