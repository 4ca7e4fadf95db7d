package index

import (
	"errors"
	"io"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

const (
	// A merge makes a part of at least growth times the blocks of its largest input. So a posting is
	// written once for each power of growth, and at most growth-1 parts of like size stand together.
	growth    = 4
	maxInputs = 16
	// A part stops growing at maxGrowth full parts, some 60 million changes, or at maxPartBytes. That
	// bounds a merge's time and spare disk, and the work that one bad byte undoes.
	maxGrowth    = 1024
	maxPartBytes = 512 << 20
)

// Maintain does the next piece of work that is due, and reports whether there was one: it merges some
// parts, or builds one for the newest range that has no file. It leaves history that is not on this disk
// to the look-ups that need it.
func (x *Index) Maintain(pace func() error) (worked bool, err error) {
	list, err := x.load()
	if err != nil {
		return false, err
	}
	applied, durable := x.history.Stamps()
	files := slices.DeleteFunc(slices.Clone(list.parts), func(p *part) bool { return !p.inFile() })
	if parts := dueToMerge(files, durable, uint64(maxGrowth*x.opts.PartBlocks)); parts != nil {
		return true, x.mergeParts(list.epoch, parts, pace)
	}
	for i := len(files); i >= 0; i-- {
		gap, open := Range{UpTo: applied}, i == len(files)
		if i > 0 {
			gap.After = files[i-1].UpTo
		}
		if !open {
			gap.UpTo = files[i].After
		}
		if gap.After = max(gap.After, x.history.LocalAfter()); gap.After >= gap.UpTo {
			continue
		}
		ends, err := x.history.BlockEnds(gap, x.opts.PartBlocks)
		if err != nil {
			return false, err
		}
		if len(ends) < x.opts.PartBlocks {
			if open {
				continue
			}
			ends = slices.Compact(append(ends, gap.UpTo))
		}
		return true, x.buildFile(list.epoch, gap.After, ends, pace)
	}
	return false, nil
}

func (x *Index) buildFile(epoch uint64, after hlc.Timestamp, ends []hlc.Timestamp, pace func() error) error {
	chain, err := x.history.Chain(ends[len(ends)-1])
	if err != nil {
		return err
	}
	p, err := x.build(after, ends, chain, pace)
	if err != nil {
		return err
	}
	return x.save(epoch, p)
}

// dueToMerge returns the first and longest run of neighbours that is worth merging, or nil. It leaves out
// any that a crash could take away, as that would take the merged part with it.
func dueToMerge(parts []*part, durable hlc.Timestamp, maxBlocks uint64) (due []*part) {
	for ; len(parts) > 0 && due == nil; parts = parts[1:] {
		var blocks, largest, size uint64
		for i, p := range parts[:min(len(parts), maxInputs)] {
			blocks, largest, size = blocks+p.blocks, max(largest, p.blocks), size+p.size
			if i > 0 && p.After != parts[i-1].UpTo || p.stub != nil || p.UpTo > durable || blocks > maxBlocks || size > maxPartBytes {
				break
			}
			if blocks >= growth*largest {
				due = parts[:i+1]
			}
		}
	}
	return due
}

func (x *Index) mergeParts(epoch uint64, parts []*part, pace func() error) error {
	var inputs []*input
	for _, p := range parts {
		file, err := x.open(p)
		if errors.Is(err, errBadPart) {
			return x.discard(p, err)
		} else if err != nil {
			return err
		}
		defer file.Close()
		inputs = append(inputs, &input{part: p, file: file})
	}
	err := x.addFile(epoch, func(file io.Writer) (*part, error) { return x.merge(file, inputs, pace) })
	for _, in := range inputs {
		if in.bad {
			return x.discard(in.part, err)
		}
	}
	return err
}
