package spec

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-cmp/cmp/cmpopts"
)

// A world makes one change at a time, and keeps its own account of the history that must result.
// From the server it learns only versions and times.
type world struct {
	caller
	log      history
	latest   string // the causal token
	tokens   map[string]caller
	pageRows int
}

func newWorld(c caller) *world {
	return &world{caller: c, log: history{}, tokens: map[string]caller{}, pageRows: 3}
}

// A write is a change to make. Its names are short, without the test's space.
type write struct {
	actor, via, run string
	op, key         string
	mark            string // goes into the value
	blind           bool   // overwrite, or for a patch, unconditional
	reads           []ref
	readSets        []string
	scans           []scanRange // what those stand for
}

func (w *world) signedBy(short string) caller {
	w.Helper()
	if _, ok := w.tokens[short]; !ok {
		w.tokens[short] = w.as(short, "writer", "delegate")
	}
	return w.tokens[short]
}

// draft returns the change that a write is to make, and its request.
func (w *world) draft(spec write) (change, object) {
	key := w.name(spec.key)
	prev := w.log.newest(key)
	want := change{Key: key, Actor: w.name(spec.actor), Op: spec.op, Prev: prev.Version, Reads: slices.Clone(spec.reads)}
	body := object{}
	if spec.reads != nil {
		body["reads"] = spec.reads
	}
	if spec.readSets != nil {
		want.Scans, body["read_sets"] = spec.scans, spec.readSets
	}
	if spec.run != "" {
		want.Run, body["run"] = w.name(spec.run), w.name(spec.run)
	}
	switch {
	case spec.blind && spec.op == "patch":
		body["unconditional"] = true
	case spec.blind:
		body["overwrite"] = true
	case prev.Value != nil:
		body["if_version"] = prev.Version
	}
	if prev.Version != "" && body["overwrite"] == nil {
		want.Reads = append(want.Reads, prev.ref())
	}
	// A value has one field that puts set and one that patches set, and a number that must not be respelled.
	mark := strconv.Quote(spec.mark)
	switch spec.op {
	case "put":
		want.Value = raw(`{"put":` + mark + `,"rate":1.50,"patch":0}`)
		body["value"] = want.Value
	case "patch":
		head, _, _ := strings.Cut(string(prev.Value), `"patch":`)
		want.Value = raw(head + `"patch":` + mark + `}`)
		body["patch"] = object{"patch": spec.mark}
	}
	if spec.via != "" {
		want.Via = w.name(spec.via)
	}
	return want, body
}

func (w *world) write(spec write) change {
	w.Helper()
	want, body := w.draft(spec)
	c := w.signedBy(cmp.Or(spec.via, spec.actor))
	if spec.via != "" {
		c = c.actingFor(spec.actor)
	}
	if w.latest != "" {
		c = c.with("Recant-After", w.latest)
	}
	r := c.call(strings.ToUpper(spec.op), recordPath(want.Key), body).ok()
	want.Version, want.Time = r.Version, r.Time
	w.note(want)
	return want
}

func (w *world) note(c change) {
	w.log[c.Key] = append(w.log[c.Key], c)
	w.latest = max(w.latest, c.Version)
}

// create makes a rollback and waits for it to be planned or complete.
func (w *world) create(selector filter, dryRun bool) *model {
	w.Helper()
	s := w.createRollback(object{"select": selector, "dry_run": dryRun})
	end := map[bool]string{true: "planned", false: "complete"}[dryRun]
	s = w.await(s.ID, end)
	for key := range w.log {
		if c := w.log.newest(key); c.Rollback != s.ID && c.Version > s.Cut {
			w.Fatalf("the cut %s is below %v, which was acknowledged before", s.Cut, c.ref())
		}
	}
	w.latest = max(w.latest, s.Cut)
	m := newModel(w.log, s, selector)
	w.settle(m, !dryRun)
	return m
}

func (w *world) start(m *model) {
	w.Helper()
	w.control(m.id, "start").ok()
	same(w.T, "the cut after starting", w.await(m.id, "complete").Cut, m.cut)
	w.settle(m, true)
}

// settle judges each targeted key, and requires exactly the reverts that follow from that.
func (w *world) settle(m *model, reverts bool) {
	w.Helper()
	var want []change
	for _, key := range w.log.keys() {
		if len(m.targets(w.log[key])) == 0 {
			continue
		}
		newest := w.log.newest(key).Version
		v := m.judgeInUnit(key)
		m.decide(key, v)
		if reverts && v.outcome == "reverted" {
			restored, _ := w.log.find(ref{key, v.restores})
			want = append(want, change{
				Key: key, Actor: rootSubject, Op: "revert", Prev: newest, Rollback: m.id, Restores: v.restores, Value: restored.Value,
			})
		}
	}
	got := slices.DeleteFunc(w.audit(filter{Rollback: m.id}), m.resolves)
	slices.SortStableFunc(got, func(a, b change) int { return strings.Compare(a.Key, b.Key) })
	same(w.T, "the reverts", got, want, cmpopts.IgnoreFields(change{}, "Version", "Time", "Reads", "Reason", "Txn"))
	w.requireTogether(got, m.unit)
	for _, revert := range got {
		w.note(revert)
	}
}

