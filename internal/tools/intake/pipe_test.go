package intake

import (
	"cmp"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

func TestAPipedTableMustEndItsLastRow(t *testing.T) {
	const cut = "key,amount\na,1500\nb,15"
	piped := func(text string) io.Reader {
		r, w, errPipe := os.Pipe()
		_, err := w.WriteString(text)
		if err := errors.Join(errPipe, err, w.Close()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = r.Close() })
		return r
	}
	for name, test := range map[string]struct {
		input   io.Reader
		refused bool
	}{
		"a cut pipe":   {piped(cut), true},
		"a whole pipe": {piped(cut + "00\r\n"), false},
		"a file":       {strings.NewReader(cut), false},
		"piped JSON":   {piped(`{"key":"a","value":15}`), false},
	} {
		var failure error
		for row, err := range NewFile(test.input, Options{}).Rows {
			failure = cmp.Or(failure, err, row.Err)
		}
		if (failure != nil) != test.refused {
			t.Errorf("%s gave %v", name, failure)
		}
	}
}
