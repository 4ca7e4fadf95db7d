package drill

import (
	"fmt"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/drill/check"
)

// Report is the result of one run. Rates and waits are of the measured time, which follows the warm-up.
type Report struct {
	Options
	BadShards int     `json:"bad_shards"`
	LoadS     float64 `json:"load_s"`
	Seconds   float64 `json:"seconds"`

	// Changes are the clients' acknowledged changes. Reverts are not among them.
	Changes     int     `json:"changes"`
	ChangesPerS float64 `json:"changes_per_s"`
	Dropped     int     `json:"dropped"`
	Backlog     int     `json:"backlog"`

	// The staff's p99 is that of the worst ten seconds.
	StaffP50MS     float64 `json:"staff_p50_ms"`
	StaffP99MS     float64 `json:"staff_p99_ms"`
	StaffReadP99MS float64 `json:"staff_read_p99_ms"`
	ChunkP99MS     float64 `json:"job_chunk_p99_ms"`
	AuditP99MS     float64 `json:"audit_p99_ms"`
	ExportRowsPerS float64 `json:"export_rows_per_s"`

	// UndoS and the counts are of the first undo, with every later edit counted in.
	UndoS     float64          `json:"undo_s"`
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

	Faults     []FaultReport           `json:"faults"`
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
	Seconds     float64 `json:"seconds"`
	Targets     int     `json:"targets"`
	TargetsPerS float64 `json:"targets_per_s"`
}

// Checked is how much the checker judged.
type Checked struct {
	Changes   int `json:"changes"`
	Reads     int `json:"reads"`
	AuditRows int `json:"audit_rows"`
	Conflicts int `json:"conflicts"`
}

// Second is one second of the measured time: the changes saved in it, and the waits of the work due in it.
type Second struct {
	Second         int     `json:"second"`
	Changes        int     `json:"changes"`
	StaffP50MS     float64 `json:"staff_p50_ms"`
	StaffP99MS     float64 `json:"staff_p99_ms"`
	StaffReadP99MS float64 `json:"staff_read_p99_ms"`
}

// conclude fills in the report.
func (d *drill) conclude(verdict check.Verdict, grownBytes float64) {
	r, m := d.report, d.meters
	r.ChangesPerS, r.Dropped = float64(r.Changes)/r.Seconds, int(m.dropped.Load())
	r.StaffP50MS, r.StaffP99MS, r.StaffReadP99MS = m.staffSaves.all().quantileMS(0.5), m.staffSaves.worstP99MS(), m.staffReads.worstP99MS()
	r.ChunkP99MS, r.AuditP99MS = m.chunks.all().quantileMS(0.99), m.audits.all().quantileMS(0.99)
	for i := range r.Series {
		s, saves := &r.Series[i], m.staffSaves.between(i, i+1)
		s.StaffP50MS, s.StaffP99MS, s.StaffReadP99MS = saves.quantileMS(0.5), saves.quantileMS(0.99), m.staffReads.between(i, i+1).quantileMS(0.99)
	}
	r.BytesPerChange = grownBytes / float64(verdict.Changes-d.names.keyCount())
	r.BytesPerClientChange = grownBytes / float64(m.saved.Load())
	r.ServerCPUMicros = d.serverCPU.seconds * 1e6 / float64(r.Changes)
	d.concludeUndos()

	r.Checked = Checked{Changes: verdict.Changes, Reads: verdict.Reads, AuditRows: verdict.Rows, Conflicts: verdict.Conflicts}
	r.Violations, r.ByKind = verdict.Violations(), verdict.Counts
	for _, e := range verdict.Examples {
		r.Examples = append(r.Examples, d.describe(e))
	}
	r.Gates = r.gates()
	r.GatesHeld = len(r.missedGates()) == 0
}

func (d *drill) concludeUndos() {
	r, first := d.report, d.undos[0]
	r.UndoS, r.Reverted, r.Conflict, r.Derived = first.took.Seconds(), first.AtRest.Reverted, first.AtRest.Conflict, first.AtRest.Derived
	each := 1 / float64(d.BadChanges)
	for _, c := range first.Lists[0].Conflicts {
		if !c.Derived {
			r.Shares.Conflict += each
			continue
		}
		r.Shares.Derived += each
		if d.mix.spread.marks[c.Because.Key].Load()&markBad == 0 {
			r.Shares.Chained += each
		}
	}
	for _, u := range d.undos {
		seconds, targets := u.took.Seconds(), u.AtCompletion.Targets
		r.Rollbacks = append(r.Rollbacks, RollbackReport{ID: u.id, Seconds: seconds, Targets: targets, TargetsPerS: float64(targets) / seconds})
		r.UndoFilled += seconds / r.Seconds
	}
}

func (d *drill) describe(e check.Example) string {
	subject := ""
	if e.About != (check.Ref{}) {
		subject = " " + d.names.key(e.About.Key)
	}
	if e.About.Version != 0 {
		subject += " at " + client.Version(e.About.Version).String()
	}
	return fmt.Sprintf("%s%s: %s", e.Violation, subject, e.Detail)
}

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
		atMost("audit first page, p99", r.AuditP99MS, 100, "ms"),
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
