package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	manyCallers, fewCallers = 32, 4
	floodCallers            = 1000
	floodPatience           = 3 * time.Second

	usualBytes   = 2000
	largestBytes = recantpb.MaxValueBytes
	month        = 31 * 24 * time.Hour
)

// data loads each set of records when a scenario first needs it.
type data struct {
	*cluster
	ctx     context.Context
	records int
	// policies are for scans and audits. Of their changes, 3% are ann's and 0.3% are bob's.
	policies loader
}

// A loader returns what a set of writes left in the cluster.
type loader func() ([]stored, error)

// stored is a version that the benchmark wrote.
type stored struct {
	key, actor string
	version    client.Version
	hash       uint64
}

func (s stored) matches(r row) bool {
	return r.Key == s.key && r.Version == s.version && xxhash.Sum64(r.Value) == s.hash
}

func newData(ctx context.Context, c *cluster, records int) *data {
	d, doc := &data{cluster: c, ctx: ctx, records: records}, newDocuments(500)
	d.policies = d.loader(records, func(i int) client.Write {
		actor := clerk(i % actors)
		if i%33 == 0 {
			actor = "ann"
		} else if i%330 == 1 {
			actor = "bob"
		}
		return client.Write{Op: client.OpPut, Key: fmt.Sprintf("policy/%d/%d", i%10, i), Value: doc.value(i, i), Actor: actor}
	})
	return d
}

func (d *data) scenarios() (all []scenario) {
	add := func(name string, callers int, prepare plan) {
		all = append(all, scenario{name, callers, prepare})
	}
	fresh := func(run string, n int) string { return run + "/" + strconv.Itoa(n) }
	put := func(doc documents, key func(string, int) string) writer {
		return func(run string, n int) (client.Write, []byte) {
			value := doc.value(n, n)
			return client.Write{Op: client.OpPut, Key: key(run, n), Value: value}, value
		}
	}
	var largest loader
	for _, bytes := range []int{100, usualBytes, 10 * usualBytes, largestBytes} {
		doc, count, callers := newDocuments(bytes), 1000, manyCallers
		if bytes == largestBytes {
			count, callers = 30, fewCallers
		}
		size := "-" + strconv.Itoa(bytes) + "B"
		set := func(name string) loader {
			return d.loader(count, func(i int) client.Write {
				return client.Write{Op: client.OpPut, Key: fresh(name+size, i), Value: doc.value(i, i)}
			})
		}
		largest = set("get")
		add("get"+size, callers, gets(largest, false))
		add("create"+size, callers, d.writes(nil, 1, put(doc, fresh)))
		add("blind-put"+size, callers, d.writes(set("blind"), 1, func(_ string, n int) (client.Write, []byte) {
			value := doc.value(n, rand.Int())
			return client.Write{Op: client.OpPut, Key: fresh("blind"+size, n%count), Value: value, Overwrite: true}, value
		}))
		add("patch"+size, callers, d.writes(set("patch"), 1, patcher(doc, "patch"+size, count)))
	}

	usual := newDocuments(usualBytes)
	longKey := func(string, int) string { return randomKey(recantpb.MaxKeyBytes) }
	add("create-1024B-key", manyCallers, d.writes(nil, 1, put(usual, longKey)))
	add("get-1024B-key", manyCallers, gets(d.loader(10_000, func(i int) client.Write { w, _ := put(usual, longKey)("", i); return w }), false))
	for _, count := range []int{100, recantpb.MaxReads} {
		add(fmt.Sprintf("create-%d-reads", count), manyCallers, d.writes(d.policies, 1, func(run string, n int) (client.Write, []byte) {
			w, value := put(usual, fresh)(run, n)
			policies, _ := d.policies() // loaded before the first call
			for _, p := range sample(policies, count) {
				w.Reads = append(w.Reads, client.Ref{Key: p.key, Version: p.version})
			}
			return w, value
		}))
	}
	hot := d.loader(1, func(int) client.Write {
		return client.Write{Op: client.OpPut, Key: fresh("hot", 0), Value: usual.value(0, 0)}
	})
	add("patch-hot-key", manyCallers, d.writes(hot, 1, patcher(usual, "hot", 1)))
	add("create-hot-shard", manyCallers, d.writes(nil, 1, put(usual, keyInFirstShard)))
	for _, items := range []int{500, 5000} {
		add(fmt.Sprintf("batch-%d", items), fewCallers, d.writes(nil, items, put(newDocuments(500), fresh)))
		add(fmt.Sprintf("batch-%d-one-key", items), 1, d.writes(hot, items, patcher(usual, "hot", 1)))
		add(fmt.Sprintf("snapshot-%d", items), fewCallers, snapshots(d.policies, items, false))
	}
	add("snapshot-30MiB-flood", floodCallers, snapshots(largest, 30, true))

	for _, versions := range []int{max(d.records/10, 1), d.records} {
		key := "versions/" + strconv.Itoa(versions)
		history := d.history(key, versions)
		add(fmt.Sprintf("as-of-%d-versions", versions), manyCallers, gets(history, true))
		add(fmt.Sprintf("history-%d-versions", versions), 1, audits(history, filter{keys: []string{key}}))
	}
	add("scan-tenth", 1, scans(d.policies, "policy/0/"))
	add("scan-all", 1, scans(d.policies, "policy/"))
	monthAgo := client.VersionAt(time.Now().Add(-month))
	add("audit-person", 1, audits(d.policies, filter{actors: []string{"bob"}, from: monthAgo}))
	add("audit-busy-person", 1, audits(d.policies, filter{actors: []string{"ann"}, from: monthAgo}))
	return all
}

