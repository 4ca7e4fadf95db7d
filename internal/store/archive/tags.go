package archive

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// A bundle's table can check only whole chunks, but an old value rests on blocks of a few KiB that lie far apart. So once a
// node has checked a chunk it keeps a tag for each of its pages, and from then on fetches only the pages that it needs.
// journal/bugs/exports-read-whole-chunks.md has the figures.
const (
	pageBytes     = 4 << 10
	pagesPerChunk = chunkBytes / pageBytes
	// taggedChunkBytes is more memory than one chunk's tags take, with their place in the map.
	taggedChunkBytes = 256
)

func pagesIn(size int64) int { return int((size + pageBytes - 1) / pageBytes) }

func (b Bundle) pageSize(number int) int64 { return min(pageBytes, b.Size-int64(number)*pageBytes) }

// tag is the start of a page's HMAC. It can be short because neither it nor its key ever leaves the node's memory.
type tag [8]byte

// tagsOf returns the tags of some neighbouring pages.
func (a *Archive) tagsOf(pages []byte) []tag {
	tags, mac := make([]tag, 0, pagesIn(int64(len(pages)))), hmac.New(sha256.New, []byte(a.tagKey()))
	var sum hash
	for page := range slices.Chunk(pages, pageBytes) {
		mac.Reset()
		mac.Write(page)
		tags = append(tags, tag(mac.Sum(sum[:0])))
	}
	return tags
}

type chunkID partID

// checkedChunks has the tags of some chunks. Archive.mu guards it.
type checkedChunks struct {
	tags map[chunkID][]tag
	most int
}

// add makes room by dropping any chunk, as scattered reads favour none.
func (c *checkedChunks) add(id chunkID, tags []tag) {
	for other := range c.tags {
		if len(c.tags) < c.most {
			break
		}
		delete(c.tags, other)
	}
	c.tags[id] = tags
}
