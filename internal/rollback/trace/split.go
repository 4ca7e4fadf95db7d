package trace

import (
	"bytes"
	"strings"

	"github.com/harbor-mutual/recant/internal/store"
)

// Divide shares one of a part's stored rows among the heirs of its group. A pack is taken apart into span rows.
// The first heir gets a checkpoint's counts, and all get its watermark.
func Divide(stored store.Row, heirs int, heirOf func(key string) int, give func(heir int, row store.Row)) error {
	switch {
	case strings.HasPrefix(stored.Key, directoryRows):
		return nil
	case stored.Key == checkpointRow, stored.Key == cutRow:
		whole, err := decodeCheckpoint(stored.Value)
		give(0, stored)
		for heir := 1; heir < heirs; heir++ {
			give(heir, store.Row{Key: stored.Key, Value: checkpoint{Progress: Progress{Through: whole.Through}}.encode()})
		}
		return err
	}
	c := cursor{fetched: []store.Row{stored}, packed: strings.HasPrefix(stored.Key, blockRows)}
	for {
		ok, err := c.next()
		if !ok || err != nil {
			return err
		}
		escaped, _, err := splitName(c.name)
		if err != nil || !bytes.HasPrefix(c.name, []byte(spanRows)) {
			return errMalformed
		}
		give(heirOf(recordKey(escaped)), store.Row{Key: string(c.name), Value: c.value})
	}
}
