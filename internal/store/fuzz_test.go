package store

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// readEverything follows whatever a group holds, which must end and not panic.
func readEverything(t *testing.T, g *Group) {
	errs := []error{g.Scrub(noStep)}
	for c, err := range g.Changes(Range{UpTo: hlc.Max}) {
		if errs = append(errs, err); err == nil {
			_, recordErr := g.Record(c.Key, c.Version)
			_, scanErr := collect(g.Changes(Range{UpTo: hlc.Max}, Term{ByActor, c.Actor}))
			errs = append(errs, recordErr, scanErr)
		}
	}
	for _, err := range errs {
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("got %v, want an answer or ErrDamaged", err)
		}
	}
}

func FuzzApply(f *testing.F) {
	for seed := range uint64(4) {
		_, log := newDice(seed).lead(f, newDisk(f), 3)
		f.Add(bytes.Join([][]byte{log[1].data, log[2].data, log[3].data}, nil))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		g := openStore(t, vfs.NewMem(), tiny).Group(testGroups[0])
		if g.Apply(1, 1, entry) != nil {
			same(t, "the position after a refusal", g.Applied(), Position{})
		}
		check(t, g.store.Checkpoint())
		readEverything(t, g)
	})
}

// FuzzImport takes a copy as a list of chunks, and gives them good checksums.
func FuzzImport(f *testing.F) {
	from, _ := newDice(1).lead(f, newDisk(f), 4)
	var stream bytes.Buffer
	check(f, from.Export(&stream, nil))
	var seed []byte
	for in := (chunkReader{r: &stream}); stream.Len() > 0; {
		seed = codec.AppendBytes(seed, must(in.next())(f))
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, chunks []byte) {
		var stream bytes.Buffer
		out := chunkWriter{w: &stream}
		for r := codec.NewReader(chunks); r.More(); {
			check(t, out.write(r.Bytes()))
		}
		g := openStore(t, vfs.NewMem(), tiny).Group(testGroups[0])
		if g.Import(&stream, 0) != nil {
			same(t, "the position after a refusal", g.Applied(), Position{})
		}
		readEverything(t, g)
	})
}

func FuzzManifest(f *testing.F) {
	g, _ := newDice(1).lead(f, newDisk(f), 30)
	f.Add(g.Manifest())
	f.Add(g.ShortManifest())
	f.Fuzz(func(t *testing.T, manifest []byte) {
		_, malformed := decodeManifest(manifest)
		same(t, "Export fails just for a malformed manifest", g.Export(io.Discard, manifest) != nil, malformed != nil)
	})
}

func FuzzRecords(f *testing.F) {
	const version = 1 << 40
	f.Add(appendMeta(nil, &change.Change{Key: "k", Version: version, Prev: 5, Op: change.Revert, Actor: "a",
		Reads: []change.Ref{{Key: "r", Version: 9}}, Scans: []change.Scan{{Prefix: "p", After: "p1", AsOf: 7}},
		Restores: 3, Request: change.Digest{ID: 1, Body: 2}}))
	f.Add((&revision{version: version, ordinal: 6, prev: 9, skip: 7, base: 4, form: formDelta, depth: 2, payload: []byte("x")}).append(nil))
	var sharer readSharer
	shared := change.Change{Key: "k", Version: version - 1, Reads: []change.Ref{{Key: "a", Version: 1}, {Key: "b"}, {Key: "c", Version: 3}, {Key: "d", Version: 4}}}
	lender, _ := sharer.appendMeta(nil, &shared)
	shared.Version, shared.Reads = version, append(shared.Reads, change.Ref{Key: "own", Version: 5})
	borrower, _ := sharer.appendMeta(nil, &shared)
	f.Add(borrower)
	f.Fuzz(func(t *testing.T, record []byte) {
		var c, again change.Change
		if decodeMeta(&c, version, record, &lenders{from: entrySteps{{version: version - 1, records: [columnCount][]byte{lender}}}}) == nil {
			check(t, decodeMeta(&again, version, appendMeta(nil, &c), nil))
			same(t, "the change, encoded again", again, c)
			s := step{records: [columnCount][]byte{record}}
			same(t, "the step is well formed", s.describe(), true)
			same(t, "the step's first", s.first, c.Prev == 0)
			same(t, "the step's key", string(s.key), c.Key)
		}
		if l, err := decodeRevision(version, record); err == nil {
			encoded := l.append(nil)
			again := must(decodeRevision(version, encoded))(t)
			same(t, "the revision, encoded again", again.append(nil), encoded)
			same(t, "pointers lead back", max(l.prev, l.skip, l.base) < version, true)
		}
	})
}
