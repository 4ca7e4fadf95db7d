package trace

import (
	"bytes"
	"strings"

	"github.com/harbor-mutual/recant/internal/store"
)

// inheritedPack is added to a pack's name at each split. An heir that saves the same range again cuts it into other blocks, which must not
// mix with these. It sorts before spanRows, so a scan of the shorter name meets none of them.
const inheritedPack = "h"

// Divide shares one of a part's stored rows among the heirs of its group. Each gets its keys' part of a block as a block.
// The first heir gets a checkpoint's counts, and all get its watermark.
func Divide(stored store.Row, heirs int, heirOf func(key string) int, give func(heir int, row store.Row)) error {
	switch {
	case strings.HasPrefix(stored.Key, directoryRows):
		for heir := range heirs {
			give(heir, directoryRow(stored.Key[len(directoryRows):]+inheritedPack))
		}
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
	parts := map[int][]store.Row{}
	for {
		ok, err := c.next()
		if err != nil {
			return err
		} else if !ok {
			return giveBlocks(stored.Key, parts, give)
		}
		escaped, _, err := splitName(c.name)
		if err != nil || !bytes.HasPrefix(c.name, []byte(spanRows)) {
			return errMalformed
		}
		if heir, row := heirOf(recordKey(escaped)), (store.Row{Key: string(c.name), Value: c.value}); c.packed {
			parts[heir] = append(parts[heir], row)
		} else {
			give(heir, row)
		}
	}
}

// giveBlocks packs each heir's span rows from one block.
func giveBlocks(block string, parts map[int][]store.Row, give func(heir int, row store.Row)) error {
	for heir, rows := range parts {
		rangeEnd := len(blockRows + packName(0, 0))
		splits, _, ok := strings.Cut(block[min(rangeEnd, len(block)):], spanRows)
		if !ok {
			return errMalformed
		}
		for row := range packed(block[len(blockRows):rangeEnd]+splits+inheritedPack, func(yield func(name, value []byte) bool) {
			for i := 0; i < len(rows) && yield([]byte(rows[i].Key), rows[i].Value); i++ {
				continue
			}
		}) {
			give(heir, row)
		}
	}
	return nil
}