func (d *data) loader(n int, write func(i int) client.Write) loader {
	return sync.OnceValues(func() ([]stored, error) {
		set := make([]stored, n)
		versions, err := d.load(d.ctx, n, func(i int) client.Write {
			w := write(i)
			set[i] = stored{key: w.Key, actor: w.Actor, hash: xxhash.Sum64(w.Value)}
			return w
		})
		for i, version := range versions {
			set[i].version = version
		}
		return set, err
	})
}

// history gives one key that many versions, each a small change to the last.
func (d *data) history(key string, versions int) loader {
	return sync.OnceValues(func() (set []stored, _ error) {
		for doc := newDocuments(500); len(set) < versions; {
			req := &recantpb.WriteRequest{Writes: make([]*recantpb.Write, min(recantpb.MaxBatchItems, versions-len(set)))}
			for i := range req.Writes {
				req.Writes[i] = &recantpb.Write{Op: client.OpPut, Key: key, Value: doc.value(len(set)+i, 0), Overwrite: true}
			}
			reply, err := d.admin.Service().Write(d.ctx, req)
			if err != nil {
				return nil, err
			}
			for i, result := range reply.Results {
				if result.Error != nil {
					return nil, result.Error
				}
				set = append(set, stored{key: key, version: client.Version(result.Version), hash: xxhash.Sum64(req.Writes[i].Value)})
			}
		}
		return set, nil
	})
}

func randomKey(bytes int) string {
	key := make([]byte, bytes)
	for i := range key {
		key[i] = 'a' + byte(rand.N(26))
	}
	return string(key)
}

// keyInFirstShard finds a new key by trying endings, about 512 for each.
func keyInFirstShard(run string, n int) string {
	stem := fmt.Appendf(nil, "%s/%d/", run, n)
	for ending := int64(0); ; ending++ {
		if key := string(strconv.AppendInt(stem, ending, 36)); recantpb.ShardOf(key, shards) == 0 {
			return key
		}
	}
}

func sample(set []stored, n int) []stored {
	picked := make([]stored, n)
	for i := range picked {
		picked[i] = set[rand.N(len(set))]
	}
	return picked
}

// A writer returns a run's nth write, and the value that it must leave.
type writer func(run string, n int) (w client.Write, after []byte)

func patcher(doc documents, prefix string, keys int) writer {
	return func(_ string, n int) (client.Write, []byte) {
		key := prefix + "/" + strconv.Itoa(n%keys)
		return client.Write{Op: client.OpPatch, Key: key, Value: fmt.Appendf(nil, `{"n":%d}`, n), Unconditional: true}, doc.value(n, n%keys)
	}
}

