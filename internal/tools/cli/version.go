package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this program's version", Args: takes(0, 0), Example: "  recant version --json",
		RunE: func(*cobra.Command, []string) error {
			build := struct {
				Version  string `json:"version"`
				Go       string `json:"go"`
				Platform string `json:"platform"`
			}{cluster.Release(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return a.result(build, func() { a.printf("recant %s %s %s\n", build.Version, build.Go, build.Platform) })
		},
	}
}
