package trace

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// The choice is made again after firstLook windows, and each time that their number has doubled.
const firstLook = 2

// run is the windows that have been taken since the last choice, when so many changes were left.
type run struct {
	left           int64
	windows, until int
}

// reach takes the parts to a time, by whichever way is the quicker.
func (d *Driver) reach(ctx context.Context, upTo hlc.Timestamp, save bool, moved func()) error {
	var last run
	for reach := hlc.Max; d.least < upTo; moved() {
		// Windows that a long chain has shortened are slow for its hops, which a search would take too.
		if last.windows == last.until && d.sharedWindow() == nil && (last.until == 0 || d.stride == hlc.Max) {
			p, err := d.choose(ctx, upTo, &last)
			if p != nil {
				if err = d.search(ctx, p, save && p.UpTo >= upTo); err == nil {
					last = run{}
					continue
				}
			}
			if err != nil && !errors.Is(err, errTooDear) {
				return err
			}
		}
		switch err := d.takeWindow(ctx, upTo, save, &reach); {
		case errors.Is(err, errManyScans):
			last = run{}
		case err != nil:
			return err
		default:
			last.windows++
		}
	}
	return nil
}

// sharedWindow returns the next, unless there is none or the groups have been split since it was read.
func (d *Driver) sharedWindow() *Prepared {
	if w := d.Cluster.Shared(d.least); w != nil && slices.Equal(w.Groups, d.groups.IDs) {
		return w
	}
	return nil
}

// choose returns a search, or nil if it is quicker to read all the changes that are left. It begins the next run.
func (d *Driver) choose(ctx context.Context, upTo hlc.Timestamp, last *run) (*party, error) {
	changes, err := d.Cluster.AboutChanges(ctx, store.Range{After: d.least, UpTo: upTo})
	if err != nil {
		return nil, err
	}
	d.groups.Turn = d.Cluster.Groups().Turn
	// One group that fills its share ends a window for all. So if they are busy by turns, windows hold far less than they might.
	perWindow := int64(min(d.RoundBytes*d.groups.scale()/usualEventBytes, maxSentBytes/usualReadBytes))
	if last.windows > 0 && changes < last.left {
		perWindow = min(perWindow, (last.left-changes)/int64(last.windows))
	}
	*last = run{left: changes, until: max(2*last.windows, firstLook)}
	windows := d.groups.costOfWindows(changes, perWindow) + d.scansAhead
	held := d.held
	if held <= d.least || held < d.most {
		held = 0
	} else {
		d.searchCost = 0 // the earlier drivers' time has not been wasted
	}
	damage, expected, least := d.priceOfSearch()
	// One that gives up has then added half to the cost. But it gets twice what the damage known would take, if that is less than windows.
	allowance := max(windows/2, d.LeastAllowance)
	if known := max(d.lastSearch.Load(), expected); damage > 0 && known+known/2 < windows {
		allowance = max(allowance, 2*known)
	}
	d.held, d.scansAhead = 0, 0
	d.note(0, "a trace chose its way", "way", map[bool]string{true: "search", false: "windows"}[allowance > least],
		"changes", changes, "windows_would_take", timeOf(windows), "search_would_take_at_least", timeOf(least), "turn", d.groups.Turn)
	if allowance <= least {
		return nil, nil
	}
	start, err := d.startOf(ctx)
	if err != nil {
		return nil, err
	}
	return d.newParty(store.Range{After: start, UpTo: cmp.Or(held, upTo)}, allowance), nil
}

// priceOfSearch is for one that begins at the targets, as each does. So it will cost no less than the last one, or than the damage known.
func (d *Driver) priceOfSearch() (damage, expected, least int64) {
	damage = versionsPerDamage * int64(d.seen.Targets+d.seen.AfterCut+d.seen.Derived)
	expected = d.groups.leastCostOfSearch(damage, d.roundBytes, d.cutOfHashes())
	return damage, expected, max(d.searchCost, d.lastSearch.Load(), expected)
}

// errManyScans ends a window before its scans are judged, as a search would join them for less.
var errManyScans = errors.New("the window has many scans")

// weighScans takes those of a window, if they are many, as a sample of all that are left up to a time. But any may be the first of far more, and
// would already have each group go through all its tainted keys. So the groups then count the rest, which no other trace pays for.
func (d *Driver) weighScans(ctx context.Context, scans int, window store.Range, upTo hlc.Timestamp) error {
	if !d.groups.Format.Has(format.JoinedScans) {
		return nil
	}
	const mostWindows = 1000
	left, few := int64(0), int64(max(d.FewScans, 0))
	if int64(scans) > few {
		left = int64(float64(scans) * min(float64(upTo-window.After)/float64(window.UpTo-window.After), mostWindows))
	}
	if scans > 0 && window.UpTo < upTo && d.scansCounted < upTo {
		d.Pacer.Pause()
		counted, err := d.Cluster.AboutScans(ctx, store.Range{After: window.After, UpTo: upTo})
		if err != nil {
			return err
		}
		left, d.scansCounted = max(left, counted), upTo
	}
	if left <= few {
		return nil
	}
	cost := d.groups.costOfScans(left)
	if _, _, least := d.priceOfSearch(); cost/2 <= least {
		return nil
	}
	d.scansAhead = cost
	return errManyScans
}

func (d *Driver) cutOfHashes() uint32 {
	if !d.groups.Format.Has(format.ShortHashes) {
		return 0
	}
	return d.hashCut
}

// search takes the parts to the end of a party's range in one step, or returns errTooDear.
func (d *Driver) search(ctx context.Context, p *party, save bool) error {
	defer d.found.Store(0)
	d.interrupted = nil
	reports, err := p.run(ctx, func() bool {
		// More than a window's worth of work may have been done, however few the events.
		return save || d.fragile() || p.spent()*p.groups.sharing() > int64(d.patience*min(d.RoundBytes, patienceBytes)/usualEventBytes)
	})
	d.noteStep("search", &p.traffic, err, p.summary()...)
	_, interrupted := errors.AsType[interruption](err)
	switch d.groups = p.groups; {
	case interrupted:
		d.interrupted = p
	case errors.Is(err, errManyHops):
		d.joinsFew = true
	case errors.Is(err, errTooDear):
		d.searchCost = max(2*p.allowance, p.spent())
	case err != nil:
		// If searches go on being lost, windows are the way that ends.
		d.searchCost += p.spent()
	default:
		d.searchCost = p.spent()
		if d.groups.Turn > 0 { // there is a clock. The price knows nothing of slow groups, but the next search may meet fewer
			d.searchCost = max(d.searchCost, min(int64(p.age()/unitOfCost), mostMispriced*d.searchCost))
		}
		d.lastSearch.Store(d.searchCost)
		return d.closed(ctx, reports, p.save)
	}
	return err
}
