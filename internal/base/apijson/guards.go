package apijson

import (
	"cmp"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/recantpb"
)

var guardForms = json.JoinMarshalers(as(guardForm), as(guardsForm), as(breachForm), as(guardTrialForm), as(deletedGuardForm))

type statedGuard struct {
	Prefix  *string        `json:"prefix"`
	Rule    name           `json:"rule,omitzero"`
	Actors  someOf[string] `json:"actors,omitzero"`
	PerRun  *uint64        `json:"max_changes_per_run,omitzero"`
	PerHour *uint64        `json:"max_changes_per_hour,omitzero"`
	Mode    name           `json:"mode"`
}

func (s statedGuard) proto(name string) (g *recantpb.Guard, err error) {
	g = &recantpb.Guard{Name: name, Prefix: s.Prefix, Rule: string(s.Rule), MaxChangesPerRun: s.PerRun, MaxChangesPerHour: s.PerHour}
	if s.Actors != nil {
		g.Actors = &recantpb.ActorList{Names: s.Actors}
	}
	if s.Mode != "" {
		g.Mode, err = ParseName[recantpb.GuardMode](string(s.Mode))
	}
	return g, err
}

// DecodeSetGuard decodes a request for a guard with a name.
func DecodeSetGuard(name string, body []byte) (*recantpb.SetGuardRequest, error) {
	var form struct {
		Guard  statedGuard `json:",embed"`
		Reason string      `json:"reason"`
	}
	err := Decode(body, &form)
	g, modeErr := form.Guard.proto(name)
	return &recantpb.SetGuardRequest{Guard: g, Reason: form.Reason}, cmp.Or(err, modeErr)
}

// DecodeTryGuard decodes a request for a trial.
func DecodeTryGuard(body []byte) (*recantpb.TryGuardRequest, error) {
	var form struct {
		Guard statedGuard `json:",embed"`
		From  instant     `json:"from"`
		To    instant     `json:"to"`
	}
	err := Decode(body, &form)
	g, modeErr := form.Guard.proto("")
	return &recantpb.TryGuardRequest{Guard: g, From: uint64(form.From), To: uint64(form.To)}, cmp.Or(err, modeErr)
}

func guardForm(g *recantpb.Guard) any {
	type breaches struct {
		Count   uint64                `json:"count"`
		Last    *recantpb.GuardBreach `json:"last,omitzero"`
		Partial bool                  `json:"partial,omitzero"`
	}
	form := struct {
		Name     string      `json:"name"`
		Guard    statedGuard `json:",embed"`
		Since    instant     `json:"since"`
		Breaches *breaches   `json:"breaches,omitzero"`
	}{Name: g.Name, Since: instant(g.Since), Guard: statedGuard{g.Prefix, name(g.Rule), g.Actors.GetNames(), g.MaxChangesPerRun, g.MaxChangesPerHour, name(Name(g.Mode))}}
	if b := g.Breaches; b != nil {
		form.Breaches = &breaches{b.Count, b.Last, b.Partial}
	}
	return form
}

func guardsForm(list *recantpb.GuardList) any {
	return struct {
		Guards []*recantpb.Guard `json:"guards"`
	}{list.Guards}
}

func breachForm(b *recantpb.GuardBreach) any {
	return struct {
		At    instant `json:"at"`
		Key   string  `json:"key"`
		Actor string  `json:"actor"`
		Run   string  `json:"run,omitzero"`
		Why   string  `json:"why"`
		Mode  string  `json:"mode"`
	}{instant(b.At), b.Key, b.Actor, b.Run, b.Why, Name(b.Mode)}
}

func guardTrialForm(t *recantpb.GuardTrial) any {
	type run struct {
		Actor     string                `json:"actor"`
		Run       string                `json:"run,omitzero"`
		Changes   uint64                `json:"changes"`
		BrokeRule uint64                `json:"broke_rule"`
		OverLimit uint64                `json:"over_limit"`
		First     *recantpb.GuardBreach `json:"first,omitzero"`
	}
	return struct {
		AsOf        version `json:"as_of"`
		Total       uint64  `json:"total"`
		Breaches    uint64  `json:"breaches"`
		Runs        []run   `json:"runs"`
		RunsOmitted uint64  `json:"runs_omitted,omitzero"`
	}{version(t.AsOf), t.Total, t.Breaches, mapped(t.Runs, func(r *recantpb.StoppedRun) run {
		return run{r.Actor, r.Run, r.Changes, r.BrokeRule, r.OverLimit, r.First}
	}), t.RunsOmitted}
}

func deletedGuardForm(*recantpb.DeleteGuardResponse) struct{} { return struct{}{} }
