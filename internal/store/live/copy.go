package live

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// Send passes emit the parts up to the floor, for another replica's Receive: their list, and then each file's
// bytes. It fails at the first news of damage, so that its owner can mend the part. If a part is still bad
// at the next call, the bad ones go as they are, for the sake of their sound blocks.
func (d *Dir) Send(bypass bool, emit func([]byte) error) error {
	known := d.BadBelowFloor()
	l := d.holdFloor()
	defer l.release()
	if err := emit(l.encode()); err != nil {
		return err
	}
	for _, p := range l.parts {
		if err := p.file.send(bypass, known, emit); err != nil {
			return err
		}
	}
	return nil
}

// BadBelowFloor reports whether a part up to the floor is known to be bad.
func (d *Dir) BadBelowFloor() bool {
	l := d.list.Load()
	return slices.ContainsFunc(l.parts, func(p part) bool { return p.upTo <= l.floor && p.file.bad.Load() })
}

// SendNothing is Send of an empty Dir.
func SendNothing(emit func([]byte) error) error { return emit(new(list).encode()) }

// holdFloor returns a list of the parts up to the floor, whose files it has acquired.
func (d *Dir) holdFloor() *list {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	l := d.list.Load()
	held := &list{floor: l.floor, proof: l.proof}
	for _, p := range l.parts {
		if p.upTo > l.floor {
			break
		}
		if !p.file.acquire() { // the Dir has been closed
			held.release()
			return &list{}
		}
		held.parts = append(held.parts, p)
		p.file.open() // a file that is open can be read after a sweep has deleted it
	}
	if len(held.parts) == 0 {
		return &list{}
	}
	return held
}

func (l *list) release() {
	for _, p := range l.parts {
		p.file.release()
	}
}

// total returns the length of a finished file, without the zeros at its end.
func (s *size) total() int64 { return s.end + int64(s.blocks)*indexEntryBytes }

func (f *file) send(bypass, evenIfBad bool, emit func([]byte) error) error {
	unreadable := fmt.Errorf("%s cannot be read whole", f.path)
	h, s := f.load()
	if h == nil || f.forged.Load() {
		if !evenIfBad || !f.bad.Load() {
			return unreadable
		}
		return sendZeros(f.size.Load().total(), emit)
	}
	var data []byte
	for next := 0; next < s.blocks; {
		var sound bool
		if data, next, sound = h.readRun(data, s, next, bypass, func(hlc.Timestamp, []byte) {}); !sound {
			if f.bad.Store(true); !evenIfBad {
				return unreadable
			}
		}
		if err := emit(data); err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(s.index, direct.MaxBytes) {
		if err := emit(piece); err != nil {
			return err
		}
	}
	return nil
}

func sendZeros(count int64, emit func([]byte) error) (err error) {
	for ; count > 0 && err == nil; count -= direct.MaxBytes {
		err = emit(make([]byte, min(count, direct.MaxBytes)))
	}
	return err
}

// Arrival is another replica's parts, durable but not listed. It ends with Discard.
type Arrival struct {
	dir  *Dir
	list *list
}

// Receive stores what Send emitted, which next returns piece by piece. It has create run the writing of each file.
// It reads the files back, and marks those that are bad.
func (d *Dir) Receive(bypass bool, next func() ([]byte, error), create func(path string, like Likeness, write func() error) error) (*Arrival, error) {
	encoded, err := next()
	if err != nil {
		return nil, err
	}
	sent := d.decodeList(slices.Clone(encoded))
	a := &Arrival{d, &list{floor: sent.floor, proof: sent.proof}}
	for _, p := range sent.parts {
		f := d.newFile(d.lastNumber.Add(1))
		f.size.Store(p.file.size.Load())
		a.list.parts = append(a.list.parts, part{p.after, p.upTo, f})
		d.arrived.Store(f, true)
		if err := create(f.path, f.likeness(), func() error { return f.receive(bypass, next) }); err != nil {
			a.Discard()
			return nil, err
		}
		sound, _ := f.check(bypass, func(hlc.Timestamp, []byte) error { return nil })
		f.bad.Store(!sound)
	}
	return a, nil
}

// Likeness is the same for files with the same bytes. It covers the index, which names versions, so other files hardly ever share it.
type Likeness struct {
	records  int
	end      int64
	indexSum uint32
}

func (f *file) likeness() Likeness {
	s := f.size.Load()
	return Likeness{s.records, s.end, s.indexSum}
}

// FilesLike returns the paths of the finished files with a likeness, among them an Arrival's. It reads nothing.
func (d *Dir) FilesLike(like Likeness) (paths []string) {
	offer := func(f *file) {
		if f.size.Load().finished && f.likeness() == like {
			paths = append(paths, f.path)
		}
	}
	// In this order, a file that is being installed is not missed.
	for f := range d.arrived.Range {
		offer(f.(*file)) //nolint:forcetypeassert // the map holds nothing else
	}
	for _, p := range d.list.Load().parts {
		offer(p.file)
	}
	return paths
}

func (f *file) receive(bypass bool, next func() ([]byte, error)) error {
	out, err := direct.Create(f.fs, f.path, bypass)
	if err != nil {
		return err
	}
	defer out.Abandon()
	for left := f.size.Load().total(); left > 0; {
		data, err := next()
		if err != nil {
			return err
		}
		if left -= int64(len(data)); left < 0 || len(data) == 0 {
			return errors.New("a file of the live state has another size than its list says")
		}
		if err := out.Write(data); err != nil {
			return err
		}
	}
	return out.Close()
}

// Floor returns the sender's floor, or zero if it sent nothing.
func (a *Arrival) Floor() hlc.Timestamp { return a.list.floor }

// Proof returns the sender's proof.
func (a *Arrival) Proof() []byte { return a.list.proof }

// Install durably replaces all that the Dir holds. Like Clear, it may not run beside a Builder.
func (a *Arrival) Install(proof []byte) error {
	err := a.dir.change(func() []byte { return proof }, func(*list) (*list, error) { return a.list, nil })
	if err == nil {
		a.end()
	}
	return err
}

// Discard deletes the files, unless they have been installed.
func (a *Arrival) Discard() {
	for _, p := range a.list.parts {
		p.file.remove()
	}
	a.end()
}

func (a *Arrival) end() {
	for _, p := range a.list.parts {
		a.dir.arrived.Delete(p.file)
	}
	a.list = &list{}
}
