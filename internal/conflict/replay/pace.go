package replay

import (
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A page of calls should take its caller pageTime, which is far less than a session may rest. The first has leastCalls.
const pageTime, leastCalls = 10 * time.Second, 16

// pace is how many calls the next page may have.
type pace struct{ calls int }

// note is told how many of a page's calls were answered, and how long that took.
func (p *pace) note(asked, answered int, took time.Duration) {
	if answered == 0 {
		return
	}
	most := max(p.calls, 8*answered)
	if answered < asked {
		most = 2 * answered
	}
	p.calls = max(min(most, int(pageTime*time.Duration(answered)/max(took, time.Millisecond)), recantpb.MaxPageRows), 1)
}
