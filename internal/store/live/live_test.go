package live

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

func noProof() []byte { return nil }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// On a real disk, so that the writes and the reads are direct where it allows that.
func TestAPartIsReadWhileItGrowsAndAfterARestart(t *testing.T) {
	dice, path := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	d, err := Open(vfs.Default, path)
	check(t, err)
	records, asked := map[hlc.Timestamp][]byte{}, []hlc.Timestamp{}
	readAll := func() {
		found := 0
		d.Read(asked, true, func(version hlc.Timestamp, record []byte) {
			if found++; !bytes.Equal(record, records[version]) {
				t.Fatalf("version %d has other bytes", version)
			}
		})
		if found != len(records) {
			t.Fatalf("found %d of %d records", found, len(records))
		}
	}
	b, err := d.Build(0, true)
	check(t, err)
	for version := hlc.Timestamp(2); version <= 600; version += 2 {
		size := 1 + dice.IntN(5000)
		if version%200 == 0 {
			size += direct.MaxBytes
		}
		records[version], asked = bytes.Repeat([]byte{byte(version)}, size), append(asked, version-1, version)
		if check(t, b.Add(version, records[version])); version%34 == 0 {
			check(t, b.Show(version))
			readAll()
		}
	}
	check(t, b.Finish(600, noProof))
	d.Close()
	d, err = Open(vfs.Default, path)
	check(t, err)
	defer d.Close()
	readAll()
}

func FuzzDecoders(f *testing.F) {
	f.Add([]byte(listHeader + "\x05\x01p\x00\x09\x01\x01\x10\x01\x07"))
	f.Add([]byte{3, 2, 'a', 'b', 1, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		data := seal(append(make([]byte, sumBytes), body...))
		eachInBlock(data, func(hlc.Timestamp, []byte) {})
		end := hlc.Timestamp(0)
		for _, p := range (&Dir{fs: vfs.NewMem()}).decodeList(data).parts {
			if p.after < end || p.upTo <= p.after {
				t.Fatalf("a part (%v, %v] follows %v", p.after, p.upTo, end)
			}
			end = p.upTo
		}
	})
}
