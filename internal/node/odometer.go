package node

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// odometerFile has a reading of the cluster's running time. One that is old or missing only undercounts.
const odometerFile, saveOdometerEvery = "odometer", time.Minute

func (n *node) odometerCopy() summedFile {
	return summedFile{folderFile{n.FS, n.FS.PathJoin(n.Dir, odometerFile)}}
}

// startOdometer goes on from the saved reading, and reports whether the cluster's format has an odometer.
func (n *node) startOdometer() bool {
	if !n.view.Layout().Has(format.Odometer) {
		return false
	}
	text, _ := n.odometerCopy().Read()
	saved, _ := time.ParseDuration(string(text))
	n.host.Peers.Odometer.Raise(max(saved, time.Nanosecond))
	return true
}

// keepOdometer saves the reading now and then, and as the node stops.
func (n *node) keepOdometer(ctx context.Context) {
	for !n.startOdometer() {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	for running := true; running; {
		running = wait.Sleep(ctx, saveOdometerEvery)
		_ = n.odometerCopy().Replace([]byte(n.host.Peers.Odometer.Read().String())) // a disk that fails is reported by the log
	}
}
