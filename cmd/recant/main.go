// Recant is a sharded record store that keeps every change, records who made it, and can undo a
// chosen set of changes under live traffic. This one program is both a node and its command line.
package main

import (
	"os"

	"github.com/harbor-mutual/recant/internal/tools/cli"
)

func main() { os.Exit(cli.Main()) }
