package cli

import (
	"errors"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this program's version", Args: takes(0, 0), Example: "  recant version --json",
		RunE: func(*cobra.Command, []string) error {
			// Go stamps a build with its tag, or else with its commit's date and hash.
			info, ok := debug.ReadBuildInfo()
			if !ok {
				return errors.New("this program was built without a version")
			}
			build := struct {
				Version  string `json:"version"`
				Go       string `json:"go"`
				Platform string `json:"platform"`
			}{info.Main.Version, info.GoVersion, runtime.GOOS + "/" + runtime.GOARCH}
			return a.result(build, func() { a.printf("recant %s %s %s\n", build.Version, build.Go, build.Platform) })
		},
	}
}
