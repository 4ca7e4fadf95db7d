package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestABatchOfKitsIsBoundedWhereLargeOnesFollowSmallOnes(t *testing.T) {
	const small, large, largeBytes = 16, 40, 512 << 10
	g := openStore(t, newDisk(t), Options{CacheBytes: 8 << 20, SettleTime: -1}).Group(testGroups[0])
	var heads []hlc.Timestamp
	for i, w := 0, g.NewWriter(); i < small+large; i++ {
		key, value := fmt.Sprint("k", i), make([]byte, 1+min(i/small, 1)*largeBytes)
		must(rand.Read(value))(t)
		w.Begin(hlc.Timestamp(1 + 10*i))
		check(t, w.Append(&change.Change{Key: key, Op: change.Put}, Content{Value: value}))
		flush(t, w)
		heads = append(heads, must(g.VersionAt(key, hlc.Max))(t))
	}
	for found := new(kitBatch); len(heads) > 0; heads = heads[len(found.versions):] {
		check(t, collectNextKits(g, heads, found))
		check(t, found.each(func(hlc.Timestamp, []byte) error { return nil }))
		if len(found.memory) > mostBatchBytes {
			t.Fatalf("a batch has %d bytes", len(found.memory))
		}
	}
}
