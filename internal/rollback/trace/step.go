package trace

import (
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/recantpb"
)

// A step ends once it has keysPerStep keys, read or written. Their slots fit in the nearest cache.
const keysPerStep = 128

// step is the sweep's next few events, with every key hashed once.
type step struct {
	events []event
	reads  []read
	hashes []uint64
}

// event is a decoded event. Its keys point into the batch.
type event struct {
	hashed
	version, follows hlc.Timestamp
	kind             Kind
	reads            []read
}

type read struct {
	hashed
	version hlc.Timestamp
}

// fill overwrites the step with the merger's next events.
func (s *step) fill(m *merger, t *table) error {
	s.events, s.reads, s.hashes = s.events[:0], s.reads[:0], s.hashes[:0]
	for m.more() && len(s.hashes) < keysPerStep {
		version, body := m.pop()
		r := codec.NewReader(body)
		e := event{version: version, kind: Kind(r.Byte()), hashed: t.hashed(r.Bytes()), follows: hlc.Timestamp(r.Uint64())}
		s.hashes = append(s.hashes, e.hash)
		reads, firstRead := codec.NewReader(r.Bytes()), len(s.reads)
		for reads.More() {
			read := read{t.hashed(reads.Bytes()), hlc.Timestamp(reads.Uint64())}
			s.reads, s.hashes = append(s.reads, read), append(s.hashes, read.hash)
		}
		if r.Failed() || reads.Failed() || len(e.key) > recantpb.MaxKeyBytes {
			return errMalformed
		}
		e.reads = s.reads[firstRead:]
		s.events = append(s.events, e)
	}
	return nil
}
