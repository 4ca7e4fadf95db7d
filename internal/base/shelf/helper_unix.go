//go:build unix

package shelf

import (
	"os/exec"
	"syscall"
)

// endWithChildren has a command's context end what its shell started too.
func endWithChildren(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
}
