package trace

import (
	"bytes"
	"strings"

	"github.com/harbor-mutual/recant/internal/store"
)

// EachKey takes apart one stored row of a copy of the conflict list, and visits each span row in it
// with its key. Those rows make a copy with no packs. That is how a copy is divided: a pack cannot be,
// because a delivery that was cut short goes on adding blocks to it.
func EachKey(stored store.Row, visit func(key string, row store.Row)) error {
	c := cursor{fetched: []store.Row{stored}, packed: strings.HasPrefix(stored.Key, blockRows)}
	if strings.HasPrefix(stored.Key, directoryRows) {
		return nil
	}
	for {
		ok, err := c.next()
		if !ok || err != nil {
			return err
		}
		escaped, _, err := splitName(c.name)
		if err != nil || !bytes.HasPrefix(c.name, []byte(spanRows)) {
			return errMalformed
		}
		visit(recordKey(escaped), store.Row{Key: string(c.name), Value: c.value})
	}
}
