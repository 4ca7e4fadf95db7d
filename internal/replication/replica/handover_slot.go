package replica

import "time"

// Any group's new leader undoes the step that a rollback's trace is taking in all of them. Among hundreds of machines one is
// always slow for a while, so handovers would leave no time for a step. There, those that only speed or balance calls
// for are made together, in one slot of each period of the agreed time. See journal/true-size.md.
const (
	slotsFromNodes            = 64
	usualPeriod, steadyPeriod = 5 * time.Second, time.Minute
	// handoverSlot is long enough for every preferred leader to ask.
	handoverSlot = 2 * balanceTicks * tickEvery
	steadyFor    = 5 * time.Second
)

// PutOffHandovers says that long work on all the groups rests on this leader's memory. Call it every few seconds.
// In a large cluster, the group then has only one slot a minute. A leader that cannot serve still leaves at once.
func (r *Replica) PutOffHandovers() { r.steadyUntil.Store(time.Now().Add(steadyFor).UnixNano()) }

func (r *Replica) inHandoverSlot() bool {
	return r.inSlotAmong(len(r.host.Layout().Serving()), r.host.Clock.Agreed())
}

func (r *Replica) inSlotAmong(nodes int, agreed time.Time) bool {
	period := usualPeriod
	if time.Now().UnixNano() < r.steadyUntil.Load() {
		period = steadyPeriod
	}
	return nodes < slotsFromNodes || time.Duration(agreed.UnixNano())%period < handoverSlot
}
