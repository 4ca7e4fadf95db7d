package shell_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/shell"
)

func TestAShellReadsEachWordBack(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("there is no bash")
	}
	words := []string{"", "plain", "a b", "it's", `"$HOME"`, "`echo`", "*", "~", "=x", "#", `\`, "é", "a\nb\n", "\x1b1'\\!", "\u202e", "caf\xe9"}
	line := shell.Join(words...)
	out, err := exec.CommandContext(t.Context(), "bash", "-c", `printf '%s\0' `+line).Output()
	if got := strings.Split(string(out), "\x00"); err != nil || !slices.Equal(got[:len(got)-1], words) || strings.ContainsFunc(line, shell.Hidden) {
		t.Errorf("%q gave %q (%v)", line, got, err)
	}
}
