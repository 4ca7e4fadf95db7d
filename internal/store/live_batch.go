package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// kitBatch holds the kits of some ascending versions.
type kitBatch struct {
	versions []hlc.Timestamp
	kits     [][]byte // nil where there is none yet
	memory   []byte
	// bases are ascending times, at each of which most keys' current versions have kits. A new kit starts from its key's
	// as of the last base before it, which takes one read where history takes six.
	bases []hlc.Timestamp
	// mayNameCopies is for kits that stay above this replica's floor.
	mayNameCopies bool
	// bounded has put take no more than mostBatchBytes.
	bounded bool
}

// batchBytes is about the most memory that a batch should take. It is a millisecond's work at most.
const batchBytes = 256 << 10

// Large kits may follow small ones, so a batch that passes mostBatchBytes is begun again with fewer.
const mostBatchBytes = 8 << 20

var errBatchFull = errors.New("the batch of kits is full")

// collectNextKits is collectKits for the first few of some versions. into.versions says which.
func collectNextKits(g *Group, left []hlc.Timestamp, into *kitBatch) error {
	for size := into.nextSize(len(left)); ; size = max(size/8, 1) {
		into.bounded = size > 1
		if err := g.collectKits(left[:size], into); !errors.Is(err, errBatchFull) {
			return err
		}
	}
}

func (b *kitBatch) full() bool { return b.bounded && len(b.memory) > mostBatchBytes }

// nextSize returns how many versions to take next, going by the size of the last ones' kits.
func (b *kitBatch) nextSize(left int) int {
	fits := 16
	if len(b.memory) > 0 {
		fits = max(batchBytes*len(b.versions)/len(b.memory), 1)
	}
	return min(fits, PrefetchBatch, left)
}

func (b *kitBatch) reset(versions []hlc.Timestamp) {
	b.versions, b.memory, b.kits = versions, b.memory[:0], append(b.kits[:0], make([][]byte, len(versions))...)
}

func (b *kitBatch) put(version hlc.Timestamp, encoded []byte) {
	if b.full() {
		return
	}
	i, _ := slices.BinarySearch(b.versions, version)
	b.memory = append(b.memory, encoded...)
	b.kits[i] = b.memory[len(b.memory)-len(encoded):]
}

func (b *kitBatch) each(visit func(version hlc.Timestamp, encoded []byte) error) error {
	for i, encoded := range b.kits {
		if encoded == nil {
			return fmt.Errorf("no kit was built for %v", b.versions[i])
		}
		if err := visit(b.versions[i], encoded); err != nil {
			return err
		}
	}
	return nil
}

// collectKits takes kits from the live state, and builds those that it lacks.
func (g *Group) collectKits(versions []hlc.Timestamp, into *kitBatch) error {
	into.reset(versions)
	limit := anyCopy
	if into.mayNameCopies {
		limit = copyLimitOf(g)
	}
	var lacking, partial []kitOrder
	g.readKits(versions, func(version hlc.Timestamp, encoded []byte) {
		if into.mayNameCopies || namedCopy(version, encoded) == 0 {
			into.put(version, encoded)
		} else {
			partial = append(partial, kitOrder{version: version, earlier: version})
		}
	})
	if into.full() {
		return errBatchFull
	}
	for i, version := range versions {
		if into.kits[i] == nil && !slices.ContainsFunc(partial, func(c kitOrder) bool { return c.version == version }) {
			lacking = append(lacking, kitOrder{version: version})
		}
	}
	g.findEarlier(lacking, into.bases)
	changes := make([]hlc.Timestamp, len(lacking))
	for i, c := range lacking {
		changes[i] = c.version
	}
	g.columns[metaColumn].Prefetch(changes)
	return buildKits(g, append(lacking, partial...), limit, func(version hlc.Timestamp, encoded []byte) error {
		if into.put(version, encoded); into.full() {
			return errBatchFull
		}
		return nil
	})
}

// maxStepsBack is about as many revisions as building a kit from history alone would read.
const maxStepsBack = 4

// findEarlier gives each order its key's version as of a base, if that is only a few revisions back.
func (g *Group) findEarlier(orders []kitOrder, bases []hlc.Timestamp) {
	baseOf := func(version hlc.Timestamp) hlc.Timestamp {
		if i, _ := slices.BinarySearch(bases, version); i > 0 {
			return bases[i-1]
		}
		return 0
	}
	var versions []hlc.Timestamp
	reached := map[hlc.Timestamp]*kitOrder{}
	for i, c := range orders {
		if baseOf(c.version) != 0 {
			versions, reached[c.version] = append(versions, c.version), &orders[i]
		}
	}
	g.prefetchRevisions(versions, func(l revision, step int) hlc.Timestamp {
		c := reached[l.version]
		if c == nil {
			return 0
		}
		base := baseOf(c.version)
		c.restores = c.restores || l.restores()
		if l.prev <= base {
			c.earlier = l.prev
		}
		if l.prev <= base || step == maxStepsBack {
			return 0
		}
		next := cmp.Or(above(l.skip, base), l.prev)
		reached[next] = c
		return next
	})
}
