package unit

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

type pagesOf [][]Member

func (p pagesOf) Pages() int { return len(p) }

func (p pagesOf) Read(page int, visit func(*Member)) error {
	for i := range p[page] {
		visit(&p[page][i])
	}
	return nil
}

// BenchmarkHarborsUnits is the driver's work in memory for 3 million changes, two to a transaction, which 144 groups send by turns.
func BenchmarkHarborsUnits(b *testing.B) {
	const changes, groups, page = 3_000_000, 144, 4000
	var list pagesOf
	filling := make([][]Member, groups)
	for i := range changes {
		g, commit := uint64(i)*0x9e3779b97f4a7c15>>40%groups, hlc.Timestamp(i/2+1)
		if filling[g] = append(filling[g], Member{Key: fmt.Appendf(nil, "policy/%010d", i), Version: commit, Txn: change.TxnID{Commit: commit}, Of: 2}); len(filling[g]) == page {
			list, filling[g] = append(list, filling[g]), nil
		}
	}
	for list = append(list, filling...); b.Loop(); {
		var g Graph
		for page := range list {
			_ = list.Read(page, g.Add)
		}
		parts, err := g.Sort(list, 64<<20)
		units := 0
		for i := 0; err == nil && i < parts.Len; i++ {
			var some []Unit
			some, err = parts.Read(i)
			units += len(some)
		}
		if err != nil || units != changes/2 {
			b.Fatalf("%d units: %v", units, err)
		}
	}
}
