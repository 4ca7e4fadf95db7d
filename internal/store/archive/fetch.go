package archive

import (
	"crypto/sha256"
	"slices"
)

// stretch is the pages of one chunk that a request brings.
type stretch struct {
	first, end int
	// tags has one for each. If it is nil, the stretch is the whole chunk.
	tags []tag
	// parts are those of them that nobody had.
	parts []*part
}

// claim asks for those of some pages that nobody has. It needs Archive.mu. The table is asked for beside
// them, so a first read takes one round trip.
func (r *remote) claim(first, end int) {
	var runs [][]stretch
	var table *part
	for start := first - first%pagesPerChunk; start < end; start += pagesPerChunk {
		s := r.claimInChunk(max(first, start), min(end, start+pagesPerChunk))
		if len(s.parts) == 0 {
			continue
		}
		if last := len(runs) - 1; last >= 0 && len(runs[last]) < chunksPerRequest && runs[last][len(runs[last])-1].end == s.first {
			runs[last] = append(runs[last], s)
		} else {
			runs = append(runs, []stretch{s})
		}
		if s.tags == nil && table == nil {
			var fetch bool
			if table, fetch = r.archive.cache.claim(partID{r.bundle.Hash, tablePart}, int64(TableBytes(r.bundle.Size))); fetch {
				go r.fetchTable(table)
			}
		}
	}
	for _, run := range runs {
		go r.fetchRun(table, run)
	}
}

// checkable widens some pages of one chunk to the least that can be checked. It needs Archive.mu.
func (r *remote) checkable(first, end int) stretch {
	chunk := first / pagesPerChunk
	start := chunk * pagesPerChunk
	if tags := r.archive.checked.tags[chunkID{r.bundle.Hash, chunk}]; tags != nil {
		return stretch{first: first, end: end, tags: tags[first-start : end-start]}
	}
	return stretch{first: start, end: min(start+pagesPerChunk, pagesIn(r.bundle.Size))}
}

func (r *remote) claimInChunk(first, end int) (s stretch) {
	c, b := &r.archive.cache, &r.bundle
	for first < end && c.use(partID{b.Hash, first}) != nil {
		first++
	}
	for first < end && c.use(partID{b.Hash, end - 1}) != nil {
		end--
	}
	if first < end {
		s = r.checkable(first, end)
	}
	for number := s.first; number < s.end; number++ {
		if p, fetch := c.claim(partID{b.Hash, number}, b.pageSize(number)); fetch {
			s.parts = append(s.parts, p)
		}
	}
	return s
}

func (r *remote) fetchTable(table *part) {
	var data []byte
	err := r.archive.anywhere(r.bundle, func(location string) (err error) {
		if data, err = r.archive.readPart(location, r.bundle, r.bundle.Size, table.bytes); err == nil && sha256.Sum256(data) != r.bundle.TableHash {
			return ErrBad
		}
		return err
	})
	r.archive.settle(table, data, err)
}

// fetchRun gets some neighbouring stretches. If all have tags, table may be nil.
func (r *remote) fetchRun(table *part, run []stretch) {
	offset, done := int64(run[0].first)*pageBytes, r.archive.timeFetch()
	length := min(int64(run[len(run)-1].end)*pageBytes, r.bundle.Size) - offset
	var data []byte
	var tableErr error
	pages := func(first, end int) []byte {
		return data[int64(first)*pageBytes-offset : min(int64(end)*pageBytes-offset, length)]
	}
	err := r.archive.anywhere(r.bundle, func(location string) (err error) {
		if data, err = r.archive.readPart(location, r.bundle, offset, length); table != nil {
			<-table.ready
			tableErr = table.err
		}
		if err == nil && tableErr == nil && slices.ContainsFunc(run, func(s stretch) bool { return !r.check(table, s, pages(s.first, s.end)) }) {
			return ErrBad
		}
		return err
	})
	if err == nil {
		err = tableErr
	}
	for _, s := range run {
		for _, p := range s.parts {
			var page []byte
			if err == nil { // Each has its own memory, or one that stayed in the cache would keep its neighbours'.
				page = slices.Clone(pages(p.id.number, p.id.number+1))
			}
			r.archive.settle(p, page, err)
		}
	}
	done()
}

// check reports whether data is a stretch's. If it took the table to show that, it keeps the chunk's tags.
func (r *remote) check(table *part, s stretch, data []byte) bool {
	a, chunk := r.archive, s.first/pagesPerChunk
	tags := a.tagsOf(data)
	if s.tags != nil {
		return slices.Equal(tags, s.tags)
	}
	if !matches(table.data, chunk, data) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checked.add(chunkID{r.bundle.Hash, chunk}, tags)
	return true
}
