package standby

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
)

// With a second scout, the copy would cross between the regions twice, and only one mirror would keep the old cut.
func TestAScoutThatHasBegunStaysTheScout(t *testing.T) {
	var mirrors []mirror
	for i := range 6 {
		held := recovery.Holding{Node: cluster.NodeID(1 + i%3), Group: cluster.GroupID(i / 3), Applied: 3*cut + hlc.Timestamp(i), Received: 9 * cut}
		mirrors = append(mirrors, mirror{Holding: held, needsCopy: true})
	}
	mirrors[0].away = 1
	if count(newModel(setup{replicas: 3, nodes: 3}, 0).layout, mirrors, 3); !mirrors[0].scout || mirrors[1].spare || mirrors[2].spare {
		t.Errorf("the mirrors are %+v", mirrors[:3])
	}
}

func TestTheCutIsWhatMostMirrorsOfEveryGroupHaveLogged(t *testing.T) {
	tenths := func(n float64) hlc.Timestamp { return hlc.Timestamp(n * float64(cut)) }
	held := func(node cluster.NodeID, g cluster.GroupID, applied, received float64) mirror {
		return mirror{Holding: recovery.Holding{Node: node, Group: g, Applied: tenths(applied), Received: tenths(received)}}
	}
	straddling := held(1, 0, 3, 9)
	straddling.Straddled = [][2]hlc.Timestamp{{tenths(5) - 1, tenths(5)}, {tenths(6), tenths(6) + 5}}
	healing := func(m mirror) mirror { m.Lacks = 1; return m }
	stranded := func(m mirror) mirror { m.needsCopy = true; return m }
	for name, c := range map[string]struct {
		mirrors    []mirror
		cut, limit float64
		lacking    string
		torn       bool
	}{
		"the slowest group's majority":  {[]mirror{held(1, 0, 3, 9), held(2, 0, 3, 8), held(1, 1, 3, 9), held(2, 1, 3, 6.5), held(3, 1, 3, 4)}, 6, 6, "", false},
		"below every straddled stamp":   {[]mirror{straddling, held(2, 0, 3, 8), held(1, 1, 3, 9), held(2, 1, 3, 6.5)}, 4, 4, "", false},
		"one mirror has been copied":    {[]mirror{held(1, 0, 20, 20), held(2, 0, 3, 8), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 8, 8, "", false},
		"the third keeps the old cut":   {[]mirror{held(1, 0, 20, 20), held(2, 0, 20, 20), stranded(held(3, 0, 3, 4)), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 9, 4, "", true},
		"most have been copied":         {[]mirror{held(1, 0, 20, 20), held(2, 0, 20, 20), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 9, 0, "one moment", true},
		"most are down, and hold a cut": {[]mirror{held(1, 0, 20, 20), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 0, 0, "one moment", false},
		"a first copy is awaited":       {[]mirror{held(1, 0, 0, 0), held(2, 0, 0, 0), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 0, 0, "no copy of shards 0-1", true},
		"history is missing":            {[]mirror{healing(held(1, 0, 3, 9)), healing(held(2, 0, 3, 9)), held(1, 1, 3, 9), held(2, 1, 3, 9)}, 9, 0, "history of shards 0-1", true},
	} {
		got := count(newModel(setup{replicas: 3, nodes: 3}, 0).layout, c.mirrors, 2)
		if got.cut != tenths(c.cut) || got.rear.limit != tenths(c.limit) || !strings.Contains(got.lacking, c.lacking) || (got.lacking == "") != (c.lacking == "") || got.torn != c.torn {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
