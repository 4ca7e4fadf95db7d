package drill

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/internal/drill/policy"
)

// maxPatchBytes is room for any edit as a patch.
const maxPatchBytes = 400

// session reads and writes through one client, and logs every answer.
//
// The client retries until it knows what became of a write. If it gives up, the drill ends with an
// error, so the log never holds a write whose fate is unknown.
type session struct {
	client *client.Client
	log    *check.Log
	names  *names
	data   policy.Seed
	// seen is the highest version that the client has returned. It is kept here, apart from the
	// client's causal token, so that the token is under test too.
	seen atomic.Uint64
}

// edit is a change to be saved.
type edit struct {
	base  check.Ref // the version to replace; without one, the edit creates the record
	patch policy.Edit
	reads []check.Ref // other versions that it is built on
}

// author is who saves an edit.
type author struct {
	actor check.Actor
	run   string
}

func (s *session) observe(v client.Version) {
	for seen := s.seen.Load(); seen < uint64(v) && !s.seen.CompareAndSwap(seen, uint64(v)); {
		seen = s.seen.Load()
	}
}

func (s *session) entry(k check.Key, record client.Record, call check.Call) check.Read {
	s.observe(record.Version)
	return check.Read{Key: k, Version: check.Version(record.Version), Value: check.HashOf(record.Value), Call: call}
}

func (s *session) get(ctx context.Context, k check.Key) (check.Ref, error) {
	sent := s.log.Now()
	record, err := s.client.Get(ctx, s.names.key(k))
	if err != nil {
		return check.Ref{}, fmt.Errorf("reading %s: %w", s.names.key(k), err)
	}
	s.log.AddReads(s.entry(k, record, check.Call{Sent: sent, Done: s.log.Now()}))
	return check.Ref{Key: k, Version: check.Version(record.Version)}, nil
}

func (s *session) getMany(ctx context.Context, keys []check.Key) ([]check.Ref, error) {
	sent := s.log.Now()
	records, err := s.client.GetMany(ctx, s.names.keys(keys))
	if err != nil {
		return nil, fmt.Errorf("reading %d records: %w", len(keys), err)
	}
	call := check.Call{Sent: sent, Done: s.log.Now()}
	reads, refs := make([]check.Read, len(keys)), make([]check.Ref, len(keys))
	for i, record := range records {
		reads[i] = s.entry(keys[i], record, call)
		refs[i] = check.Ref{Key: keys[i], Version: reads[i].Version}
	}
	s.log.AddReads(reads...)
	return refs, nil
}

// save sends the edits, and returns those that lost a race for their record.
func (s *session) save(ctx context.Context, by author, edits []edit) (lost []edit, _ error) {
	writes, entries := make([]client.Write, len(edits)), make([]check.Write, len(edits))
	values := make([]byte, 0, len(edits)*maxPatchBytes)
	for i, e := range edits {
		writes[i], entries[i], values = s.prepare(by, e, values)
	}
	after, sent := check.Version(s.seen.Load()), s.log.Now()
	results := s.client.Write(ctx, writes)
	call := check.Call{Sent: sent, Done: s.log.Now()}

	saved := entries[:0]
	for i, result := range results {
		switch {
		case result.Err == nil:
			s.observe(result.Version)
			entries[i].Version, entries[i].Call, entries[i].After = check.Version(result.Version), call, after
			saved = append(saved, entries[i])
		case client.CodeOf(result.Err) == client.CodeVersionMismatch:
			lost = append(lost, edits[i])
		default:
			return nil, fmt.Errorf("saving %s: %w", writes[i].Key, result.Err)
		}
	}
	s.log.AddWrites(saved...)
	return lost, nil
}

// prepare returns e as a request and as a log entry. It appends the request's value to values.
func (s *session) prepare(by author, e edit, values []byte) (client.Write, check.Write, []byte) {
	k, start := e.base.Key, len(values)
	w := client.Write{Op: client.OpPatch, Key: s.names.key(k), IfVersion: client.Version(e.base.Version), Actor: s.names.actors[by.actor], Run: by.run}
	entry := check.Write{Change: check.Change{Op: check.Patch, Key: k, Prev: e.base.Version, Actor: by.actor, Edit: e.patch}, Reads: e.reads}
	if e.base.Version == 0 {
		record := s.data.Record(uint32(k))
		w.Op, entry.Op, w.Value = client.OpPut, check.Put, record.AppendJSON(nil)
	} else {
		values = s.data.AppendPatch(values, uint32(k), e.patch)
		w.Value = slices.Clip(values[start:])
	}
	if slices.Contains(e.reads, e.base) { // the version replaced counts as read already
		entry.Reads = slices.DeleteFunc(slices.Clone(e.reads), func(r check.Ref) bool { return r == e.base })
	}
	for _, r := range entry.Reads {
		w.Reads = append(w.Reads, client.Ref{Key: s.names.key(r.Key), Version: client.Version(r.Version)})
	}
	return w, entry, values
}

// saveAll saves every edit. It sends again those that lose a race.
func (s *session) saveAll(ctx context.Context, by author, edits []edit) (err error) {
	for len(edits) > 0 && err == nil {
		edits, err = s.attempt(ctx, by, edits)
	}
	return err
}

// attempt sends the edits once. It returns those that lost a race, on top of what their records hold now.
func (s *session) attempt(ctx context.Context, by author, edits []edit) (again []edit, _ error) {
	lost, err := s.save(ctx, by, edits)
	if err != nil || len(lost) == 0 {
		return nil, err
	}
	keys := make([]check.Key, len(lost))
	for i, e := range lost {
		keys[i] = e.base.Key
	}
	bases, err := s.getMany(ctx, keys)
	if err != nil {
		return nil, err
	}
	for i, base := range bases {
		if base == lost[i].base {
			return nil, fmt.Errorf("wrong answer: a save of %s was refused as a version mismatch, but version %v is still the newest",
				s.names.key(base.Key), client.Version(base.Version))
		}
		lost[i].base = base
	}
	return lost, nil
}
