package cli

import (
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/internal/base/shell"
)

func TestAPrintedCommandGivesBackItsArguments(t *testing.T) {
	rng := rand.New(rand.NewPCG(19, 0))
	script := `recant() { printf '%s\1' "$@"; printf '\2'; }` + "\n"
	var wants [][]string
	for range 2000 {
		key, reason := awkwardText(rng), awkwardText(rng)
		line := commandLine("show", []string{"id", key}, "--reason", reason)
		if strings.ContainsFunc(line, shell.Hidden) {
			t.Fatalf("%q has a hidden character", line)
		}
		script, wants = script+line+"\n", append(wants, []string{"show", "id", key, reason})
	}
	sh := exec.CommandContext(t.Context(), "sh")
	sh.Stdin = strings.NewReader(script)
	out, err := sh.Output()
	runs := strings.Split(string(out), "\x01\x02")
	if err != nil || len(runs) != len(wants)+1 {
		t.Fatalf("%d of %d commands ran (%v)", len(runs)-1, len(wants), err)
	}
	for i, want := range wants {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.Bool("escaped", false, "")
		reason := flags.String("reason", "", "")
		err := flags.Parse(unescapeArgs(strings.Split(runs[i], "\x01")))
		if got := append(flags.Args(), *reason); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%q gave %q (%v), want %q", runs[i], got, err, want)
		}
	}
}
