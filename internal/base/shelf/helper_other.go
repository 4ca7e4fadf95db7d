//go:build !unix

package shelf

import "os/exec"

func endWithChildren(*exec.Cmd) {}
