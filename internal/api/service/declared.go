package service

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// readSetGrowth is the most memory that a byte of a read set takes once it is decoded. With the
	// shortest key, a read is 13 bytes of text and about 80 of message.
	readSetGrowth = 6
	// maxBatchReadSetBytes can stand for 1.3 million reads, which is near what a batch may list outright.
	maxBatchReadSetBytes = 16 << 20
	// maxDeclaredBytes let a change fit a page, with its value and the one before. Only scans can pass it, as each has three keys.
	maxDeclaredBytes = 3 << 19
	// resentWithin is the longest that a batch is known for a repeat.
	resentWithin = 20 * time.Minute
)

// reserveReadSets bounds a batch's read sets, and holds the memory that they will be decoded into.
func (c Caller) reserveReadSets(writes []*recantpb.Write) error {
	size := 0
	for _, w := range writes {
		for _, text := range w.GetReadSets() {
			size += len(text)
		}
	}
	if err := checkCount("bytes of read sets", size, maxBatchReadSetBytes); err != nil || size == 0 || c.Ticket == nil {
		return err
	}
	return c.Ticket.Hold(int64(size) * readSetGrowth)
}

// prepareReads leaves all that a write declares in its Reads and Scans, and checks it. What came in a
// read set is trusted no more than the rest. The absences that do not fit go to left.
func (c Caller) prepareReads(w *recantpb.Write, left *readset.LeftOut) error {
	if err := checkCount("read sets", len(w.ReadSets), recantpb.MaxBatchItems); err != nil {
		return err
	}
	outright := len(w.Reads)
	if err := readset.Expand(w, left); err != nil {
		return about("read_sets", err)
	}
	if err := checkEach("scans", w.Scans, recantpb.MaxBatchItems, c.checkScan); err != nil {
		return err
	}
	given := len(w.Scans)
	if w.Scans = readset.Join(w.Scans); len(w.Scans) < given { // history keeps this form for good
		if err := checkEach("scans", w.Scans, given, c.checkScan); err != nil {
			return err
		}
	}
	left.Trim(w, outright, c.claims.Covers)
	return cmp.Or(
		checkEach("reads", w.Reads, recantpb.MaxReads, c.checkRef),
		checkCount("reads and scans", len(w.Reads)+len(w.Scans), recantpb.MaxReads),
		checkDeclaredBytes(w),
	)
}

// widened has the scans that stand for the absences which some items had no room for.
type widened map[int][]*recantpb.ScanRange

func (w widened) with(item int, left readset.LeftOut) widened {
	if len(left) == 0 {
		return w
	} else if w == nil {
		w = widened{}
	}
	w[item] = left.Widened()
	return w
}

// declareWidened comes after every check, as those scans showed nothing: they need no reach, count toward no limit on reads and meet no mark.
// Until the upgrade is finalized, release 0.5.0 may judge a repeat, and would take it for another write.
func (s *Service) declareWidened(scans []*recantpb.ScanRange, writes ...*recantpb.Write) {
	for _, w := range writes {
		if w != nil && s.deps.Router.Layout().Has(format.WidenedAbsences) {
			w.Scans = slices.Concat(w.Scans, scans)
		}
	}
}

func checkDeclaredBytes(w *recantpb.Write) error {
	if len(w.Scans) == 0 {
		return nil
	}
	declared := recantpb.Write{Reads: w.Reads, Scans: w.Scans}
	return checkCount("bytes of reads and scans", declared.SizeVT(), maxDeclaredBytes)
}

func (c Caller) checkScan(scan *recantpb.ScanRange) error {
	timed := require(scan.GetAsOf() != 0, "a scan needs the as_of of its reply")
	if len(scan.GetField())+len(scan.GetEquals())+len(scan.GetFrom())+len(scan.GetTo()) > 0 {
		return cmp.Or(c.checkLookup(scan), timed)
	}
	return cmp.Or(c.checkRange(scan.GetPrefix(), scan.GetAfter(), scan.GetThrough()), timed)
}

func (c Caller) checkRange(prefix, after, through string) error {
	return cmp.Or(
		checkPrefix(prefix), c.checkReach(prefix),
		checkBound("after", after, prefix), checkBound("through", through, prefix),
		require(through == "" || after <= through, "after is above through"),
	)
}

func checkBound(what, key, prefix string) error {
	if key != "" && !strings.HasPrefix(key, prefix) {
		return recantpb.Invalidf("%s is %.100q, which does not begin with the prefix %.100q", what, key, prefix)
	}
	return recantpb.CheckText(what, key, recantpb.MaxKeyBytes)
}

// admitReads refuses the writes that declare a read from the future. A write's version is above its
// reads, so one of them could drag a shard's time ahead for good.
func (s *Service) admitReads(ctx context.Context, b *batch) {
	var newest hlc.Timestamp
	for _, w := range b.writes {
		newest = max(newest, records.NewestRead(w))
	}
	if newest == 0 || s.deps.Clock.Admit(ctx, newest) == nil {
		return
	}
	// The items share one wait for the clock.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// The batch may be sent again when the time has reached an item's reads, and its record's later items must not land before it.
	putOff, soon := map[string]*recantpb.Error{}, s.deps.Clock.Latest().Add(resentWithin)
	for i, w := range b.writes {
		if earlier := putOff[w.GetKey()]; earlier != nil {
			b.refuseIf(i, about("not attempted, as an earlier write to its record failed", earlier))
		} else if version := records.NewestRead(w); version != 0 {
			b.refuseIf(i, about("reads", s.deps.Clock.Admit(ctx, version)))
			if refusal := b.refused[i]; refusal.GetCode() == recantpb.Code_CODE_UNAVAILABLE || refusal != nil && version < soon {
				putOff[w.Key] = refusal
			}
		}
	}
}
