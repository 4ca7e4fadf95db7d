package live

import (
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/durable"
)

// A bad part may have to wait for the archive, and after a restart only a read of its bad block would find it again.
// So a note names the bad files. It is only advice: a wrong one has a sound part built again, or a bad one found later.
const badName = "live.bad"

// NoteBad durably notes which files are bad, if that has changed.
func (d *Dir) NoteBad() error {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	var bad []uint64
	for _, p := range d.list.Load().parts {
		if p.file.bad.Load() {
			bad = append(bad, p.file.number)
		}
	}
	if slices.Equal(bad, d.notedBad) {
		return nil
	}
	err := d.writeBad(d.path, bad)
	if err == nil {
		d.notedBad = bad
	}
	return err
}

func (d *Dir) writeBad(folder string, numbers []uint64) error {
	note := make([]byte, sumBytes)
	for _, number := range numbers {
		note = binary.AppendUvarint(note, number)
	}
	return durable.Replace(d.fs, d.fs.PathJoin(folder, badName), seal(note))
}

// recallBad marks the files that the note names.
func (d *Dir) recallBad(l *list) {
	note, _ := d.readFile(badName)
	for r := unseal(note); r.More(); {
		d.notedBad = append(d.notedBad, r.Uvarint())
	}
	for _, p := range l.parts {
		p.file.bad.Store(slices.Contains(d.notedBad, p.file.number))
	}
}
