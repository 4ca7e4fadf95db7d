package store

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// kitBatch holds the kits of some ascending versions.
type kitBatch struct {
	versions []hlc.Timestamp
	kits     [][]byte // nil where there is none yet
	memory   []byte
}

// batchBytes is about the most memory that a batch should take. It is a millisecond's work at most.
const batchBytes = 256 << 10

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
	g.readKits(versions, into.put)
	var lacking []kitOrder
	for i, version := range versions {
		if into.kits[i] == nil {
			lacking = append(lacking, kitOrder{version: version})
		}
	}
	return g.buildKits(lacking, func(version hlc.Timestamp, encoded []byte) error {
		into.put(version, encoded)
		return nil
	})
}
