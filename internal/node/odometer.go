package node

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

const (
	// odometerFile has a reading of the cluster's running time. One that is old or missing only undercounts.
	odometerFile = "odometer"
	// odometerZeroFile has the agreed time at which the odometer would have read zero, had the cluster never been off.
	odometerZeroFile  = "odometer-zero"
	saveOdometerEvery = time.Minute
	// longestSpellOff bounds how much life tokens lose if the nodes start with their clocks far ahead.
	longestSpellOff = 7 * 24 * time.Hour
)

func (n *node) odometerCopy(name string) summedFile {
	return summedFile{folderFile{n.FS, n.FS.PathJoin(n.Dir, name)}}
}

// startOdometer goes on from the saved reading, and returns that.
func (n *node) startOdometer() time.Duration {
	text, _ := n.odometerCopy(odometerFile).Read()
	saved, _ := time.ParseDuration(string(text))
	n.host.Peers.Odometer.Raise(max(saved, time.Nanosecond))
	return saved
}

// keepOdometer adds the spell for which the node was off, once the time is known, so that a token which expired meanwhile stays so.
// It saves the reading then, now and then, and as the node stops.
func (n *node) keepOdometer(ctx context.Context) {
	saved, odometer, zeroCopy := n.startOdometer(), &n.host.Peers.Odometer, n.odometerCopy(odometerZeroFile)
	for n.tokens.KnowsTime() != nil {
		if !wait.Sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
	text, _ := zeroCopy.Read()
	var earliest time.Time // kept if the clocks seem behind, or else mending them would pass for a spell off
	if zero, err := time.Parse(time.RFC3339Nano, string(text)); err == nil {
		byClocks := n.tokens.Now().Sub(zero)
		if odometer.Raise(min(byClocks, saved+longestSpellOff)); byClocks < saved {
			earliest = zero
		}
	}
	save := func() { // a disk that fails is reported by the log
		reading := odometer.Read()
		zero := n.tokens.Now().Add(-reading)
		if zero.Before(earliest) {
			zero = earliest
		}
		_ = n.odometerCopy(odometerFile).Replace([]byte(reading.String()))
		_ = zeroCopy.Replace([]byte(zero.UTC().Format(time.RFC3339Nano)))
	}
	defer save()
	for save(); wait.Sleep(ctx, saveOdometerEvery); {
		save()
	}
}
