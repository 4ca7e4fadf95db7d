package salvage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// Change is one that the cluster lacks.
type Change struct {
	*recantpb.Change
	// Members is how many changes its transaction made, in all groups.
	Members uint32
}

// Changes can be read more than once.
type Changes = iter.Seq2[Change, error]

// WriteHistory writes every change as an audit prints it, with the size of its transaction.
func WriteHistory(w io.Writer, changes Changes) error {
	for c, err := range changes {
		if err != nil {
			return err
		}
		line, err := apijson.Marshal(c.Change)
		if err != nil {
			return err
		}
		if c.Members > 0 {
			line = fmt.Appendf(line[:len(line)-1], `,"txn_changes":%d}`, c.Members)
		}
		if _, err := w.Write(append(line, '\n')); err != nil {
			return err
		}
	}
	return nil
}

// ReadHistory yields, once, what WriteHistory wrote.
func ReadHistory(r io.Reader) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		lines := bufio.NewReader(r)
		for number := 1; ; number++ {
			line, err := lines.ReadBytes('\n')
			var c Change
			switch {
			case errors.Is(err, io.EOF) && len(bytes.TrimSpace(line)) == 0:
				return
			case err == nil || errors.Is(err, io.EOF):
				if c, err = decodeLine(line); err != nil {
					err = recantpb.Invalidf("line %d is not that of a salvage's NAME.history.jsonl: %v", number, err)
				}
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

func decodeLine(line []byte) (Change, error) {
	var size struct {
		Members uint32 `json:"txn_changes"`
	}
	c, err := apijson.DecodeChange(line)
	if err == nil {
		err = json.Unmarshal(line, &size, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	}
	if c.GetTxn() != "" && size.Members == 0 { // release 0.3.0 gave no size, so nothing shows that it is whole
		size.Members = math.MaxInt32
	}
	return Change{c, size.Members}, err
}
