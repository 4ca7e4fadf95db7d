package store

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A change's lag is how far its version is above its commit time: nanoseconds where the transaction was decided, milliseconds
// in its other groups, and as long as an outage or a backup lasted if it was finished after one. The Commits table has a row for each
// period of commit times and band of lags, with the bounds of both. So it grows by about a row a minute, whatever the rate.
const (
	lagPeriod hlc.Timestamp = 1 << 36 // 69 s
	lagBand   hlc.Timestamp = 1 << 25 // 34 ms
	// The rows of lags that are longer than a period are few, and every look reads all that are earlier than it.
	longLagRows, shortLagRows = "l", "s"
)

// lags bounds the commit times and the lags of some changes.
type lags struct{ firstCommit, lastCommit, least, most hlc.Timestamp }

func (l lags) with(other lags) lags {
	return lags{min(l.firstCommit, other.firstCommit), max(l.lastCommit, other.lastCommit), min(l.least, other.least), max(l.most, other.most)}
}

func (l lags) cell() [2]hlc.Timestamp {
	return [2]hlc.Timestamp{l.firstCommit / lagPeriod, l.least / lagBand}
}

func (l lags) rowKey() string {
	kind, cell := shortLagRows, l.cell()
	if l.least >= lagPeriod {
		kind = longLagRows
	}
	return kind + versionText(cell[0]) + versionText(cell[1])
}

func parseLags(row []byte) (l lags, _ error) {
	r := codec.NewReader(row)
	for _, field := range [...]*hlc.Timestamp{&l.firstCommit, &l.lastCommit, &l.least, &l.most} {
		*field = hlc.Timestamp(r.Uvarint())
	}
	if !r.Done() {
		return l, codec.Damaged("a row of commit times is malformed")
	}
	return l, nil
}

// noteLag comes before a transaction's change is added to the fragment.
func (w *Writer) noteLag(commit, version hlc.Timestamp) error {
	one := lags{commit, commit, version - commit, version - commit}
	if i := slices.IndexFunc(w.lags, func(l lags) bool { return l.cell() == one.cell() }); i >= 0 {
		w.lags[i] = w.lags[i].with(one)
		return nil
	}
	known := one
	row, err := w.Row(Commits, one.rowKey())
	if row != nil {
		known, err = parseLags(row)
	}
	if err == nil {
		w.lags = append(w.lags, known.with(one))
	}
	return err
}

func (w *Writer) writeLags() {
	for _, l := range w.lags {
		w.SetRow(Commits, l.rowKey(), codec.AppendUvarints(nil, uint64(l.firstCommit), uint64(l.lastCommit), uint64(l.least), uint64(l.most)))
	}
}

// HasTransactions is false only if no change in the group's history is one of several in a transaction.
func (g *Group) HasTransactions() bool { return g.hasCommits.Load() }

// Overhang returns ascending ranges above a moment, which have every change that it shows and that is stored past it.
// They have other changes too. The group must have settled the moment.
func (g *Group) Overhang(moment hlc.Timestamp) (ranges []Range, _ error) {
	if !g.HasTransactions() {
		return nil, nil
	}
	v, err := g.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	for _, rows := range v.lagsPast(moment) {
		for row, err := range rows {
			l, malformed := parseLags(row.Value)
			if err := cmp.Or(err, malformed); err != nil {
				return nil, g.notice(err)
			}
			if l.firstCommit/lagPeriod > moment/lagPeriod {
				break
			}
			if r := (Range{max(moment, l.firstCommit+l.least-1), min(moment, l.lastCommit) + l.most}); l.firstCommit <= moment && r.After < r.UpTo {
				ranges = append(ranges, r)
			}
		}
	}
	return Joined(ranges), nil
}

// NextCrossing is for counting by periods, such as hours, that are longer than lagPeriod. It returns ascending ranges. Up to the end
// of the first, or else of the span, only that one has changes of the span that are stored in a later period than they committed in.
func (g *Group) NextCrossing(span Range, length time.Duration) (ranges []Range, _ error) {
	if !g.HasTransactions() {
		return nil, nil
	}
	v, err := g.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	period := hlc.Timestamp(length)
	for _, rows := range v.lagsPast(span.After) {
		for row, err := range rows {
			l, malformed := parseLags(row.Value)
			if err := cmp.Or(err, malformed); err != nil {
				return nil, g.notice(err)
			}
			if l.firstCommit/lagPeriod > span.UpTo/lagPeriod {
				break
			}
			lastOfPeriod := l.firstCommit - l.firstCommit%period + period - 1
			r := Range{max(lastOfPeriod, l.firstCommit+l.least-1, span.After), l.lastCommit + l.most}
			if r.UpTo <= lastOfPeriod+period { // so those that committed in the next period are stored in it
				r.UpTo = min(r.UpTo, lastOfPeriod+l.most)
			}
			if r.After < r.UpTo {
				ranges, span.UpTo = append(ranges, r), min(span.UpTo, r.After)
			}
		}
	}
	return Joined(ranges), nil
}

// lagsPast returns two runs of rows, each by commit time, which cover all that is stored past a moment.
func (v View) lagsPast(moment hlc.Timestamp) [2]iter.Seq2[Row, error] {
	return [...]iter.Seq2[Row, error]{
		v.Rows(Commits, longLagRows, ""), v.Rows(Commits, shortLagRows, shortLagRows+versionText(max(moment/lagPeriod, 1)-1)),
	}
}

// Joined sorts some ranges, and makes one of those that meet.
func Joined(ranges []Range) (apart []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.After, b.After) })
	for _, r := range ranges {
		if last := len(apart) - 1; last >= 0 && r.After <= apart[last].UpTo {
			apart[last].UpTo = max(apart[last].UpTo, r.UpTo)
		} else {
			apart = append(apart, r)
		}
	}
	return apart
}

// Late yields the changes that a moment shows and that are stored past it, as Changes does.
func (g *Group) Late(moment hlc.Timestamp) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		ranges, err := g.Overhang(moment)
		if err != nil {
			yield(nil, err)
		}
		for _, r := range ranges {
			for c, err := range g.Changes(r) {
				if (err != nil || c.Commit() <= moment) && !yield(c, err) || err != nil {
					return
				}
			}
		}
	}
}
