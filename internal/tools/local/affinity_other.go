//go:build !linux

package local

import (
	"errors"
	"os/exec"
)

func startOn(cores []int, cmd *exec.Cmd) error {
	if len(cores) > 0 {
		return errors.New("nodes can be confined to cores only on Linux")
	}
	return cmd.Start()
}
