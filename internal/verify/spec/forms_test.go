package spec

import "github.com/go-json-experiment/json/jsontext"

// object is a request's body. A raw in it is sent as written.
type (
	object = map[string]any
	raw    = jsontext.Value
)

type ref struct {
	Key     string `json:"key"`
	Version string `json:"version"`
}

type failure struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// A record is also the result of a write, and the body of an error.
type record struct {
	Key     string  `json:"key"`
	Version string  `json:"version"`
	Time    string  `json:"time"`
	Actor   string  `json:"actor"`
	Value   raw     `json:"value"`
	Error   failure `json:"error"`
}

type scanRange struct {
	Prefix  string `json:"prefix"`
	After   string `json:"after,omitzero"`
	Through string `json:"through,omitzero"`
	AsOf    string `json:"as_of"`
}

func (r record) ref() ref { return ref{r.Key, r.Version} }

type change struct {
	Key      string      `json:"key"`
	Version  string      `json:"version"`
	Time     string      `json:"time"`
	Actor    string      `json:"actor"`
	Via      string      `json:"via"`
	Op       string      `json:"op"`
	Prev     string      `json:"prev"`
	Reads    []ref       `json:"reads"`
	Scans    []scanRange `json:"scans"`
	Run      string      `json:"run"`
	Reason   string      `json:"reason"`
	Rollback string      `json:"rollback"`
	Restores string      `json:"restores"`
	Txn      string      `json:"txn"`
	Value    raw         `json:"value"`
}

func (c change) ref() ref { return ref{c.Key, c.Version} }

// A filter is an audit's body or a rollback's selector.
type filter struct {
	Actor    []string `json:"actor,omitzero"`
	Via      string   `json:"via,omitzero"`
	Run      string   `json:"run,omitzero"`
	Rollback string   `json:"rollback,omitzero"`
	Keys     []string `json:"keys,omitzero"`
	Prefix   string   `json:"prefix,omitzero"`
	From     string   `json:"from,omitzero"`
	To       string   `json:"to,omitzero"`
	AllTime  bool     `json:"all_time,omitzero"`
	Changes  []ref    `json:"changes,omitzero"`
	Reverts  string   `json:"reverts,omitzero"`
	Limit    int      `json:"limit,omitzero"`
	Cursor   string   `json:"cursor,omitzero"`
}

type status struct {
	ID        string         `json:"id"`
	State     string         `json:"state"`
	Select    object         `json:"select"`
	StartedBy string         `json:"started_by"`
	Cut       string         `json:"cut"`
	Counts    map[string]int `json:"counts"`
}

type keyOutcome struct {
	Key     string `json:"key"`
	Outcome string `json:"outcome"`
}

type conflict struct {
	Key     string `json:"key"`
	Kind    string `json:"kind"`
	State   string `json:"state"`
	Because ref    `json:"because"`
}

// A page is the reply to any call that lists, or all of its pages joined.
type page struct {
	AsOf      string       `json:"as_of"`
	Cursor    string       `json:"cursor"`
	Records   []record     `json:"records"`
	Results   []record     `json:"results"`
	Changes   []change     `json:"changes"`
	Keys      []keyOutcome `json:"keys"`
	Conflicts []conflict   `json:"conflicts"`
	Rollbacks []status     `json:"rollbacks"`
	Before    raw          `json:"before"`
	Current   raw          `json:"current"`
	Merged    raw          `json:"merged"`
	Actors    []string     `json:"actors"`
	Fields    []string     `json:"fields"`
	Linked    []conflict   `json:"linked"`
	NoRestore string       `json:"no_restore"`
	Steps     []step       `json:"steps"`
	Skipped   []skip       `json:"skipped"`
}

func (p page) rows() int {
	return len(p.Records) + len(p.Changes) + len(p.Keys) + len(p.Conflicts) + len(p.Rollbacks) + len(p.Steps) + len(p.Skipped)
}

func (p *page) join(next page) {
	p.Records = append(p.Records, next.Records...)
	p.Changes = append(p.Changes, next.Changes...)
	p.Keys = append(p.Keys, next.Keys...)
	p.Conflicts = append(p.Conflicts, next.Conflicts...)
	p.Rollbacks = append(p.Rollbacks, next.Rollbacks...)
	p.Steps = append(p.Steps, next.Steps...)
	p.Skipped = append(p.Skipped, next.Skipped...)
	p.Cursor = next.Cursor
}
