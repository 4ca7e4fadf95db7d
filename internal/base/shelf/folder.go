package shelf

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// folder is a shelf that only its owner can read. Whoever reads a whole object checks it, so
// that comes from the disk: the system's cache may hold a sound copy of one that has rotted.
type folder string

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path := filepath.Join(string(f), name)
	if err := durable.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return durable.ReplacePrivate(path, data)
}

func (f folder) Get(_ context.Context, name string, limit int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(f), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	durable.Forget(file.Fd(), 0, 0)
	return io.ReadAll(io.LimitReader(file, limit))
}

func (f folder) ReadPart(_ context.Context, name string, offset, length int64, w io.Writer) error {
	file, err := os.Open(filepath.Join(string(f), name))
	if err != nil {
		return err
	}
	defer file.Close()
	return readPart(file, offset, length, w)
}

// ReadBeside implements Mounted.
func (f folder) ReadBeside(witness, name string, length int64, w io.Writer) error {
	return f.beside(witness, name, func(file *os.File) error { return readPart(file, 0, length, w) })
}

// ListBeside implements Mounted.
func (f folder) ListBeside(witness, section string) (names []string, err error) {
	err = f.beside(witness, section, func(dir *os.File) (err error) {
		names, err = dir.Readdirnames(0)
		return err
	})
	for i := range names {
		names[i] = section + "/" + names[i]
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return names, err
}

// beside opens a file in a place that has the witness. It follows the folder's name only once.
func (f folder) beside(witness, name string, use func(*os.File) error) error {
	dir, err := os.Open(string(f))
	var found *os.File
	if err == nil {
		defer dir.Close()
		found, err = openIn(dir, witness)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return ErrElsewhere
	} else if err != nil {
		return err
	}
	defer found.Close()
	file, err := openIn(dir, name)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

func readPart(file *os.File, offset, length int64, w io.Writer) (err error) {
	if offset == 0 {
		if info, err := file.Stat(); err == nil && info.Size() <= length {
			durable.Forget(file.Fd(), 0, 0)
		}
	}
	if _, err = io.CopyN(w, io.NewSectionReader(file, offset, length), length); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", file.Name(), io.ErrUnexpectedEOF)
	}
	return err
}

func (f folder) List(_ context.Context, section string) (map[string]int64, error) {
	entries, err := os.ReadDir(filepath.Join(string(f), section))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), durable.DraftPrefix) {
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
