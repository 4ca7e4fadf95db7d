package twodays

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// model is the day without the job, and what a replay cannot know of it.
//
// Work that would change a record which it did not write stays open, as does work that would give a policy another place in the index.
// What it wrote or would write is unknown, and so is all that is built on that.
// Only an unknown record may be wrong and unlisted, and a replay must have given it the value that it had after its last real change.
type model struct {
	good    memory
	unknown map[string]bool
	// replayed has the keys whose last change is a replay's.
	replayed map[string]bool
	// lastWritten has each record as it was on the good day when it was last written on the bad one.
	lastWritten map[string]string
}

// noting is the model's books for one piece of work.
type noting struct {
	memory
	keys, prefixes []string
}

func (n *noting) get(key string) (record, bool) {
	n.keys = append(n.keys, key)
	return n.memory.get(key)
}

func (n *noting) scan(prefix string) []record {
	n.prefixes = append(n.prefixes, prefix)
	return n.memory.scan(prefix)
}

func (n *noting) atLeast(premium int) []record {
	n.prefixes = append(n.prefixes, "policy/")
	return n.memory.atLeast(premium)
}

func (n *noting) touches(some map[string]bool) bool {
	for key := range some {
		if slices.Contains(n.keys, key) || slices.ContainsFunc(n.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			return true
		}
	}
	return false
}

func (d *Day) playModel(ctx context.Context) (*model, error) {
	m := &model{memory{"rate": {N: startingRate}}, map[string]bool{}, map[string]bool{}, map[string]string{}}
	if d.Rival {
		m.good[notice] = record{N: 1}
	}
	var steps [][]*recantpb.Change
	for c, err := range d.Client.Audit(ctx, &recantpb.AuditRequest{Prefix: d.prefix()}) {
		if err != nil {
			return nil, err
		}
		m.replayed[strings.TrimPrefix(c.Key, d.prefix())] = c.Intent.GetName() == change.ByReplay
		if n := len(steps); n > 0 && c.Txn != "" && c.Txn == steps[n-1][0].Txn {
			steps[n-1] = append(steps[n-1], c)
		} else {
			steps = append(steps, []*recantpb.Change{c})
		}
	}
	for _, changes := range steps {
		if err := m.play(d, changes); err != nil {
			return nil, err
		}
		for _, c := range changes {
			if key := strings.TrimPrefix(c.Key, d.prefix()); c.Op != recantpb.Op_OP_RESOLVE {
				m.lastWritten[key] = m.good.text(key)
			}
		}
	}
	return m, nil
}

// play does one transaction's work, if it is the insurer's.
func (m *model) play(d *Day, changes []*recantpb.Change) error {
	name, text := changes[0].Intent.GetName(), changes[0].Intent.GetArgs()
	if name == "" && strings.HasPrefix(changes[0].Reason, "{") {
		name, text = untold, []byte(changes[0].Reason)
	}
	if work[name] == nil {
		return nil
	}
	var a args
	if err := json.Unmarshal(text, &a); err != nil {
		return err
	}
	n, before := &noting{memory: m.good}, maps.Clone(m.good)
	perform(n, name, a)
	var wrote, strays []string
	upsets := false
	for _, c := range changes {
		key := strings.TrimPrefix(c.Key, d.prefix())
		var was record
		good, exists := m.good[key]
		wrote, n.keys = append(wrote, key), append(n.keys, key)
		upsets = upsets || d.Lookups && strings.HasPrefix(key, "policy/") && exists && (json.Unmarshal(c.Value, &was) != nil || was.N != good.N)
		for _, read := range c.Reads {
			n.keys = append(n.keys, strings.TrimPrefix(read.Key, d.prefix()))
		}
		for _, scan := range c.Scans {
			n.prefixes = append(n.prefixes, strings.TrimPrefix(scan.Prefix, d.prefix()))
		}
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(m.good))) {
		if before.text(key) != m.good.text(key) && !slices.Contains(wrote, key) {
			strays, n.keys = append(strays, key), append(n.keys, key)
		}
	}
	if upsets || len(strays) > 0 || n.touches(m.unknown) {
		for _, key := range slices.Concat(wrote, strays) {
			m.unknown[key] = true
		}
	}
	return nil
}

// text is empty for a record that is absent.
func (m memory) text(key string) string {
	r, exists := m[key]
	if !exists {
		return ""
	}
	text, _ := json.Marshal(r)
	return string(text)
}

// faults compares the records that a day has ended with, of which some are listed as conflicts.
func (m *model) faults(got map[string]string, listed []string) (faults []string) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(m.good))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		excused := slices.Contains(listed, key) || m.unknown[key] && (!m.replayed[key] || got[key] == m.lastWritten[key])
		if want := m.good.text(key); got[key] != want && !excused {
			faults = append(faults, fmt.Sprintf("%s is %q, and without the job %q", key, got[key], want))
		}
	}
	return faults
}
