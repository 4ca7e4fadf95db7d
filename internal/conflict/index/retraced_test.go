package index

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
)

func TestATraceThatRestsAfterTheLastChangeHasCaughtUp(t *testing.T) {
	g, write := openGroup(t)
	first, last := write("a", change.Put, ""), write("a", change.Resolve, "rb-1")
	goal := write("_rollback/rb-2", change.Put, "")
	write("later", change.Put, "")
	if reaches(g, first, goal) || !reaches(g, last, goal) {
		t.Errorf("before the last change it has: %t; after it: %t", reaches(g, first, goal), reaches(g, last, goal))
	}
}
