//go:build unix

package shelf

import (
	"os"
	"os/exec"
	"syscall"
)

// endWithChildren has a command's context end what its shell started too. That takes a process group of its own, which
// could neither ask at a terminal nor hear Ctrl-C. So where there is a terminal, only the shell is ended.
func endWithChildren(cmd *exec.Cmd) {
	if terminal, err := os.Open("/dev/tty"); err == nil {
		_ = terminal.Close() // it was not used
		return
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
}
