package apijson

import (
	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

func selectorForm(s *recantpb.Selector) selector {
	return selector{
		Filter: filter{
			Actor: s.Actors, Via: name(s.Via), Run: name(s.Run), Rollback: name(s.Rollback),
			Keys: s.Keys, Prefix: name(s.Prefix), From: instant(s.From), To: instant(s.To),
		},
		AllTime: s.AllTime, Changes: mapped(s.Changes, refForm), Gaps: mapped(s.Gaps, gapForm), Reverts: choice[recantpb.Reverts]{s.Reverts},
	}
}

type counts struct {
	Targets       uint64  `json:"targets"`
	AfterCut      uint64  `json:"after_cut"`
	Keys          uint64  `json:"keys"`
	Reverted      uint64  `json:"reverted"`
	Conflict      uint64  `json:"conflict"`
	AlreadyUndone uint64  `json:"already_undone"`
	Derived       uint64  `json:"derived"`
	Open          uint64  `json:"open"`
	Resolved      uint64  `json:"resolved"`
	Deleted       *uint64 `json:"deleted,omitzero"`
	Linked        uint64  `json:"linked,omitzero"`
}

func countsForm(c *recantpb.RollbackCounts) *counts {
	if c == nil {
		return nil
	}
	return &counts{c.Targets, c.AfterCut, c.Keys, c.Reverted, c.Conflict, c.AlreadyUndone, c.Derived, c.Open, c.Resolved, c.Deleted, c.Linked}
}

func rollbackForm(r *recantpb.Rollback) any {
	return struct {
		ID         string             `json:"id"`
		State      string             `json:"state"`
		Select     *recantpb.Selector `json:"select,omitzero"`
		StartedBy  string             `json:"started_by,omitzero"`
		PlannedBy  string             `json:"planned_by,omitzero"`
		Reason     string             `json:"reason,omitzero"`
		Cut        version            `json:"cut,omitzero"`
		Counts     *counts            `json:"counts,omitzero"`
		ShardsDone uint32             `json:"shards_done"`
		Shards     uint32             `json:"shards"`
		Groups     []any              `json:"groups,omitempty"`
		TracedTo   version            `json:"traced_to,omitzero"`
		Tracing    any                `json:"tracing,omitzero"`
		Deciding   any                `json:"deciding,omitzero"`
		Suspended  bool               `json:"suspend_actor,omitzero"`
		Mark       bool               `json:"mark,omitzero"`
		Gaps       []*recantpb.Gap    `json:"gaps,omitempty"`
		Units      any                `json:"units,omitzero"`
		Warnings   warnings           `json:",embed"`
	}{
		r.Id, Name(r.State), r.Select, r.StartedBy, r.PlannedBy, r.Reason, version(r.Cut),
		countsForm(r.Counts), r.ShardsDone, r.Shards, mapped(r.Groups, groupProgressForm), version(r.TracedTo), tracingForm(r.Tracing), decidingForm(r.Deciding), r.SuspendActor, r.Mark, r.Gaps, unitsForm(r.Units),
		warnings{r.Warnings, r.Behind, r.MatchedNothing, mapped(r.BeforeFrom, countForm), r.UnconditionalActors, r.ResolvesLeft, r.BringsBack, r.UndoneBy},
	}
}

type warnings struct {
	Sentences           []string              `json:"warnings,omitempty"`
	Behind              bool                  `json:"behind,omitzero"`
	MatchedNothing      bool                  `json:"matched_nothing,omitzero"`
	BeforeFrom          []count               `json:"before_from,omitempty"`
	UnconditionalActors []*recantpb.NameCount `json:"unconditional_actors,omitempty"`
	ResolvesLeft        uint64                `json:"resolves_left,omitzero"`
	BringsBack          []*recantpb.NameCount `json:"brings_back,omitempty"`
	UndoneBy            []*recantpb.NameCount `json:"undone_by,omitempty"`
}

func unitsForm(u *recantpb.Units) any {
	if u == nil {
		return nil
	}
	return struct {
		Linking      bool     `json:"linking,omitzero"`
		Found        uint64   `json:"changes_found,omitzero"`
		Linked       uint64   `json:"changes_linked,omitzero"`
		Transactions uint64   `json:"transactions"`
		Count        uint64   `json:"count"`
		Added        uint64   `json:"added"`
		LargeKeys    uint64   `json:"large_keys"`
		SharedKey    string   `json:"shared_key,omitzero"`
		SplitLarge   bool     `json:"split_large,omitzero"`
		Reach        []string `json:"reach,omitempty"`
		Refusal      string   `json:"refusal,omitzero"`
	}{u.Linking, u.ChangesFound, u.ChangesLinked, u.Transactions, u.Count, u.Added, u.LargeKeys, u.SharedKey, u.SplitLarge, u.Reach, u.Refusal}
}

func decidingForm(p *recantpb.DecidingProgress) any {
	if p == nil {
		return nil
	}
	return struct {
		TargetsLeft uint64 `json:"targets_left"`
		SecondsLeft uint64 `json:"seconds_left,omitzero"`
	}{p.TargetsLeft, p.SecondsLeft}
}

func tracingForm(p *recantpb.TraceProgress) any {
	if p == nil {
		return nil
	}
	return struct {
		ChangesFound uint64 `json:"changes_found,omitzero"`
		ChangesLeft  uint64 `json:"changes_left,omitzero"`
		SecondsLeft  uint64 `json:"seconds_left,omitzero"`
	}{p.ChangesFound, p.ChangesLeft, p.SecondsLeft}
}

func groupProgressForm(g *recantpb.GroupProgress) any {
	return struct {
		FirstShard uint32 `json:"first_shard"`
		LastShard  uint32 `json:"last_shard"`
		Done       bool   `json:"done"`
		Targets    uint64 `json:"targets"`
		Keys       uint64 `json:"keys"`
	}{g.FirstShard, g.LastShard, g.Done, g.Targets, g.Keys}
}

func rollbacksForm(r *recantpb.ListRollbacksResponse) any {
	return struct {
		Rollbacks []*recantpb.Rollback `json:"rollbacks"`
		Cursor    string               `json:"cursor,omitzero"`
	}{r.Rollbacks, r.Cursor}
}

func keyOutcomeForm(k *recantpb.KeyOutcome) any {
	return struct {
		Key     string `json:"key"`
		Outcome string `json:"outcome"`
		Deleted bool   `json:"deleted,omitzero"`
	}{k.Key, Name(k.Outcome), k.Deleted}
}

func keyOutcomesForm(r *recantpb.ListRollbackKeysResponse) any {
	return struct {
		Keys   []*recantpb.KeyOutcome `json:"keys"`
		Cursor string                 `json:"cursor,omitzero"`
	}{r.Keys, r.Cursor}
}

type conflict struct {
	Key     string        `json:"key"`
	Kind    string        `json:"kind"`
	State   string        `json:"state"`
	Because *recantpb.Ref `json:"because,omitzero"`
}

func conflictForm(c *recantpb.Conflict) conflict {
	return conflict{c.GetKey(), Name(c.GetKind()), Name(c.GetState()), c.GetBecause()}
}

type conflictValues struct {
	Before         jsontext.Value `json:"before,omitzero"`
	BeforeVersion  version        `json:"before_version,omitzero"`
	Current        jsontext.Value `json:"current,omitzero"`
	CurrentVersion version        `json:"current_version,omitzero"`
	Bad            jsontext.Value `json:"bad,omitzero"`
	BadVersion     version        `json:"bad_version,omitzero"`
	Merged         jsontext.Value `json:"merged,omitzero"`
	NoMerge        string         `json:"no_merge,omitzero"`
}

func valuesOf(before, current, bad *recantpb.Record, merged []byte, noMerge string) conflictValues {
	return conflictValues{
		document(before.GetValue()), version(before.GetVersion()), document(current.GetValue()), version(current.GetVersion()),
		document(bad.GetValue()), version(bad.GetVersion()), document(merged), noMerge,
	}
}

func listedConflictForm(c *recantpb.Conflict) any {
	return struct {
		Conflict conflict       `json:",embed"`
		Values   conflictValues `json:",embed"`
	}{conflictForm(c), valuesOf(c.Before, c.Current, c.Bad, c.Merged, c.NoMerge)}
}

func conflictsForm(r *recantpb.ListConflictsResponse) any {
	return struct {
		AsOf      version              `json:"as_of,omitzero"`
		Conflicts []*recantpb.Conflict `json:"conflicts"`
		Cursor    string               `json:"cursor,omitzero"`
	}{version(r.AsOf), r.Conflicts, r.Cursor}
}

func hasValues(c *recantpb.Conflict) bool {
	return c.Before != nil || c.Current != nil || c.Bad != nil || len(c.Merged) > 0 || c.NoMerge != ""
}

func conflictDetailForm(d *recantpb.ConflictDetail) any {
	return struct {
		AsOf          version            `json:"as_of,omitzero"`
		Conflict      conflict           `json:",embed"`
		Changes       []*recantpb.Change `json:"changes"`
		Values        conflictValues     `json:",embed"`
		OpenConflicts []string           `json:"open_conflicts,omitempty"`
		Involved      involved           `json:",embed"`
		Linked        []any              `json:"linked,omitempty"`
		MoreLinked    bool               `json:"more_linked,omitzero"`
		NoRestore     string             `json:"no_restore,omitzero"`
		Forecast      any                `json:"forecast,omitzero"`
		Cursor        string             `json:"cursor,omitzero"`
	}{
		version(d.AsOf), conflictForm(d.Conflict), d.Changes,
		valuesOf(d.Before, d.Current, d.Bad, d.Merged, d.NoMerge), d.Current.GetOpenConflicts(),
		involved{d.Actors, d.Fields, d.TargetFields},
		mapped(d.Linked, linkedForm), d.MoreLinked, d.NoRestore, forecastForm(d.Forecast), d.Cursor,
	}
}

func forecastForm(f *recantpb.Forecast) any {
	if f == nil {
		return nil
	}
	return struct {
		Refusal string `json:"refusal,omitzero"`
		Settles uint32 `json:"settles"`
		Deletes uint32 `json:"deletes"`
		Records []any  `json:"records,omitempty"`
	}{f.Refusal, f.Settles, f.Deletes, mapped(f.Records, fateForm)}
}

func fateForm(r *recantpb.RecordFate) any {
	return struct {
		Key         string                 `json:"key"`
		Fate        string                 `json:"fate"`
		Differences []*recantpb.Difference `json:"differences,omitempty"`
		Omitted     uint32                 `json:"omitted,omitzero"`
	}{r.Key, Name(r.Fate), r.Differences, r.Omitted}
}

func linkedForm(c *recantpb.LinkedConflict) any {
	return struct {
		Key      string   `json:"key"`
		Kind     string   `json:"kind"`
		Version  version  `json:"version"`
		Involved involved `json:",embed"`
		NoMerge  string   `json:"no_merge,omitzero"`
	}{c.Key, Name(c.Kind), version(c.Version), involved{Actors: c.Actors, Fields: c.Fields}, c.NoMerge}
}
