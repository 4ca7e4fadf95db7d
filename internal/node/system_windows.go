package node

import (
	"os"
	"time"
)

// No node runs on Windows. The package is built there because the commands for backups import it.

func cpuTime() time.Duration { return 0 }

func openFileLimit() int { return ampleFiles }

func notifyOfDumps(chan<- os.Signal) {}
