package trace

import (
	"encoding/binary"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/hlc"
)

// Most of history is on keys that taint never reaches. The sieve finds the rest from a few fixed-width
// numbers for each event, in any order, so that only those are decoded and merged. It may let
// others through, which costs only time.

// A sign is a short hash of a key, the same on every node.
type sign uint32

// anySign is read by each event that matters whatever else it read.
const anySign sign = 0

func signOf(key string) sign { return sign(xxhash.Sum64String(key)) }

// digests are entries in ascending order: a version, the sign of its key, and one more number.
type digests []byte

const digestBytes = 8 + 4 + 4

func (d digests) add(version hlc.Timestamp, key sign, other uint32) digests {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(d, uint64(version)), uint64(key)|uint64(other)<<32)
}

// These are of the first entry.
func (d digests) version() hlc.Timestamp { return hlc.Timestamp(binary.LittleEndian.Uint64(d)) }
func (d digests) key() sign              { return sign(binary.LittleEndian.Uint32(d[8:])) }
func (d digests) other() uint32          { return binary.LittleEndian.Uint32(d[12:]) }

func (d digests) split(upTo hlc.Timestamp) (below, above digests) {
	n := sort.Search(len(d)/digestBytes, func(i int) bool { return d[i*digestBytes:].version() > upTo })
	return d[:n*digestBytes], d[n*digestBytes:]
}

// signSet is a Bloom filter. Its length is a power of two.
type signSet []uint64

func (f signSet) place(s sign) (word *uint64, bits uint64) {
	return &f[int(s)&(len(f)-1)], 1<<(s>>26) | 1<<(s>>20&63)
}

// lacks returns zero if the set has s.
func (f signSet) lacks(s sign) uint64 {
	word, bits := f.place(s)
	return bits &^ *word
}

func (f signSet) add(s sign) {
	word, bits := f.place(s)
	*word |= bits
}

// sieve says which keys may have spans by the end of one window of history.
type sieve struct {
	// known has the keys with spans before the window, and suspects those that may get their first in it.
	known, suspects signSet
	passesAll       bool
}

const (
	// suspectWords, 64 KiB, are wrong for 1 key in 50 when they hold the 30,000 of a usual window.
	suspectWords = 1 << 13
	// maxSiftings gives up on a window with a long chain of reads in it, and lets all of it through.
	maxSiftings = 8
)

func (s *sieve) passes(key sign) bool { return min(s.suspects.lacks(key), s.known.lacks(key)) == 0 }

// sift returns the events that pass, in room if they fit. It has no branch to mispredict, so its cache misses overlap.
func (s *sieve) sift(room, events digests) digests {
	room = append(room[:0], events...)
	if s.passesAll {
		return room
	}
	end := 0
	for ; len(events) > 0; events = events[digestBytes:] {
		*(*[digestBytes]byte)(room[end:]) = [digestBytes]byte(events)
		kept := 0
		if s.passes(events.key()) {
			kept = digestBytes
		}
		end += kept
	}
	return room[:end]
}

// prepare makes the sieve pass every key that reads one which it passes, among the streams' windows.
func (s *sieve) prepare(t *table, streams []*stream, pace func()) {
	if s.suspects == nil {
		s.suspects = make(signSet, suspectWords)
	}
	clear(s.suspects)
	s.suspects.add(anySign)
	s.known, s.passesAll = t.signs, t.evicted != nil
	for siftings, grew := 0, true; grew && !s.passesAll; siftings++ {
		grew, s.passesAll = false, siftings == maxSiftings
		for _, stream := range streams {
			pace()
			for d := stream.window.reads; len(d) > 0; d = d[digestBytes:] {
				if s.passes(sign(d.other())) && s.suspects.lacks(d.key()) != 0 {
					s.suspects.add(d.key())
					grew = true
				}
			}
		}
	}
}
