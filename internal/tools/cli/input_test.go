package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/tools/intake"
)

// changedLate runs change before the first read that follows so many bytes.
type changedLate struct {
	io.Reader
	after  int
	change func()
}

func (c *changedLate) Read(p []byte) (int, error) {
	if c.after <= 0 && c.change != nil {
		c.change()
		c.change = nil
	}
	n, err := c.Reader.Read(p)
	c.after -= n
	return n, err
}

func (c *changedLate) Seek(offset int64, whence int) (int64, error) {
	if file, ok := c.Reader.(io.Seeker); ok {
		return file.Seek(offset, whence)
	}
	return 0, errors.ErrUnsupported
}

func TestAFileThatChangesIsReadNoFurther(t *testing.T) {
	const amount = "123456789"
	gap := strings.Repeat(" ", 1<<16) // so that few rows fill more than one read
	records := func(file io.Reader) error {
		for row, err := range intake.NewFile(file, intake.Options{}).Rows {
			if err != nil {
				return err
			}
			if row.Err != nil || !strings.Contains(string(row.Write.Value), amount) {
				t.Errorf("line %d gave %s, %v", row.Line, row.Write.Value, row.Err)
			}
		}
		return nil
	}
	keys := func(file io.Reader) error {
		_, err := intake.Keys(file, intake.KeyOptions{})
		return err
	}
	table, object := "key,n\n"+strings.Repeat("k,"+gap+amount+"\n", 20), `{"key":"k","value":`+gap+amount+"}"
	for name, form := range map[string]struct {
		text  string
		after int
		stdin bool
		read  func(io.Reader) error
	}{
		"CSV, first reading":    {table, 1, false, records},
		"CSV, between readings": {table, len(table), false, records},
		"CSV, second reading":   {table, len(table) + 1, false, records},
		"CSV, standard input":   {table, 1, true, records},
		"JSON Lines":            {strings.Repeat(object+"\n", 20), 1, false, records},
		"JSON array":            {"[" + strings.Repeat(object+",", 20) + object + "]", 1, false, records},
		"keys":                  {strings.Repeat(gap+amount+"\n", 20), 1, false, keys},
	} {
		for change, test := range map[string]struct {
			do   func(path string) error
			want error
		}{
			"emptied": {func(path string) error { return os.Truncate(path, 0) }, errInputChanged},
			"rewritten": {func(path string) error {
				return os.WriteFile(path, []byte(strings.ReplaceAll(form.text, "5", "0")), 0o600)
			}, errInputChanged},
			"grown":   {func(path string) error { return os.WriteFile(path, []byte(form.text+"\n"), 0o600) }, errInputChanged},
			"renamed": {func(path string) error { return os.Rename(path, path+".old") }, nil},
		} {
			t.Run(name+"/"+change, func(t *testing.T) {
				path, longAgo := filepath.Join(t.TempDir(), "file"), time.Unix(1e9, 0)
				if err := errors.Join(os.WriteFile(path, []byte(form.text), 0o600), os.Chtimes(path, longAgo, longAgo)); err != nil {
					t.Fatal(err)
				}
				stdin, err := os.Open(path)
				if err != nil {
					t.Fatal(err)
				}
				defer stdin.Close()
				arg := path
				if form.stdin {
					arg = "-"
				}
				file, err := (&app{stdin: stdin}).open(arg)
				if err != nil {
					t.Fatal(err)
				}
				defer file.Close()
				err = form.read(&changedLate{file, form.after, func() {
					if err := test.do(path); err != nil {
						t.Error(err)
					}
				}})
				if !errors.Is(err, test.want) {
					t.Errorf("the reading ended with %v, want %v", err, test.want)
				}
			})
		}
	}
}
