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
	for name, test := range map[string]struct {
		input   io.Reader
		refused bool
	}{
		"a cut pipe":   {piped(t, cut), true},
		"a whole pipe": {piped(t, cut+"00\r\n"), false},
		"a file":       {strings.NewReader(cut), false},
		"piped JSON":   {piped(t, `{"key":"a","value":15}`), false},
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

func TestAPipedListMustEndItsLastKey(t *testing.T) {
	for _, cut := range []string{"policy/7\npolicy/12", "key\npolicy/7\npolicy/12", "name,key\nAnn,policy/12"} {
		if keys, err := Keys(piped(t, cut), KeyOptions{}); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Errorf("%q gave %q, %v", cut, keys, err)
		}
		for _, whole := range []io.Reader{strings.NewReader(cut + "3"), piped(t, cut+"3\n"), piped(t, cut+"3\r"), piped(t, cut+"3\r\n"), piped(t, `["policy/123"]`)} {
			if keys, err := Keys(whole, KeyOptions{}); err != nil || keys[len(keys)-1] != "policy/123" {
				t.Errorf("the whole of %q gave %q, %v", cut, keys, err)
			}
		}
	}
}

func TestAnArrayOfNumbersIsReadWholeOrRefused(t *testing.T) {
	for _, whole := range []string{"[\n  1001,\n  1002\n]", "[1001,\r\n1002]", "[ 1001\n, 1002 ]"} {
		for end := 1; end <= len(whole); end++ {
			keys, err := Keys(piped(t, whole[:end]+"\n"), KeyOptions{})
			if (err == nil) != (end == len(whole)) || err == nil && strings.Join(keys, " ") != "1001 1002" {
				t.Errorf("%q gave %q, %v", whole[:end], keys, err)
			}
		}
	}
}

func piped(t *testing.T, text string) io.Reader {
	r, w, errPipe := os.Pipe()
	_, err := w.WriteString(text)
	if err := errors.Join(errPipe, err, w.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = r.Close() })
	return r
}