// writes checks that the run's history has as many changes as were acknowledged, with the same sum of digests.
func (d *data) writes(needs loader, batch int, next writer) plan {
	digest := func(key string, value []byte) uint64 { return xxhash.Sum64String(key) * (xxhash.Sum64(value) | 1) }
	return func(run string) (w work, err error) {
		if needs != nil {
			_, err = needs()
		}
		var count, sum atomic.Uint64
		w.call = func(ctx context.Context, through door) (int, error) {
			writes, first := make([]client.Write, batch), int(count.Add(uint64(batch)))-batch
			for i := range writes {
				var after []byte
				writes[i], after = next(run, first+i)
				writes[i].Run = run
				sum.Add(digest(writes[i].Key, after))
			}
			return batch, through.write(ctx, writes)
		}
		w.check = func(ctx context.Context) error {
			var found, foundSum uint64
			for change, err := range d.admin.Audit(ctx, &recantpb.AuditRequest{Run: run}) {
				if err != nil {
					return err
				}
				found, foundSum = found+1, foundSum+digest(change.Key, change.Value)
			}
			if found != count.Load() || foundSum != sum.Load() {
				return fmt.Errorf("history's %d changes are not the %d that were acknowledged", found, count.Load())
			}
			return nil
		}
		return w, err
	}
}

// expect checks that a call gives exactly the rows wanted, in order.
func expect(want []stored, call func(visit func(row)) error) (got int, wrong error) {
	err := call(func(r row) {
		if wrong == nil && (got >= len(want) || !want[got].matches(r)) {
			wrong = fmt.Errorf("row %d is wrong: %.100q at %s, %.100s", got, r.Key, r.Version, r.Value)
		}
		got++
	})
	if wrong == nil && got != len(want) {
		wrong = fmt.Errorf("got %d rows, not %d", got, len(want))
	}
	return got, cmp.Or(err, wrong)
}

func gets(load loader, past bool) plan {
	return func(string) (work, error) {
		set, err := load()
		return work{call: func(ctx context.Context, d door) (int, error) {
			want, asOf := sample(set, 1), client.Version(0)
			if past {
				asOf = want[0].version
			}
			return expect(want, func(visit func(row)) error { return d.get(ctx, want[0].key, asOf, visit) })
		}}, err
	}
}

// snapshots counts no items for a read that is refused or runs out of floodPatience, if mayFail.
func snapshots(load loader, items int, mayFail bool) plan {
	return func(string) (work, error) {
		set, err := load()
		return work{call: func(ctx context.Context, d door) (int, error) {
			want, keys := sample(set, items), make([]string, items)
			for i := range want {
				keys[i] = want[i].key
			}
			if mayFail {
				var cancel context.CancelFunc
				ctx, cancel = context.WithCancel(ctx)
				defer cancel()
				defer time.AfterFunc(floodPatience, cancel).Stop()
			}
			got, err := expect(want, func(visit func(row)) error { return d.read(ctx, keys, visit) })
			if mayFail && got == 0 && (client.CodeOf(err) == client.CodeOverloaded || ctx.Err() != nil) {
				time.Sleep(100 * time.Millisecond) // what a refusal asks for
				return 0, nil
			}
			return got, err
		}}, err
	}
}

// listing is a call that must give the members of a set that pass keep, in an order.
func listing(load loader, keep func(stored) bool, order func(a, b stored) int, call func(context.Context, door, func(row)) error) plan {
	return func(string) (work, error) {
		set, err := load()
		want := slices.DeleteFunc(slices.Clone(set), func(s stored) bool { return !keep(s) })
		slices.SortFunc(want, order)
		return work{call: func(ctx context.Context, d door) (int, error) {
			return expect(want, func(visit func(row)) error { return call(ctx, d, visit) })
		}}, err
	}
}

func scans(load loader, prefix string) plan {
	return listing(load,
		func(s stored) bool { return strings.HasPrefix(s.key, prefix) },
		func(a, b stored) int { return strings.Compare(a.key, b.key) },
		func(ctx context.Context, d door, visit func(row)) error { return d.scan(ctx, prefix, visit) })
}

func audits(load loader, f filter) plan {
	return listing(load,
		func(s stored) bool { return slices.Contains(f.actors, s.actor) || slices.Contains(f.keys, s.key) },
		func(a, b stored) int { return cmp.Or(cmp.Compare(a.version, b.version), strings.Compare(a.key, b.key)) },
		func(ctx context.Context, d door, visit func(row)) error { return d.audit(ctx, f, visit) })
}
