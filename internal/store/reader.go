package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

// source is a history to read: a Group's, or a Writer's longer one.
type source interface {
	head(key string) (hlc.Timestamp, error)
	recordSource
	owner() *Group
}

// reader follows revisions, with buffers that it reuses. What it returns lasts until its next call.
type reader struct {
	source source
	// kit is the last one opened. Its records are taken in place of history's.
	kit kit
	// chain is the revisions from one version down towards a whole value. It is kept, since the same version
	// is often wanted twice in a row.
	chain      []revision
	chainBytes []byte

	// passedCommit is the commit field of the last revision that a seek went past.
	passedCommit hlc.Timestamp

	revisionBytes []byte
	value, spare  []byte
	// whole is the copy that was decoded last, for version wholeOf. A key's versions often share one.
	whole, compressed []byte
	wholeOf           hlc.Timestamp
}

// dangling turns the absence of a version that a head or a revision names into damage.
func dangling(err error) error {
	if errors.Is(err, ErrNoVersion) {
		return codec.Damaged("history refers to a missing record: %s", err.Error())
	}
	return err
}

func noVersion(version hlc.Timestamp) error { return fmt.Errorf("%w: %v", ErrNoVersion, version) }

// revision returns a version's revision.
func (r *reader) revision(version hlc.Timestamp) (revision, error) {
	return r.revisionUnder(version, 0)
}

// revisionUnder is revision for a version on which a later one rests.
func (r *reader) revisionUnder(version, later hlc.Timestamp) (revision, error) {
	for i := range r.chain {
		if r.chain[i].version == version {
			return r.chain[i], nil
		}
	}
	var err error
	if r.revisionBytes, err = r.fetch(r.revisionBytes[:0], dataColumn, version, later); err != nil {
		return revision{}, err
	}
	return decodeRevision(version, r.revisionBytes)
}

// seek returns the key's last version at or below asOf, and its first above. Either may be zero.
func (r *reader) seek(key string, asOf hlc.Timestamp) (at, next hlc.Timestamp, err error) {
	if at, err = r.source.head(key); err != nil {
		return 0, 0, err
	}
	return r.seekFrom(at, asOf)
}

// seekFrom is seek among a version and its key's earlier ones.
func (r *reader) seekFrom(version, asOf hlc.Timestamp) (at, next hlc.Timestamp, err error) {
	for at = version; err == nil && at > asOf; {
		var l revision
		l, err = r.revision(at)
		if next, at, r.passedCommit = at, l.prev, l.commit; l.skip > asOf {
			at = l.skip
		}
	}
	return at, next, dangling(err)
}

// loadChain makes r.chain start at version, and reach down through all the revisions that its value rests on.
func (r *reader) loadChain(version hlc.Timestamp) error {
	if len(r.chain) == 0 || r.chain[0].version != version {
		r.chain, r.chainBytes = r.chain[:0], r.chainBytes[:0]
		if err := r.extendChain(version, 0); err != nil {
			return err
		}
	}
	for {
		last := &r.chain[len(r.chain)-1]
		if last.form != formDelta || last.base == 0 {
			return nil
		}
		if err := r.extendChain(last.base, version); err != nil {
			return dangling(err)
		}
	}
}

func (r *reader) extendChain(version, later hlc.Timestamp) error {
	buf, err := r.fetch(r.chainBytes, dataColumn, version, later)
	if err != nil {
		return err
	}
	l, err := decodeRevision(version, buf[len(r.chainBytes):])
	if err == nil {
		r.chain, r.chainBytes = append(r.chain, l), buf
	}
	return err
}

// valueOf returns a version's value, or nil if it is absent or the version is zero.
func (r *reader) valueOf(version hlc.Timestamp) ([]byte, error) {
	if version == 0 {
		return nil, nil
	}
	err := r.loadChain(version)
	if err != nil || r.chain[0].form == formAbsent {
		return nil, err
	}
	var value []byte
	switch bottom := &r.chain[len(r.chain)-1]; bottom.form {
	case formInline:
		r.value = append(r.value[:0], bottom.payload...)
		value = r.value
	case formCopy:
		value, err = r.loadCopy(bottom.version)
	case formDeltaOnCopy:
		value, err = r.loadCopy(bottom.base)
	default:
		err = codec.Damaged("the delta at %v has no base", version)
	}
	if err != nil {
		return nil, err
	}
	for i := range slices.Backward(r.chain) {
		if l := &r.chain[i]; l.isDelta() && len(l.payload) > 0 {
			if r.spare, err = delta.Apply(r.spare[:0], value, l.payload); err != nil {
				return nil, codec.Damaged("the delta at %v: %w", l.version, err)
			}
			value, r.value, r.spare = r.spare, r.spare, r.value
		}
	}
	return value, nil
}

// loadCopy returns the copy on which the loaded chain rests.
func (r *reader) loadCopy(version hlc.Timestamp) (_ []byte, err error) {
	if r.wholeOf == version && version != 0 {
		return r.whole, nil
	}
	r.wholeOf = 0
	if r.compressed, err = r.fetch(r.compressed[:0], copyColumn, version, r.chain[0].version); err != nil {
		return nil, dangling(err)
	}
	if r.whole, err = minlz.Decode(r.whole[:cap(r.whole)], r.compressed); err != nil {
		return nil, codec.Damaged("the copy at %v: %w", version, err)
	}
	r.wholeOf = version
	return r.whole, nil
}

// forget is for when a version may come to mean something else.
func (r *reader) forget() {
	r.chain, r.wholeOf = r.chain[:0], 0
	r.kit.clear()
}

// recordOf returns the state that a version left its key in. next is the key's next version, or zero.
func (r *reader) recordOf(version, next hlc.Timestamp) (Record, error) {
	if next == 0 {
		r.open(version)
	}
	value, err := r.valueOf(version)
	if err != nil {
		return Record{}, dangling(err)
	}
	return Record{Version: version, Commit: r.chain[0].commit, Actor: string(r.chain[0].actor), Value: value}, nil
}

// change returns a change that the caller may keep. With no source of lenders, it has no Reads.
func (r *reader) change(version hlc.Timestamp, from recordSource) (*change.Change, error) {
	record, err := r.fetch(nil, metaColumn, version, 0)
	if err != nil {
		return nil, err
	}
	c := new(change.Change)
	if err := decodeMeta(c, version, record, &lenders{from: from}); err != nil {
		return nil, err
	}
	if from == nil {
		c.Reads = nil
	}
	return c, nil
}
