package node

import (
	"context"
	"errors"
	"time"
)

// hungStopSeconds is over what a stop usually spends on its notice, callers and peers, and under the 30 s that the systemd unit allows it.
const hungStopSeconds = 15

// longestStopSeconds also ends a hang that nothing notices, such as one that begins as the store is closed.
const longestStopSeconds = 120

var errHungStop = errors.New("the disk has stopped answering, or is very slow, so the node could not finish its stop; its next start is as after a crash")

// unlessStopHangs waits for run. But once ctx has ended, it gives up if the disk goes on hanging, and the process must then exit.
// Everything stays open and locked until it does, so no other process can have the files while a write may yet land.
func unlessStopHangs(ctx context.Context, diskHangs func() bool, run func() error) error {
	done := make(chan error, 1)
	go func() { done <- run() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	for hung, waited := 0, 0; hung < hungStopSeconds && waited < longestStopSeconds; waited++ {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
		}
		if hung++; !diskHangs() {
			hung = 0
		}
	}
	return errHungStop
}

func (n *node) diskHangs() bool { return n != nil && (n.host.DiskHangs() || n.stamps.advancing.Load()) }
