package drill

import (
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
)

// Report is the result of one run. Rates and waits are of the measured time, which follows the warm-up.
type Report struct {
	Options
	BadShards int     `json:"bad_shards"`
	LoadS     float64 `json:"load_s"`
	AgeS      float64 `json:"age_s,omitzero"`
	HistoryS  float64 `json:"history_s,omitzero"`
	// LoadedBytes is one replica's size after the load.
	LoadedBytes float64 `json:"loaded_bytes"`
	// Start is when the measured time began, by the clock of part 1.
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`

	// Changes are the clients' acknowledged changes. Reverts are not among them.
	Changes     int     `json:"changes"`
	ChangesPerS float64 `json:"changes_per_s"`
	// ServerCoreCount and ChangesPerCoreS are known only with ServerCores.
	ServerCoreCount int     `json:"server_core_count,omitzero"`
	ChangesPerCoreS float64 `json:"changes_per_s_per_core,omitzero"`
	Dropped         int     `json:"dropped"`
	Backlog         int     `json:"backlog"`
	OfferedPerS     float64 `json:"offered_per_s"`
	// These count "overloaded" answers, each time: to a whole request, and to one read or write in one.
	RefusedRequests int `json:"refused_requests"`
	RefusedItems    int `json:"refused_items"`

	// The staff's p99 is that of the worst ten seconds.
	StaffP50MS     float64 `json:"staff_p50_ms"`
	StaffP99MS     float64 `json:"staff_p99_ms"`
	StaffReadP50MS float64 `json:"staff_read_p50_ms"`
	StaffReadP99MS float64 `json:"staff_read_p99_ms"`
	// A save's own wait counts from when it was sent, with its retries, and so leaves out late reads.
	OwnSaveP50MS float64 `json:"staff_own_p50_ms"`
	OwnSaveP99MS float64 `json:"staff_own_p99_ms"`
	// LagP99MS is how late the drill itself was in sending the staff's saves. Their waits include it.
	LagP99MS        float64 `json:"drill_lag_p99_ms"`
	ChunkP99MS      float64 `json:"job_chunk_p99_ms"`
	AuditP50MS      float64 `json:"audit_p50_ms"`
	AuditP99MS      float64 `json:"audit_p99_ms"`
	ExportRowsPerS  float64 `json:"export_rows_per_s"`
	LargeAuditP50MS float64 `json:"large_audit_p50_ms,omitzero"`
	LargeAuditP99MS float64 `json:"large_audit_p99_ms,omitzero"`
	// Outside is the time with neither a rollback nor a merge.
	InRollbacks StaffWaits `json:"staff_in_rollbacks"`
	InMerge     StaffWaits `json:"staff_in_merge,omitzero"`
	Outside     StaffWaits `json:"staff_outside"`

	// UndoS and the counts are of the first undo, with every later edit counted in.
	UndoS     float64          `json:"undo_s"`
	PlanS     float64          `json:"plan_s,omitzero"` // a part of UndoS
	Reverted  int              `json:"reverted"`
	Conflict  int              `json:"conflict"`
	Derived   int              `json:"derived"`
	Shares    Shares           `json:"shares"`
	Rollbacks []RollbackReport `json:"rollbacks"`
	// UndoFilled is the part of the measured time that rollbacks filled.
	UndoFilled float64      `json:"undo_filled"`
	Merge      *MergeReport `json:"merge,omitempty"`

	// BytesPerChange divides one replica's growth since the load by all the changes since, reverts included.
	BytesPerChange       float64 `json:"bytes_per_change"`
	BytesPerClientChange float64 `json:"bytes_per_client_change"`
	ServerCPUMicros      float64 `json:"server_cpu_us_per_change"`
	ClientCPUMicros      float64 `json:"client_cpu_us_per_change"`

	Faults []FaultReport `json:"faults"`
	// With the loss of a region: the time from the standby's cut to that, and from then until a write was acknowledged.
	LostS     *float64    `json:"lost_s,omitempty"`
	TakeoverS *float64    `json:"takeover_s,omitempty"`
	Lost      *LossReport `json:"lost,omitempty"`
	// Unchecked says that the drill failed after the measured time. The report then has no verdict, gates or sizes.
	Unchecked  bool                    `json:"unchecked,omitzero"`
	Checked    Checked                 `json:"checked"`
	Violations int                     `json:"violations"`
	ByKind     map[check.Violation]int `json:"violations_by_kind,omitempty"`
	Examples   []string                `json:"violation_examples,omitempty"`
	Gates      []Gate                  `json:"gates"`
	GatesHeld  bool                    `json:"gates_held"`
	Series     []Second                `json:"series"`
	// Search is every run of a search, in order.
	Search []Trial `json:"search,omitempty"`
}

// StaffWaits are of all the work that was due in some stretch of time.
type StaffWaits struct {
	Saves     int     `json:"staff_saves"`
	P50MS     float64 `json:"staff_p50_ms"`
	P99MS     float64 `json:"staff_p99_ms"`
	ReadP99MS float64 `json:"staff_read_p99_ms"`
}

func staffWaits(saves, reads *histogram) StaffWaits {
	return StaffWaits{saves.over(0), saves.quantileMS(0.5), saves.quantileMS(0.99), reads.quantileMS(0.99)}
}

// Shares are parts of the number of bad changes. The first two are the edits sent by the start of
// the first undo; the others come from that undo's first conflict list.
type Shares struct {
	RewrittenByJobs  float64 `json:"rewritten_by_jobs"`
	RewrittenByStaff float64 `json:"rewritten_by_staff"`
	Conflict         float64 `json:"conflict"`
	Derived          float64 `json:"derived"`
	// Chained are the derived records whose cause is not itself on a bad record.
	Chained float64 `json:"derived_by_chain"`
}

// RollbackReport is one rollback. The even ones undo the one before.
type RollbackReport struct {
	ID          string  `json:"id"`
	AtS         float64 `json:"at_s"`
	Seconds     float64 `json:"seconds"`
	Targets     int     `json:"targets"`
	TargetsPerS float64 `json:"targets_per_s"`
	// Cancelled says that somebody ended it from outside. Only its reverts were checked, and it has no speed.
	Cancelled bool `json:"cancelled,omitzero"`
}

// Checked is how much the checker judged.
type Checked struct {
	Changes   int `json:"changes"`
	Reads     int `json:"reads"`
	AuditRows int `json:"audit_rows"`
	Conflicts int `json:"conflicts"`
	// Sampled is nil if all of history was judged.
	Sampled *Sampled `json:"sampled,omitempty"`
}

// Sampled says what the check of a long history left out.
type Sampled struct {
	// OneRecordIn so many has all of its history judged. The others have it judged from their first
	// tainted change, or else from their last before the mix.
	OneRecordIn int `json:"one_record_in"`
	// OtherChanges were held only to the order of versions, and OtherRows, which showed them, to an audit's order and filter.
	OtherChanges int `json:"other_changes"`
	OtherRows    int `json:"other_audit_rows"`
}

// Second is one second of the measured time: the changes saved in it, and the waits of the work due in it.
type Second struct {
	Second  int `json:"second"`
	Changes int `json:"changes"`
	Dropped int `json:"dropped"`
	StaffWaits
	// NextTen is of the ten seconds that begin with this one, as the gates take them.
	NextTen StaffWaits `json:"next_10_s"`
	// SlowAudits are the first pages that took longer than the gate allows.
	Audits     int `json:"audits"`
	SlowAudits int `json:"slow_audits"`
}

// concludeFigures fills in what needs no read-back, once the figures and the meters hold every part's.
func (d *drill) concludeFigures() {
	r, f, m := d.report, &d.figures, d.meters
	r.Seconds, r.Changes, r.Dropped, r.Backlog = f.Seconds, f.Total.Saved, f.WithWarmUp.Dropped, f.Backlog
	r.ChangesPerS, r.OfferedPerS = float64(r.Changes)/r.Seconds, float64(f.Total.Offered)/r.Seconds
	r.ExportRowsPerS, r.RefusedRequests, r.RefusedItems = float64(f.Total.Exported)/r.Seconds, f.Total.RefusedRequests, f.Total.RefusedItems
	if r.LoadedBytes = d.loadedBytes; r.ServerCoreCount > 0 {
		r.ChangesPerCoreS = r.ChangesPerS / float64(r.ServerCoreCount)
	}
	r.ServerCPUMicros, r.ClientCPUMicros = d.serverCPU.seconds*1e6/float64(r.Changes), f.Total.CPU.Seconds()*1e6/float64(r.Changes)
	r.concludeWaits(m, f.Series)
	d.concludeUndos()
	r.Unchecked = true
}

// concludeCheck fills in the rest.
func (d *drill) concludeCheck(found findings, grownBytes float64) {
	r, f, verdict, atRest := d.report, &d.figures, check.Sum(found.ByPart...), d.undos[0].AtRest
	r.Unchecked, r.Reverted, r.Conflict, r.Derived = false, atRest.Reverted, atRest.Conflict, atRest.Derived
	r.BytesPerChange = grownBytes / float64(verdict.Changes+verdict.FoldedChanges-d.Parts*d.names.keyCount())
	r.BytesPerClientChange = grownBytes / float64(f.WithWarmUp.Saved+r.Age*r.Records+r.History)
	r.Checked = Checked{Changes: verdict.Changes, Reads: verdict.Reads, AuditRows: verdict.Rows, Conflicts: verdict.Conflicts}
	if d.History > 0 {
		r.Checked.Sampled = &Sampled{d.sampleEvery(), verdict.FoldedChanges, verdict.FoldedRows}
	}
	r.Violations, r.ByKind, r.Examples = verdict.Violations(), verdict.Counts, slices.Concat(found.Examples, d.describe(verdict.Examples))
	r.Gates = r.gates()
	r.GatesHeld = len(r.missedGates()) == 0
}

func (r *Report) concludeWaits(m *meters, series []counters) {
	saves, reads := &m.staffSaves, &m.staffReads
	r.StaffP50MS, r.StaffP99MS, r.StaffReadP99MS = saves.all().quantileMS(0.5), saves.worstP99MS(), reads.worstP99MS()
	r.StaffReadP50MS, r.AuditP50MS = reads.all().quantileMS(0.5), m.audits.all().quantileMS(0.5)
	r.ChunkP99MS, r.AuditP99MS = m.chunks.all().quantileMS(0.99), m.audits.all().quantileMS(0.99)
	r.LargeAuditP50MS, r.LargeAuditP99MS = m.largeAudits.all().quantileMS(0.5), m.largeAudits.all().quantileMS(0.99)
	r.OwnSaveP50MS, r.OwnSaveP99MS, r.LagP99MS = m.ownSaves.all().quantileMS(0.5), m.ownSaves.worstP99MS(), m.lag.worstP99MS()
	in := func(p phase) StaffWaits { return staffWaits(&saves.Phases[p], &reads.Phases[p]) }
	r.InRollbacks, r.InMerge, r.Outside = in(rollingBack), in(merging), in(idle)
	for i, counts := range series {
		next := func(n int) StaffWaits { return staffWaits(saves.between(i, i+n), reads.between(i, i+n)) }
		audits := m.audits.between(i, i+1)
		r.Series = append(r.Series, Second{
			Second: i, Changes: counts.Saved, Dropped: counts.Dropped, StaffWaits: next(1), NextTen: next(gateSeconds),
			Audits: audits.over(0), SlowAudits: audits.over(auditLimitMS * time.Millisecond),
		})
	}
}

func (d *drill) concludeUndos() {
	r, f, first := d.report, &d.figures, d.undos[0]
	r.UndoS, r.Reverted, r.Conflict, r.Derived = first.took().Seconds(), first.AtCompletion.Reverted, first.AtCompletion.Conflict, first.AtCompletion.Derived
	r.PlanS = first.planned.Seconds()
	share := func(records int) float64 { return float64(records) / float64(r.BadChanges) }
	r.Shares = Shares{share(f.RewrittenByJobs), share(f.RewrittenByStaff), share(f.Conflict), share(f.Derived), share(f.Chained)}
	for _, u := range d.undos {
		seconds, targets := u.took().Seconds(), u.AtCompletion.Targets
		rollback := RollbackReport{ID: u.id, AtS: u.From.Seconds(), Seconds: seconds, Targets: targets, Cancelled: u.Cancelled}
		if !u.Cancelled {
			rollback.TargetsPerS = float64(targets) / seconds
		}
		r.Rollbacks = append(r.Rollbacks, rollback)
		r.UndoFilled += seconds / r.Seconds
	}
}

const auditLimitMS = 100

// Gate is one limit that a run must keep.
type Gate struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Limit float64 `json:"limit"`
	Unit  string  `json:"unit"`
	// AtLeast says that the limit is a floor.
	AtLeast bool `json:"at_least"`
	Held    bool `json:"held"`
}

func atMost(name string, value, limit float64, unit string) Gate {
	return Gate{Name: name, Value: value, Limit: limit, Unit: unit, Held: value <= limit}
}

func atLeast(name string, value, limit float64, unit string) Gate {
	return Gate{Name: name, Value: value, Limit: limit, Unit: unit, AtLeast: true, Held: value >= limit}
}

// gates leaves out the waits and the backlog for a peak run, which has no rate to keep.
// A run with no export misses that gate: it is not the whole job.
func (r *Report) gates() []Gate {
	slowestUndo := math.Inf(1)
	for _, rollback := range r.Rollbacks {
		slowestUndo = min(slowestUndo, rollback.TargetsPerS)
	}
	always := []Gate{
		atMost("wrong answers", float64(r.Violations), 0, ""),
		atLeast("slowest undo", slowestUndo, r.ChangesPerS/3, "targets/s"),
		atLeast("export", r.ExportRowsPerS, r.ChangesPerS/10, "rows/s"),
		atMost("disk a change", r.BytesPerChange, 300, "bytes"),
	}
	if r.Peak {
		return always
	}
	return slices.Concat(always, []Gate{
		atMost("staff saves, worst p99", r.StaffP99MS, 25, "ms"),
		atMost("staff reads, worst p99", r.StaffReadP99MS, 25, "ms"),
		atMost("audit first page, p99", r.AuditP99MS, auditLimitMS, "ms"),
		atMost("work dropped", float64(r.Dropped), 0, "changes"),
		// Half a second of work, or at low rates what can be in flight by chance.
		atMost("backlog at the end", float64(r.Backlog), float64(max(r.Rate/2, 4*chunkRecords)), "changes"),
	})
}

func (r *Report) missedGates() (names []string) {
	for _, gate := range r.Gates {
		if !gate.Held {
			names = append(names, gate.Name)
		}
	}
	return names
}
