package store

import (
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

// openKey is the key that a Writer is working on. A write looks at its key's head and then appends to it, and so
// finds it only once.
type openKey struct {
	// isOpen is false once the Writer's view may have changed.
	isOpen bool
	key    string
	hash   keyHash
	head   hlc.Timestamp
	// size is the length of the head's value, if sized is set.
	size  int
	sized bool
	tip   tip
	// passes says that Look has left the key out of the cache, and has kept the head's value here.
	passes bool
	value  []byte
}

// openKey makes key the open one.
func (w *Writer) openKey(key string) (_ *openKey, err error) {
	k := &w.current
	if k.isOpen && k.key == key {
		return k, nil
	}
	k.key, k.hash, k.sized, k.passes = key, w.seeds.hash(key), false, false
	k.tip.clear()
	// Whatever is being applied is in the overlay, so the cache may be asked without the group's lock.
	var known bool
	if k.head, known = w.heads[k.hash]; !known {
		k.head, known, _ = w.group.store.heads.get(k.hash)
	}
	if !known {
		k.head, err = w.group.head(key)
	}
	k.isOpen = err == nil
	return k, err
}

func (w *Writer) head(key string) (hlc.Timestamp, error) {
	k, err := w.openKey(key)
	return k.head, err
}

// Look shows a key's newest version and its value, which is nil if the key is absent. The value lies where it is
// cached, so look must not change it, keep it, or call the Writer.
func (w *Writer) Look(key string, look func(version hlc.Timestamp, value []byte)) error {
	k, err := w.openKey(key)
	if err != nil {
		return err
	}
	if !w.lookInCache(k, look) {
		value, err := w.headValue(k)
		if err != nil {
			return w.group.notice(err)
		}
		if k.passes = w.forJob && (k.head == 0 || w.reader.kit.version == k.head) && w.group.store.letsPass(); k.passes {
			k.value = append(k.value[:0], value...)
		} else if value != nil { // for the edit that is likely to follow
			w.group.store.values.putLabelled(k.hash, &valueLabel{version: k.head, commit: w.reader.chain[0].commit, writer: w.id, actor: w.reader.chain[0].actor}, value, w.id)
		}
		look(k.head, value)
	}
	w.work += k.size
	return nil
}

// lookInCache is Look, if the open key's value is cached. It also takes the tip from there.
func (w *Writer) lookInCache(k *openKey, look func(version hlc.Timestamp, value []byte)) bool {
	return k.head != 0 && w.group.store.values.lend(k.hash, k.head, w.id, func(tip, value []byte) {
		if k.size, k.sized = len(value), true; len(k.tip.sketches) == 0 {
			k.tip.bytes = append(k.tip.bytes[:0], tip...)
			k.tip.decode()
		}
		look(k.head, value)
	})
}

// headValue builds the open key's value from history.
func (w *Writer) headValue(k *openKey) (value []byte, err error) {
	if k.head != 0 {
		w.reader.open(k.head)
		value, err = w.reader.valueOf(k.head)
	}
	k.size, k.sized = len(value), err == nil
	return value, dangling(err)
}

// edited returns what a delta makes of the open key's value.
func (w *Writer) edited(k *openKey, d delta.Delta) (value []byte, err error) {
	apply := func(_ hlc.Timestamp, old []byte) { w.value, err = delta.Apply(w.value[:0], old, d) }
	if k.passes {
		apply(k.head, k.value)
	} else if !w.lookInCache(k, apply) {
		old, err := w.headValue(k)
		if err != nil {
			return nil, err
		}
		apply(k.head, old)
	}
	return w.value, err
}

// sketch returns the sketch of one of the open key's versions. It lasts until the next call.
func (w *Writer) sketch(k *openKey, version hlc.Timestamp) (*sketch, error) {
	if l, _ := k.tip.find(version); l != nil {
		return l, nil
	}
	w.reader.open(k.head)
	l, err := w.reader.revisionUnder(version, k.head)
	if err != nil {
		return nil, dangling(err)
	}
	outline := w.outlines.older[:0]
	if l.isDelta() {
		if outline, err = delta.Delta(l.payload).Outline(outline); err != nil {
			return nil, codec.Damaged("the delta at %v: %w", version, err)
		}
	}
	w.outlines.older = outline
	return k.tip.add(&l, outline), nil
}

// skipOf returns the skip pointer of one of the open key's versions. A kit has those of revisions that it lacks.
func (w *Writer) skipOf(k *openKey, version hlc.Timestamp) (hlc.Timestamp, error) {
	if l, _ := k.tip.find(version); l != nil {
		return l.skip, nil
	}
	w.reader.open(k.head)
	skip, err := w.reader.skipOf(version, k.head)
	return skip, dangling(err)
}
