package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// DumpGoroutines writes this process's stacks to a file in dir, like ones once, and returns its path.
func DumpGoroutines(dir string) (path string, _ error) {
	path = filepath.Join(dir, "goroutines.txt")
	file, err := os.Create(path)
	if err != nil {
		return path, err
	}
	return path, errors.Join(pprof.Lookup("goroutine").WriteTo(file, 1), file.Close())
}

// DumpOnSignal calls DumpGoroutines at each SIGUSR1, for the rest of the process's life.
func DumpOnSignal(dir string, log *slog.Logger) {
	signals := make(chan os.Signal, 1)
	notifyOfDumps(signals)
	go func() {
		for range signals {
			if path, err := DumpGoroutines(dir); err != nil {
				log.Warn("could not write the goroutines", "error", err)
			} else {
				log.Info("wrote the goroutines", "file", path)
			}
		}
	}()
}
