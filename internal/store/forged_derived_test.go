package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// verified does a replica's part of verify, and returns the history that would be hashed.
func verified(g *Group) ([]byte, error) {
	all := Range{UpTo: g.Applied().Stamp}
	if err := g.PrepareCheck(0, all.UpTo); err != nil {
		return nil, err
	}
	history, _, err := g.History(all, math.MaxInt, math.MaxInt32, noStep)
	return history, errors.Join(err, g.CheckStored(all, noStep), g.MendLookups(all, noStep))
}

func TestAForgedLivePartFailsVerifyOrChangesNoValue(t *testing.T) {
	fs := newDisk(t)
	g := openStore(t, fs, untended).Group(testGroups[0])
	w := g.NewWriter()
	w.Begin(1)
	check(t, w.Append(&change.Change{Key: "k", Op: change.Put}, Content{Value: []byte("000100")}))
	flush(t, w)
	sound, head := must(verified(g))(t), must(g.VersionAt("k", hlc.Max))(t)
	forged := bytes.Replace(must(g.borrowReader().appendKit(nil, head))(t), []byte("000100"), []byte("999999"), 1)
	g.proveOnce()
	part := must(g.live.files.Build(0, false))(t)
	check(t, errors.Join(part.Add(head, forged), part.Finish(head, g.proof), g.store.Close()))

	g = openStore(t, fs, untended).Group(testGroups[0])
	g.proveOnce()
	var broken error
	if history, err := verified(g); err == nil && bytes.Equal(history, sound) {
		if value := must(g.Record("k", hlc.Max))(t).Value; string(value) != "000100" {
			broken = fmt.Errorf("the replica passes, and reads %s", value)
		}
	}
	knownbug.Shows(t, "forged-derived-file-passes-verify", broken)
}

// blankFirstPage makes each posting of a part's first page a repeat of the first, under a good checksum.
func blankFirstPage(t *testing.T, part []byte) {
	for size := 3; size+4 <= len(part); size++ {
		if page := part[:size]; codec.Checksum(0, page) == binary.LittleEndian.Uint32(part[size:]) {
			clear(page)
			page[0] = byte(size%2) << 7 // a zero of two bytes, so that the rest come in pairs
			binary.LittleEndian.PutUint32(part[size:], codec.Checksum(0, page))
			return
		}
	}
	t.Fatal("the part has no first page")
}

func TestAForgedIndexPartFailsVerifyOrHidesNoReader(t *testing.T) {
	fs := newDisk(t)
	g := openStore(t, fs, runsOfJobs).Group(testGroups[0])
	newDice(1).writeJobs(t, g, 50)
	sound, all := must(verified(g))(t), Range{UpTo: hlc.Max}
	maintain(t, g)
	read, path := []hlc.Timestamp{1, 2}, indexFiles(g)[0]
	want := versionsOf(t, g.ReadersOf(read, all, noStep), nil)
	check(t, g.store.Close())
	file := must(fs.Open(path))(t)
	part := must(io.ReadAll(file))(t)
	blankFirstPage(t, part)
	check(t, errors.Join(file.Close(), fs.Remove(path), durable.Write(fs, path, part)))

	g = openStore(t, fs, runsOfJobs).Group(testGroups[0])
	var broken error
	if history, err := verified(g); err == nil && bytes.Equal(history, sound) {
		if got := versionsOf(t, g.ReadersOf(read, all, noStep), nil); !slices.Equal(got, want) {
			broken = fmt.Errorf("the replica passes, and finds %d of %d readers", len(got), len(want))
		}
	}
	knownbug.Shows(t, "forged-derived-file-passes-verify", broken)
}
