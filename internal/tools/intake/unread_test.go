package intake

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

var errDisk = &fs.PathError{Op: "read", Path: "file", Err: errors.New("input/output error")}

// failing is a file of which nothing from the offset at on can be read, once it has been rewound so many times.
type failing struct {
	file    *strings.Reader
	at      int64
	rewinds int
}

func (f *failing) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		f.rewinds--
	}
	return f.file.Seek(offset, whence)
}

func (f *failing) Read(p []byte) (int, error) {
	if f.rewinds > 0 {
		return f.file.Read(p)
	}
	left := f.at - (f.file.Size() - int64(f.file.Len()))
	if left == 0 {
		return 0, errDisk
	}
	return f.file.Read(p[:min(left, int64(len(p)))])
}

func TestAFailedReadGivesNoPartOfARow(t *testing.T) {
	const rows = headBytes>>16 + 2 // so that the read fails after the head
	note := strings.Repeat("x", 1<<16)
	for _, test := range []struct {
		name, first, row, last string
		rewinds                int
		encode                 func(string) string
	}{
		{"CSV, first reading", "key,note,n\n", "k%d,%s,123456789\n", "", 0, strings.Clone},
		{"CSV", "key,note,n\n", "k%d,%s,123456789\n", "", 1, strings.Clone},
		{"UTF-16", "key,note,n\n", "k%d,%s,123456789\n", "", 1, utf16},
		{"JSON Lines", "", `{"key":"k%d","reason":"%s","op":"put","value":123456789}` + "\n", "", 0, strings.Clone},
		{"JSON on several lines", "", `{"key":"k%d","reason":"%s",` + "\n" + `"op":"put","value":123456789}` + "\n", "", 0, strings.Clone},
		{"JSON array", "[", `{"key":"k%d","reason":"%s","op":"put","value":123456789},` + "\n", `{"key":"z","value":1}]`, 0, strings.Clone},
	} {
		text := test.first
		for n := range rows {
			text += fmt.Sprintf(test.row, n, note)
		}
		at := len(test.encode(text[:strings.LastIndex(text, "56789")]))
		read, stop := 0, error(nil)
		for row, err := range NewFile(&failing{strings.NewReader(test.encode(text + test.last)), int64(at), test.rewinds}, Options{}).Rows {
			if stop = err; err == nil {
				if read++; row.Err != nil || !strings.Contains(string(row.Write.Value), "123456789") {
					t.Errorf("%s: line %d ends in %q, with %v", test.name, row.Line, row.Write.Value[max(len(row.Write.Value)-20, 0):], row.Err)
				}
			}
		}
		if read >= rows || !errors.Is(stop, errDisk) || recantpb.CodeOf(stop) == recantpb.Code_CODE_INVALID || strings.Contains(stop.Error(), "jsontext") {
			t.Errorf("%s: %d rows, and then %v", test.name, read, stop)
		}
	}
}

func TestAFailedReadGivesNoListOfKeys(t *testing.T) {
	for _, file := range []string{"a\n", "key,n\na,1\n", `{"key":"a"}` + "\n"} {
		file += strings.Repeat(strings.Repeat(" ", 1023)+"\n", headBytes>>10) + `"b`
		if keys, err := Keys(&failing{file: strings.NewReader(file), at: int64(len(file))}, KeyOptions{}); !errors.Is(err, errDisk) {
			t.Errorf("%.20q gave %q, %v", file, keys, err)
		}
	}
}
