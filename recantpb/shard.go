package recantpb

import "github.com/cespare/xxhash/v2"

// ShardOf returns the shard that holds key. It is part of the stored format.
func ShardOf(key string, shards uint32) uint32 {
	return uint32(xxhash.Sum64String(key) % uint64(shards))
}