// checkRecords compares the history and the current values with the world's account.
func (w *world) checkRecords() {
	w.Helper()
	changes := w.audit(filter{Prefix: w.space, Limit: 10 * w.pageRows})
	for from, to := 0, 1; to <= len(changes); to++ { // a transaction's members may come in any order
		if to == len(changes) || changes[to].Txn == "" || changes[to].Txn != changes[from].Txn {
			slices.SortFunc(changes[from:to], func(a, b change) int { return strings.Compare(a.Key, b.Key) })
			from = to
		}
	}
	same(w.T, "the history", changes, w.log.all())
	var want []record
	for _, key := range w.log.keys() {
		if c := w.log.newest(key); c.Value != nil {
			want = append(want, record{Key: key, Version: c.Version, Time: c.Time, Actor: c.Actor, Value: c.Value})
		}
	}
	same(w.T, "the records", w.list("/v1/records", bigPage, "prefix", w.space).Records, want)
	for _, c := range changes {
		same(w.T, "a change's time", c.Time, timeOf(cmp.Or(c.Txn, c.Version)[:16]))
	}
}

// timeOf returns the time that a version stands for.
func timeOf(version string) string {
	nanos, _ := strconv.ParseInt(version, 16, 64) // a malformed one then matches no time
	return time.Unix(0, nanos).UTC().Format("2006-01-02T15:04:05.000000000Z")
}

// A report is all that the server says about a rollback.
type report struct {
	status    status
	outcomes  map[string]string
	conflicts []conflict
	details   map[string]page
}

// maxDetails bounds the conflicts whose detail is fetched, each with a call of its own.
const maxDetails = 40

func (c caller) report(id string, pageRows int) report {
	c.Helper()
	path := rollbackPath(id)
	// The conflict list comes first because reading it brings the counts up to date.
	r := report{conflicts: c.list(path+"/conflicts", pageRows).Conflicts, outcomes: map[string]string{}, details: map[string]page{}}
	r.status = c.status(id)
	for _, k := range c.list(path+"/keys", pageRows).Keys {
		if r.outcomes[k.Key] != "" {
			c.Fatalf("%s has two outcomes", k.Key)
		}
		r.outcomes[k.Key] = k.Outcome
	}
	for _, entry := range r.conflicts[:min(len(r.conflicts), maxDetails)] {
		r.details[entry.Key] = c.list(path+"/conflicts/"+url.PathEscape(entry.Key), pageRows)
	}
	return r
}

// check compares a report with the model.
func (c caller) check(r report, m *model) {
	c.Helper()
	same(c.T, "the outcomes", r.outcomes, m.outcomes)
	var want []conflict
	for _, key := range m.history.keys() {
		if f, listed := m.finding(key); listed {
			want = append(want, conflict{Key: key, Kind: f.kind, State: f.state})
		}
	}
	same(c.T, "the conflicts", r.conflicts, want, cmpopts.IgnoreFields(conflict{}, "Because"))
	same(c.T, "the counts", r.status.Counts, m.counts())

	for _, entry := range r.conflicts {
		f, _ := m.finding(entry.Key)
		var causes []ref
		if f.firstTainted.Version != "" {
			causes = slices.DeleteFunc(m.history.readBy(f.firstTainted), func(r ref) bool { return !m.tainted(r) })
		}
		if (f.kind == "derived" && causes != nil || entry.Because != ref{}) && !slices.Contains(causes, entry.Because) {
			c.Fatalf("%s is flagged because of %v, want one of %v", entry.Key, entry.Because, causes)
		}
		detail, fetched := r.details[entry.Key]
		if !fetched {
			continue
		}
		same(c.T, "the flagged changes of "+entry.Key, detail.Changes, f.flagged)
		same(c.T, "the current value of "+entry.Key, detail.Current, m.history.newest(entry.Key).Value)
		c.checkReview(detail, m, entry.Key)
		if f.onset.Version != "" {
			before, _ := m.history.find(ref{entry.Key, f.onset.Prev})
			same(c.T, "the earlier value of "+entry.Key, detail.Before, before.Value)
		}
	}
}
