package shelf

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The test runs itself again, on a terminal of its own.
func TestACredentialProcessMayAskAtTheTerminal(t *testing.T) {
	const onTerminal = "RECANT_TEST_ON_TERMINAL"
	if os.Getenv(onTerminal) != "" {
		keys, err := profile{patience: time.Minute}.run(`read code </dev/tty && [ "$code" = 123456 ] && ` + printKeys)
		if keys.AccessKeyID != "KEY" || err != nil {
			t.Errorf("the key is %q (%v)", keys.AccessKeyID, err)
		}
		return
	}
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require(err)
	defer keyboard.Close()
	require(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGPTN)
	require(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require(err)
	defer terminal.Close()
	_, err = keyboard.WriteString("123456\n")
	require(err)

	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // this test
	again.Env, again.Stdin = append(os.Environ(), onTerminal+"=1"), terminal
	again.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
