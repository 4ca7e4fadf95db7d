package readset

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/recantpb"
)

type ref struct {
	key     string
	version uint64
}

// Expand moves what a write's read sets stand for into its Reads and Scans, and leaves out the
// versions that it declares already. It gives up once those are past the limit.
func Expand(w *recantpb.Write, left *LeftOut) error {
	if len(w.ReadSets) == 0 {
		return nil
	}
	declared := map[ref]bool{}
	if w.IfVersion != 0 {
		declared[ref{w.Key, w.IfVersion}] = true
	}
	for _, read := range w.Reads {
		declared[ref{read.GetKey(), read.GetVersion()}] = true
	}
	w.Reads, w.Scans = slices.Clip(w.Reads), slices.Clip(w.Scans) // a batch's writes may share an array
	versions := 0
	for _, text := range w.ReadSets {
		set, err := Decode(text)
		if err != nil {
			return err
		}
		if *left = append(*left, set.Absent...); set.Scan != nil {
			w.Scans = append(w.Scans, set.Scan)
		}
		for _, read := range set.Refs {
			if r := (ref{read.Key, read.Version}); !declared[r] {
				w.Reads, declared[r] = append(w.Reads, read), true
				if !IsAbsence(read) {
					versions++
				}
			}
		}
		if versions > recantpb.MaxReads {
			return errTooMany
		}
	}
	w.ReadSets = nil
	return nil
}

// Join returns the same reads as scans, in order, with each run of ranges that meet or overlap made
// one. Only ranges with the same prefix, field and time are joined. A lookup keeps one of its bounds, as those give it its type.
// It leaves scans as it is.
func Join(scans []*recantpb.ScanRange) []*recantpb.ScanRange {
	if len(scans) < 2 {
		return scans
	}
	type placed struct {
		change.Scan
		fieldrange.Range
	}
	sorted := make([]placed, len(scans))
	for i, s := range scans {
		if sorted[i].Scan = change.ScanOf(s); s.Field != "" {
			sorted[i].Range = fieldrange.Of(s)
		} else {
			sorted[i].Range = fieldrange.Range{Low: s.After, High: cmp.Or(s.Through, "\xff")}
		}
	}
	kin := func(a, b placed) int {
		return cmp.Or(strings.Compare(a.Prefix, b.Prefix), cmp.Compare(a.AsOf, b.AsOf), strings.Compare(a.Field, b.Field), strings.Compare(a.Equals, b.Equals))
	}
	slices.SortFunc(sorted, func(a, b placed) int { return cmp.Or(kin(a, b), strings.Compare(a.Low, b.Low)) })
	var joined []*recantpb.ScanRange
	last := sorted[0]
	for _, s := range sorted[1:] {
		boundless := s.Field != "" && s.Equals == "" && last.From == "" && s.To == ""
		if kin(last, s) != 0 || last.High < s.Low || boundless {
			joined, last = append(joined, last.Proto()), s
		} else if s.High > last.High {
			last.High, last.To, last.Through = s.High, s.To, s.Through
		}
	}
	return append(joined, last.Proto())
}
