package recantpb

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// ShardOf returns the shard of a key that is in no partition. It is part of the stored format.
func ShardOf(key string, shards uint32) uint32 {
	return uint32(xxhash.Sum64String(key) % uint64(shards))
}

// MaxPartitions is how many prefixes a cluster may partition.
const MaxPartitions = 100

// Partitions are the prefixes under which keys with the same braced part share a shard. A cluster only ever gains
// them, and only where there has never been a key. So any later list places a record where it was written.
type Partitions []string

// BracedPart returns what lies between a key's first "{" and the next "}", or "".
func BracedPart(key string) string {
	if open := strings.IndexByte(key, '{'); open >= 0 {
		if length := strings.IndexByte(key[open:], '}'); length >= 0 {
			return key[open+1 : open+length]
		}
	}
	return ""
}

// Cover reports whether a key, or a prefix, begins with one of the prefixes.
func (p Partitions) Cover(key string) bool {
	return slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Of returns the name of a key's partition, or "" if it is in none.
func (p Partitions) Of(key string) string {
	if len(p) > 0 {
		if name := BracedPart(key); name != "" && p.Cover(key) {
			return name
		}
	}
	return ""
}

// ShardOf returns the shard that holds a key. It is part of the stored format.
func (p Partitions) ShardOf(key string, shards uint32) uint32 {
	if name := p.Of(key); name != "" {
		key = name
	}
	return ShardOf(key, shards)
}

// With returns a sorted list that has some more prefixes, each once.
func (p Partitions) With(more ...string) Partitions {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(p, more))))
}
