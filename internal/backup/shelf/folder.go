package shelf

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/durable"
)

// partialPrefix begins the name of a file that is still being written.
const partialPrefix = ".partial-"

// folder is a shelf that only its owner can read.
type folder string

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path := filepath.Join(string(f), name)
	section := filepath.Dir(path)
	if err := makeDir(section); err != nil {
		return err
	}
	file, err := os.CreateTemp(section, partialPrefix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.SyncDir(vfs.Default, section)
}

// makeDir is os.MkdirAll, made durable.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(dir, 0o700), durable.SyncDir(vfs.Default, filepath.Dir(dir)))
}

func (f folder) Get(_ context.Context, name string, limit int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(f), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit))
}

func (f folder) List(_ context.Context, section string) (map[string]int64, error) {
	entries, err := os.ReadDir(filepath.Join(string(f), section))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), partialPrefix) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		sizes[section+"/"+entry.Name()] = info.Size()
	}
	return sizes, nil
}
