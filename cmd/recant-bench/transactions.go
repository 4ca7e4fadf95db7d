package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/client"
)

// Each customer has so many records, which always change together.
const customerRecords = 4

// customer is what the one caller who writes it knows of its records.
type customer struct {
	keys     [customerRecords]string
	versions [customerRecords]client.Version
	price    int
}

// A saver applies writes that come customerRecords at a time, and returns their versions.
type saver func(context.Context, *client.Client, []client.Write) ([]client.Version, error)

func saveApart(ctx context.Context, c *client.Client, writes []client.Write) (versions []client.Version, err error) {
	for _, result := range c.Write(ctx, writes) {
		versions, err = append(versions, result.Version), cmp.Or(err, result.Err)
	}
	return versions, err
}

func saveTogether(ctx context.Context, c *client.Client, writes []client.Write) (versions []client.Version, err error) {
	transactions := make([]client.Transaction, 0, len(writes)/customerRecords)
	for members := range slices.Chunk(writes, customerRecords) {
		transactions = append(transactions, client.Transaction{Writes: members})
	}
	for _, result := range c.CommitEach(ctx, transactions) {
		versions, err = append(versions, result.Versions...), cmp.Or(err, result.Err)
	}
	return versions, err
}

func transactionsBenchmark(flags *flag.FlagSet) func(context.Context, *cluster, io.Writer) error {
	count := flags.Int("customers", 50_000, "customers, each with four records")
	duration := flags.Duration("duration", 8*time.Second, "the length of a run")
	rounds := flags.Int("rounds", 3, "how often plain writes and transactions take turns")
	across := flags.Bool("across", false, "declare no partition, so that each customer's records lie in different groups")
	return func(ctx context.Context, c *cluster, out io.Writer) error {
		if !*across {
			if err := c.admin.Partition(ctx, "quote/"); err != nil {
				return err
			}
		}
		customers, err := loadCustomers(ctx, c, *count)
		if err != nil {
			return err
		}
		fmt.Fprintln(out, "saved as      writes a call  callers  changes/s  nodes' µs a change  p99 ms")
		for _, load := range []saverLoad{{32, 125}, {min(1000, *count), 1}} {
			for run := range 2 * *rounds {
				name, save := "plain writes", saver(saveApart)
				if run%2 == 1 {
					name, save = "transactions", saveTogether
				}
				skew := newZipf(len(customers) / load.callers)
				t, err := c.measure(ctx, load.callers, *duration, func(ctx context.Context, caller int) (int, error) {
					return repriceSome(ctx, c.admin, save, customers[caller*len(skew):], skew, min(load.customers, len(skew)))
				})
				if err != nil {
					return err
				}
				fmt.Fprintf(out, "%s %14d %8d %10.0f %19.1f %7.1f\n", name, load.customers*customerRecords, load.callers, t.rate(), t.cpuMicros(), t.waitMillis(0.99))
				if run%2 == 1 {
					if err := timePeople(ctx, c, customers, load, t.rate()/2, *duration, out); err != nil {
						return err
					}
				}
			}
		}
		if err := checkCustomers(ctx, c.admin, customers); err != nil {
			return err
		}
		return contend(ctx, c, customers, *duration, out)
	}
}

// contend has callers of Transact race for the same busy customers. Each moves a point between two of four records that it has read.
func contend(ctx context.Context, c *cluster, customers []customer, d time.Duration, out io.Writer) error {
	const callers = 64
	skew, moved := newZipf(len(customers)), make([]atomic.Int64, len(customers))
	var runs atomic.Int64
	points := func(record client.Record) (int64, error) {
		var value struct {
			Points int64 `json:"points"`
		}
		err := json.Unmarshal(record.Value, &value)
		return value.Points, err
	}
	t, err := c.measure(ctx, callers, d, func(ctx context.Context, _ int) (int, error) {
		n := skew.draw(rand.New(rand.NewPCG(rand.Uint64(), 0)))
		_, err := c.admin.Transact(ctx, func(tx *client.Tx) error {
			runs.Add(1)
			records, err := tx.GetMany(customers[n].keys[:])
			for i := 0; i < 2 && err == nil; i++ {
				had, parseErr := points(records[i])
				err = cmp.Or(parseErr, tx.Patch(records[i].Key, fmt.Appendf(nil, `{"points":%d}`, had+int64(1-2*i))))
			}
			return err
		})
		moved[n].Add(1)
		return 1, err
	})
	for n := 0; n < min(len(customers), 1000) && err == nil; n++ {
		var records []client.Record
		if records, err = c.admin.GetMany(ctx, customers[n].keys[:2]); err == nil {
			gained, _ := points(records[0])
			lost, _ := points(records[1])
			if gained != moved[n].Load() || lost != -gained {
				err = fmt.Errorf("after %d moves, customer %d has %d and %d", moved[n].Load(), n, gained, lost)
			}
		}
	}
	if err == nil {
		fmt.Fprintf(out, "%d racing functions: %.0f commits/s, %.0f on the busiest customer, %.2f runs each, p99 %.0f ms\n",
			callers, t.rate(), float64(moved[0].Load())/t.seconds, float64(runs.Load())/float64(t.items), t.waitMillis(0.99))
	}
	return err
}

func loadCustomers(ctx context.Context, c *cluster, count int) ([]customer, error) {
	customers, seed := make([]customer, count), rand.Uint64()
	key := func(i int) string { return fmt.Sprintf("quote/{c%08d}/%d", i/customerRecords, i%customerRecords) }
	versions, err := c.load(ctx, count*customerRecords, func(i int) client.Write {
		return client.Write{Op: client.OpPut, Key: key(i), Value: newQuote(seed, i)}
	})
	for i, version := range versions {
		owner := &customers[i/customerRecords]
		owner.keys[i%customerRecords], owner.versions[i%customerRecords] = key(i), version
	}
	return customers, err
}

// repriceSome patches all the records of so many different customers, each on the condition of its version.
func repriceSome(ctx context.Context, c *client.Client, save saver, own []customer, skew zipf, count int) (int, error) {
	r, picked, writes := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]*customer, 0, count), make([]client.Write, 0, count*customerRecords)
	for len(picked) < count {
		next := &own[skew.draw(r)]
		if slices.Contains(picked, next) {
			continue
		}
		picked, next.price = append(picked, next), 10_000+r.IntN(500_000)
		patch := fmt.Appendf(nil, `{"price_cents":%d}`, next.price)
		for i, key := range next.keys {
			writes = append(writes, client.Write{Op: client.OpPatch, Key: key, Value: patch, IfVersion: next.versions[i]})
		}
	}
	versions, err := save(ctx, c, writes)
	for i := 0; i < len(picked) && err == nil; i++ {
		copy(picked[i].versions[:], versions[i*customerRecords:])
	}
	return len(writes), err
}

func checkCustomers(ctx context.Context, c *client.Client, customers []customer) error {
	seen := 0
	for record, err := range c.Scan(ctx, client.ScanQuery{Prefix: "quote/", Fields: []string{"price_cents"}}) {
		if err != nil {
			return err
		}
		want := &customers[seen/customerRecords]
		if record.Version != want.versions[seen%customerRecords] || want.price != 0 && string(record.Value) != fmt.Sprintf(`{"price_cents":%d}`, want.price) {
			return fmt.Errorf("%s is %s at %s, and its caller saved %v", record.Key, record.Value, record.Version, want)
		}
		seen++
	}
	if seen != len(customers)*customerRecords {
		return fmt.Errorf("a scan has only %d records", seen)
	}
	return nil
}
