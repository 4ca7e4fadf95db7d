//go:build unix

package cli_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// varying matches what differs from one run to the next.
var varying = regexp.MustCompile(`\brb-\w+|\b[0-9a-f]{16}\b|\b\d{4}-\d\d-\d\dT[\d:.]+Z|127\.0\.0\.1:\d+(?m: +\d+$)?`)

var settling = regexp.MustCompile(`resolve rb-\w+ policy/2 --if-version \w+`)

func normalized(transcript string) string {
	lines := strings.Split(strings.TrimSpace(varying.ReplaceAllString(transcript, "*")), "\n")
	for i, line := range lines {
		lines[i] = strings.Join(strings.Fields(line), " ")
	}
	return strings.Join(lines, "\n")
}

// TestREADME runs the README's console blocks in one shell, and expects the output that they show.
func TestREADME(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	var script, want strings.Builder
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(string(readme), -1) {
		want.WriteString(block[1])
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				// The default ports may be taken.
				command = strings.Replace(command, "local up", "local up --base-port 0", 1)
				// A reader copies these from the last advice.
				command = settling.ReplaceAllLiteralString(command, `resolve $(recant conflicts show last policy/2 2>&1 | sed -n 's/.* resolve \(.*\) --action ACTION/\1/p')`)
				script.WriteString("cat <<'END'\n" + line + "END\n" + command)
			}
		}
	}
	if !strings.Contains(script.String(), "recant rollback start") {
		t.Fatal("the README has no walk-through")
	}

	dir := t.TempDir()
	t.Cleanup(func() { killCluster(t, dir) })
	shell := exec.Command("sh", "-c", script.String())
	shell.Env = []string{"PATH=" + os.Getenv("PATH"), "RECANT_DIR=" + dir}
	got, err := shell.CombinedOutput()
	if diff := cmp.Diff(normalized(want.String()), normalized(string(got))); err != nil || diff != "" {
		t.Errorf("the shell's error is %v, and its output differs (-README +actual):\n%s", err, diff)
	}
}
