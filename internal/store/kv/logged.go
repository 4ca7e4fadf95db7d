package kv

import (
	"container/heap"
	"slices"
	"sort"
	"sync"
)

// logged holds a layer's rows whose keys come in no order, and are often listed. To write one only appends it. Cursors sort them in
// runs, and share those, so each sorts little more than what has been written since the last.
type logged struct {
	unsorted
	// runs has a func() []textRef for each stretch of refs that a cursor has needed. Clones share it.
	runs *sync.Map
}

// runLengths each divide the one before. The longest is also a number of chunks, and the others divide a chunk.
var runLengths = [...]int{8 * refsPerChunk, refsPerChunk, refsPerChunk / 8, refsPerChunk / 64}

// Log is Set for such a row. Only cursors see it. The key may be written in no other way.
func (l *Layer) Log(key, value string) {
	if l.logged.refs == nil {
		l.logged.runs = new(sync.Map)
	}
	l.logged.add(l, l.keep(key, value))
}

// dropLogged makes a new list, as clones share the old one.
func (l *Layer) dropLogged(drop span) {
	old := l.logged
	if !old.meets(drop) {
		return
	}
	l.logged = logged{runs: new(sync.Map)}
	for _, ref := range slices.Concat(old.refs...) {
		if key, _ := l.text(ref); !drop.has(key) {
			l.logged.add(l, ref)
		}
	}
}

// sortedRuns returns all the logged rows, in runs from the oldest to the newest.
func (l *Layer) sortedRuns() (runs [][]textRef) {
	refs := l.logged.refs
	sorted := func(start, length int) []textRef {
		part := refs[start/refsPerChunk:]
		if length < refsPerChunk {
			part = refList{part[0][start%refsPerChunk:][:length]}
		} else {
			part = part[:length/refsPerChunk]
		}
		return slices.AppendSeq(make([]textRef, 0, length), l.sort(part, func() {}))
	}
	done, count := 0, (len(refs)-1)*refsPerChunk+len(refs[len(refs)-1])
	for _, length := range runLengths {
		for ; done+length <= count; done += length {
			stretch := [2]int{done, length}
			run, known := l.logged.runs.Load(stretch)
			if !known {
				run, _ = l.logged.runs.LoadOrStore(stretch, sync.OnceValue(func() []textRef { return sorted(stretch[0], length) }))
			}
			runs = append(runs, run.(func() []textRef)())
		}
	}
	if done < count {
		runs = append(runs, sorted(done, count-done))
	}
	return runs
}

// loggedIter merges a layer's runs.
type loggedIter struct {
	layer *Layer
	runs  [][]textRef
	heads runHeads
}

// runHead is what is left of a run, and the first key in that.
type runHead struct {
	key    string
	rest   []textRef
	number int
}

// runHeads is a heap with the lowest key on top and, among equals, the newest run.
type runHeads []runHead

func (h runHeads) Len() int      { return len(h) }
func (h runHeads) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h runHeads) Less(i, j int) bool {
	return h[i].key < h[j].key || h[i].number > h[j].number && h[i].key == h[j].key
}

func (h *runHeads) Push(head any) { *h = append(*h, head.(runHead)) }

func (h *runHeads) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (it *loggedIter) keyOf(ref textRef) string {
	key, _ := it.layer.text(ref)
	return key
}

func (it *loggedIter) Seek(key string) bool {
	it.heads = it.heads[:0]
	for number, run := range it.runs {
		if i := sort.Search(len(run), func(i int) bool { return it.keyOf(run[i]) >= key }); i < len(run) {
			it.heads = append(it.heads, runHead{it.keyOf(run[i]), run[i:], number})
		}
	}
	heap.Init(&it.heads)
	return len(it.heads) > 0
}

func (it *loggedIter) Next() bool {
	for passed := it.Key(); len(it.heads) > 0 && it.Key() == passed; {
		if top := &it.heads[0]; len(top.rest) > 1 {
			top.key, top.rest = it.keyOf(top.rest[1]), top.rest[1:]
			heap.Fix(&it.heads, 0)
		} else {
			heap.Pop(&it.heads)
		}
	}
	return len(it.heads) > 0
}

func (it *loggedIter) Key() string { return it.heads[0].key }

func (it *loggedIter) Value() string {
	_, value := it.layer.text(it.heads[0].rest[0])
	return value
}
