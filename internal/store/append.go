package store

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/delta"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// How values are stored. Readers depend on none of these. journal/storage-values.md has the numbers.
const (
	// maxInlineBytes is the longest whole value that goes in its link. Shorter ones compress better
	// in a block than alone.
	maxInlineBytes = 512
	// maxDepth bounds the deltas that a read applies.
	maxDepth = 6
	// A delta is kept while the value is at least deltaGain times as long.
	deltaGain = 2
	// Every rebaseEvery versions, the delta is folded all the way down to the last whole value, and
	// must then meet rebaseGain, which is about how well a copy compresses. So large values with small
	// edits are copied rarely.
	rebaseEvery = 16
	rebaseGain  = 3
)

// Content is what a change leaves in its key.
type Content struct {
	// Value is nil if the key becomes absent.
	Value []byte
	// Delta, unless it is nil, leads from the key's previous value to Value.
	Delta delta.Delta
}

// appender is the scratch space of Append.
type appender struct {
	encoded [columnCount][]byte
	folds   [2][]byte
	actor   []byte
}

// Append adds a change to the fragment, and sets c.Version, above c.Reads, and c.Prev. A Revert
// takes its content from c.Restores. After an error nothing has been added.
func (w *Writer) Append(c *change.Change, content Content) error {
	if c.Op < change.Put || c.Op > change.Resolve {
		return fmt.Errorf("a change has the unknown operation %d", c.Op)
	}
	if content.Value != nil && len(content.Value) == 0 {
		return errors.New("a value may be absent, but not empty")
	}
	l, err := w.linkAfter(c.Key)
	if err != nil {
		return w.group.notice(dangling(err))
	}
	w.encoded[copyColumn] = w.encoded[copyColumn][:0]
	switch {
	case c.Op == change.Revert:
		err = w.restore(&l, c.Restores)
	case content.Value != nil:
		err = w.hold(&l, content)
	}
	if err != nil {
		return w.group.notice(err)
	}

	for _, read := range c.Reads {
		w.Raise(read.Version)
	}
	w.Raise(c.Restores)
	c.Version, c.Prev = w.Tick(), l.prev
	w.actor = append(w.actor[:0], c.Actor...)
	l.version, l.actor = c.Version, w.actor
	w.encoded[metaColumn] = appendMeta(w.encoded[metaColumn][:0], c)
	w.encoded[dataColumn] = l.append(w.encoded[dataColumn][:0])

	w.open.changes = append(w.open.changes, pendingChange{c.Key, c.Version, c.Prev, len(w.open.bytes)})
	s := step{kind: stepChange, version: c.Version, records: w.encoded}
	w.open.bytes = s.append(w.open.bytes)
	w.heads[c.Key] = c.Version
	if c.Op != change.Revert && content.Value != nil {
		hash, _ := w.group.cacheKey(c.Key)
		w.group.store.values.put(hash, Record{c.Version, c.Actor, content.Value}, w.id, w.id)
	}
	return nil
}

// linkAfter returns the link for a key's next version, with no value yet.
func (w *Writer) linkAfter(key string) (link, error) {
	head, err := w.head(key)
	if err != nil || head == 0 {
		return link{}, err
	}
	if err := w.reader.loadChain(head, head); err != nil {
		return link{}, err
	}
	before := w.reader.chain[0]
	l := link{ordinal: before.ordinal + 1, prev: head, skip: head}
	// From n-1, each skip pointer clears one of the low ones, until n&(n-1) is left.
	for hops := bits.TrailingZeros64(l.ordinal); err == nil && hops > 0; hops-- {
		if l.skip = before.skip; hops > 1 {
			before, err = w.reader.link(l.skip)
		}
	}
	return l, err
}

// restore gives l the value of an earlier version, without reading that value.
func (w *Writer) restore(l *link, version hlc.Timestamp) error {
	if version == 0 {
		return nil
	}
	old, err := w.reader.link(version)
	switch {
	case err != nil || old.form == formAbsent:
	case old.depth < maxDepth:
		l.form, l.depth, l.base = old.deltaForm(), old.depth+1, version
	default:
		l.form, l.depth, l.base, l.payload = old.form, old.depth, old.base, old.payload
	}
	return err
}

// hold gives l a value: as a delta if that pays, and otherwise whole.
func (w *Writer) hold(l *link, content Content) error {
	if content.Delta != nil && l.prev != 0 {
		if ok, err := w.fold(l, content); ok || err != nil {
			return err
		}
	}
	if len(content.Value) <= maxInlineBytes {
		l.form, l.payload = formInline, content.Value
		return nil
	}
	l.form = formCopy
	var err error
	buf := w.encoded[copyColumn]
	w.encoded[copyColumn], err = minlz.Encode(buf[:cap(buf)], content.Value, minlz.LevelFastest)
	return err
}

// fold joins the content's delta with those in the loaded chain, back to l's skip pointer. A read
// then applies one delta for each one in the ordinal's low bits. It sets l only if the result pays.
func (w *Writer) fold(l *link, content Content) (ok bool, err error) {
	downTo, limit := l.skip, len(content.Value)/deltaGain
	if l.ordinal%rebaseEvery == 0 {
		downTo, limit = 0, len(content.Value)/rebaseGain
	}
	if err := w.reader.loadChain(l.prev, downTo); err != nil {
		return false, dangling(err)
	}
	chain := w.reader.chain
	if chain[0].form == formAbsent {
		return false, nil
	}
	folded, base, form, depth := content.Delta, l.prev, chain[0].deltaForm(), chain[0].depth+1
	for i := 0; i < len(chain) && chain[i].isDelta() && chain[i].version > downTo; i++ {
		older := &chain[i]
		if folded, err = delta.Compose(w.folds[i%2][:0], older.payload, folded); err != nil {
			return false, codec.Damaged("folding the delta at %v: %w", older.version, err)
		}
		w.folds[i%2], base, form, depth = folded, older.base, older.form, older.depth
	}
	if len(folded) > limit || depth > maxDepth {
		return false, nil
	}
	l.form, l.depth, l.base, l.payload = form, depth, base, folded
	return true, nil
}
