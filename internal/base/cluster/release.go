package cluster

import (
	"runtime/debug"
	"strings"
)

// Version is that of the release which this source is, or leads up to.
const Version = "0.6.0"

// Release names this build: its Version and, if Go has stamped those, its commit's time and hash.
func Release() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return releaseOf(nil)
	}
	return releaseOf(info.Settings)
}

// releaseOf puts the time first, so that a later commit's package sorts later.
func releaseOf(settings []debug.BuildSetting) string {
	stamps := map[string]string{}
	for _, s := range settings {
		stamps[s.Key] = s.Value
	}
	name, hash := "v"+Version, stamps["vcs.revision"]
	if hash == "" {
		return name
	}
	name += "+" + strings.NewReplacer("-", "", ":", "", "T", "", "Z", "").Replace(stamps["vcs.time"]) + "." + hash[:min(len(hash), 8)]
	if stamps["vcs.modified"] == "true" {
		name += ".dirty"
	}
	return name
}
