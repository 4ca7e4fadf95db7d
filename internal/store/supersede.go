package store

import "github.com/harbor-mutual/recant/internal/base/change"

// Supersede is Append for a key whose newest version cannot be read. The new one names it as its prev, and rests on nothing
// older: its value is whole, and the key's ordinals and skip pointers begin again.
func (w *Writer) Supersede(c *change.Change, value []byte) error {
	k, err := w.openKey(c.Key)
	if err != nil {
		return err
	}
	if _, err := w.sketch(k, k.head); err != nil && k.head != 0 {
		k.tip.add(&revision{version: k.head, ordinal: 1}, nil) // so the next skips to zero
	}
	defer func() { k.isOpen = false }()
	return w.Append(c, Content{Value: value})
}
