package names

import (
	"fmt"
	"maps"
	"strings"
	"testing"
)

func TestCountsStayBoundedAndLoseNoCount(t *testing.T) {
	var c Counts
	c.Add("often", 5)
	c.Add(strings.Repeat("long", 100), 1)
	for i := range 1000 {
		c.Add(fmt.Sprint("rare ", i), 1)
	}
	c.Add("often", 1)
	if top := c.Top(2); len(c) > maxNames+1 || !maps.Equal(top, Counts{"often": 6, "rare 0": 1, More: 1000}) {
		t.Errorf("kept %d names, and the top is %v", len(c), top)
	}
	if list := c.Sorted(); list[0].GetName() != "often" || list[len(list)-1].GetName() != More {
		t.Errorf("the order is %v", list)
	}
}
