package rollback

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestFewDeletionsAmongManyKeysAreListedInFewRounds(t *testing.T) {
	const keys = 100_000
	deleted, rounds := []int{0, 1, 2, 70_000, keys - 1}, 0
	all := func(from string, limit uint32) (rows []*recantpb.KeyOutcome, next string, _ error) {
		rounds++
		i, _ := strconv.Atoi(from) // "" is the start
		for ; i < keys && len(rows) < int(limit); i++ {
			rows = append(rows, &recantpb.KeyOutcome{Key: fmt.Sprint(i), Deleted: slices.Contains(deleted, i)})
		}
		if i < keys {
			next = fmt.Sprint(i)
		}
		return rows, next, nil
	}
	var listed []string
	for from, more := "", true; more; more = from != "" {
		page, next, err := fanout.FillPage(from, 2, onlyDeleted(all))
		if from = next; err != nil || len(page) > 2 {
			t.Fatal(page, err)
		}
		for _, row := range page {
			listed = append(listed, row.Key)
		}
	}
	if fmt.Sprint(listed) != fmt.Sprint(deleted) || rounds > 60 {
		t.Errorf("listed %v in %d rounds, want %v", listed, rounds, deleted)
	}
}
