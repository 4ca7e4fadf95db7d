package trace

import (
	"time"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

// Rollbacks at rest take steps for ever, so only those that last for slowStep are logged.
const slowStep = 5 * time.Second

// traffic is what the driver has sent and received in a step.
type traffic struct {
	began          time.Time
	sent, received int
}

func newTraffic() traffic { return traffic{began: time.Now()} }

// count takes one call. A request that several groups share travels once for each hop.
func (t *traffic) count(groups Groups, reqs Requests, replies Replies) {
	copies := map[*pb.StepRequest]int{}
	for _, req := range reqs {
		copies[req]++
	}
	for req, n := range copies {
		t.sent += min(n, groups.sends()) * req.SizeVT()
	}
	for _, reply := range replies {
		t.received += reply.SizeVT()
	}
}

func (d *Driver) note(took time.Duration, message string, args ...any) {
	if d.Log != nil && (took >= slowStep || !d.AtRest()) {
		d.Log.Info(message, append([]any{"rollback", d.Pass.GetId(), "plan", d.Pass.GetDry()}, args...)...)
	}
}

func (d *Driver) noteStep(way string, t *traffic, err error, args ...any) {
	took := time.Since(t.began).Round(time.Millisecond)
	if args = append([]any{"way", way, "took", took, "sent", t.sent, "received", t.received}, args...); err != nil {
		args = append(args, "ended_by", err)
	}
	d.note(took, "a trace took a step", args...)
}
