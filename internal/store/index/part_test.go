package index

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func noPace() error { return nil }

// changeList is a history of which only Skim and LocalAfter may be called.
type changeList struct {
	History
	changes []change.Change
}

func (h changeList) LocalAfter() hlc.Timestamp { return 0 }

func (h changeList) Skim(span Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for i := range h.changes {
			if c := &h.changes[i]; c.Version > span.After && c.Version <= span.UpTo && !yield(c, nil) {
				return
			}
		}
	}
}

// Enough postings and blocks for many directories, and versions whose postings fill several pages.
func TestALargePartFindsExactlyTheBlocksThatRead(t *testing.T) {
	const blocks, pieces = 40_000, 4
	r, history := rand.New(rand.NewPCG(1, 1)), changeList{}
	draw := func() hlc.Timestamp { return hlc.Timestamp(r.IntN([]int{3, 300_000}[r.IntN(2)]) * 1000) }
	var ends []hlc.Timestamp
	for i := range hlc.Timestamp(blocks) {
		history.changes = append(history.changes, change.Change{Version: 10 * (i + 1), Reads: []change.Ref{{Version: draw()}, {Version: draw()}, {Version: draw()}}})
		ends = append(ends, 10*(i+1))
	}
	x := New(history, Options{PartBlocks: 1})
	var inputs []*input
	for some := range slices.Chunk(ends, blocks/pieces) {
		p, err := x.build(some[0]-10, some, [32]byte{}, noPace)
		if err != nil {
			t.Fatal(err)
		}
		inputs = append(inputs, &input{part: p, file: bytes.NewReader(p.data)})
	}
	var file bytes.Buffer
	_, err := x.merge(&file, inputs, noPace)
	p, readErr := readFooter(bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil || readErr != nil || len(p.roots[postingsTable]) < 3 || len(p.roots[blocksTable]) < 3 {
		t.Fatalf("%v, %v; the part is %+v", err, readErr, p)
	}
	for _, count := range []int{1, 1, 1, 2, 5, 50, 5000, 500_000} {
		wanted, versions := map[hlc.Timestamp]bool{}, []hlc.Timestamp{}
		for range count {
			versions = append(versions, draw())
			wanted[versions[len(versions)-1]] = true
		}
		slices.Sort(versions)
		found, err := p.blocksReading(bytes.NewReader(file.Bytes()), versions, noPace)
		var got, want []hlc.Timestamp
		for _, span := range found {
			got = append(got, ends[span.After/10:span.UpTo/10]...)
		}
		for _, c := range history.changes {
			if slices.ContainsFunc(c.Reads, func(read change.Ref) bool { return wanted[read.Version] }) {
				want = append(want, c.Version)
			}
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%d versions: %d blocks, want %d; %v", count, len(got), len(want), err)
		}
	}
}

// FuzzPages gives every decoder pages whose checksums hold.
func FuzzPages(f *testing.F) {
	f.Add([]byte{0, 1, 5, 0, 0, 2}, []byte{0, 10, 10, 10}, []byte{30, 0}, []byte{1, 0, 0, 10})
	counts := counter{}
	counts.add(Count{Labels{Actor: "a"}, 9, 2, 20, 1})
	f.Add([]byte{0, 1}, []byte{0, 10, 10, 10}, counts.page(Range{0, 30}, true), []byte{})
	f.Fuzz(func(t *testing.T, postings, blocks, counts, directory []byte) {
		var file bytes.Buffer
		p, out := &part{Range: Range{0, 30}, blocks: 3}, &pageWriter{out: &file}
		for i, payload := range [tableCount][]byte{postings, blocks, counts, counts} {
			table := tableWriter{out: out}
			table.add(0, slices.Clip(payload))
			p.roots[i] = append(table.finish(), out.page(10, slices.Clip(directory)))
		}
		x, data := New(changeList{}, Options{PartBlocks: 0}), bytes.NewReader(file.Bytes())
		_, lookErr := p.blocksReading(data, []hlc.Timestamp{0, 5, 99}, noPace)
		_, mergeErr := x.merge(io.Discard, []*input{{part: p, file: data}}, noPace)
		_, footerErr := readFooter(bytes.NewReader(directory), int64(len(directory)))
		for _, err := range []error{lookErr, mergeErr, footerErr} {
			if err != nil && !errors.Is(err, errBadPart) {
				t.Error(err)
			}
		}
	})
}
