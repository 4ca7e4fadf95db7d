// Package query finds records by the value of a field. Its callers have already been authorized.
//
// One system record lists the indexes, and its task has every group follow it. Each group indexes its own keys, in the
// fragments that change them (package fieldindex), and its leader builds and tidies those rows (package upkeep). Each replica's scrub checks them.
// A lookup asks every group for one moment, as a scan does (query.go).
package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/setting"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Deps are the parts of a node that indexes need.
type Deps struct {
	Router  *route.Router
	Budget  *budget.Budget
	Records *records.Records
	System  *system.Records
	Terms   *term.Runner
}

// Indexes is one node's part in every index.
type Indexes struct {
	deps    Deps
	built   *route.Method[*wire.IndexDefinitions, *wire.IndexDefinitions]
	part    *route.Method[*wire.QueryPart, *wire.QueryRows]
	keepers term.Local[keeper]
}

// New registers the node's handlers and tasks.
func New(d Deps) *Indexes {
	s := &Indexes{deps: d}
	s.built = route.Register(d.Router, "query.Built", route.Leader, handleBuilt)
	s.part = route.Register(d.Router, "query.Part", route.AnyReplica, s.handlePart).Metered(needOfPart)
	s.keepers = term.NewLocal(d.Terms, s.newKeeper)
	setting.Register(d.Router, d.Terms, s.catalogSetting())
	return s
}

const listKey = recantpb.SystemPrefix + "indexes"

// list is the system record, in the order of the names.
type list struct {
	Indexes []declaration `json:"indexes"`
}

type declaration struct {
	Name   string    `json:"name"`
	Prefix string    `json:"prefix"`
	Field  string    `json:"field"`
	Since  time.Time `json:"since"`
}

func (d declaration) since() hlc.Timestamp { return hlc.FromTime(d.Since) }

func (d declaration) proto() *wire.IndexDefinition {
	return &wire.IndexDefinition{Prefix: d.Prefix, Field: d.Field, Since: uint64(d.since())}
}

func definitionOf(d *wire.IndexDefinition) fieldindex.Definition {
	return fieldindex.Definition{Prefix: d.GetPrefix(), Field: d.GetField(), Since: hlc.Timestamp(d.GetSince())}
}

func parseList(value []byte) (l list, err error) {
	if len(value) > 0 {
		err = json.Unmarshal(value, &l, json.RejectUnknownMembers(true))
	}
	return l, err
}

func (l list) place(name string) (int, bool) {
	return slices.BinarySearchFunc(l.Indexes, name, func(d declaration, name string) int { return strings.Compare(d.Name, name) })
}

func (s *Indexes) readList(ctx context.Context) (list, error) {
	stored, err := s.deps.System.Read(ctx, listKey, 0)
	if err != nil {
		return list{}, err
	}
	return parseList(stored.Value)
}

// DeclaredAt returns the indexes of a moment, and since when there had been just those.
func (s *Indexes) DeclaredAt(ctx context.Context, asOf hlc.Timestamp) (all []fieldindex.Definition, since hlc.Timestamp, _ error) {
	stored, err := s.deps.System.Read(ctx, listKey, asOf)
	if err != nil {
		return nil, 0, err
	}
	l, err := parseList(stored.Value)
	for _, d := range l.Indexes {
		all = append(all, definitionOf(d.proto()))
	}
	return all, hlc.Timestamp(stored.Version), err
}

// Reach refuses a prefix that is outside a caller's own.
type Reach func(prefix string) error

func (l list) find(name string, reach Reach) (declaration, error) {
	i, found := l.place(name)
	if !found {
		return declaration{}, recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "there is no index %q", name)
	}
	return l.Indexes[i], reach(l.Indexes[i].Prefix)
}

func (s *Indexes) find(ctx context.Context, name string, reach Reach) (declaration, error) {
	l, err := s.readList(ctx)
	if err != nil {
		return declaration{}, err
	}
	return l.find(name, reach)
}

// A new index is given buildPatience to become ready, as one over few records does.
const buildPatience, firstLookAfter = time.Second, 5 * time.Millisecond

// Create declares an index, unless the same one has that name.
func (s *Indexes) Create(ctx context.Context, by records.Author, req *recantpb.CreateIndexRequest) (*recantpb.Index, error) {
	now, err := s.deps.System.Now(ctx, by.After)
	if err != nil {
		return nil, system.BeforeWriting(err)
	}
	d := declaration{req.Name, req.Prefix, req.Field, min(cmp.Or(hlc.Timestamp(req.Since), now), now).Time()}
	request := by.Request("create", d.Name, d.Prefix, d.Field, hlc.Timestamp(req.Since).String())
	stored, err := s.deps.System.Amend(ctx, by, listKey, request, func(stored *recantpb.Record) (system.Amendment, error) {
		l, err := parseList(stored.Value)
		switch i, found := l.place(d.Name); {
		case err != nil:
		case found && (l.Indexes[i].Prefix != d.Prefix || l.Indexes[i].Field != d.Field || req.Since != 0 && l.Indexes[i].since() > hlc.Timestamp(req.Since)):
			err = recantpb.Errorf(recantpb.Code_CODE_EXISTS, "an index %q exists, with another prefix or field or a later start; delete it, or choose another name", d.Name)
		case found:
		case len(l.Indexes) >= recantpb.MaxIndexes:
			err = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "there are %d indexes, which is the limit", len(l.Indexes))
		default:
			return system.Amendment{Doc: list{slices.Insert(l.Indexes, i, d)}, Reason: req.Reason}, nil
		}
		return system.Amendment{}, err
	})
	if err != nil {
		return nil, err
	}
	l, err := parseList(stored.Value)
	if i, found := l.place(d.Name); found {
		d = l.Indexes[i]
	}
	return s.withLeftOut(ctx, by, s.awaitBriefly(ctx, d)), err
}

func (s *Indexes) awaitBriefly(ctx context.Context, d declaration) *recantpb.Index {
	ctx, cancel := context.WithTimeout(ctx, buildPatience)
	defer cancel()
	index := readiness(nil).describe(d)
	for pause := firstLookAfter; index.State != recantpb.IndexState_INDEX_STATE_READY && wait.Sleep(ctx, pause); pause *= 2 {
		built, _ := s.readiness(ctx) // the index is declared, whoever fails to answer
		index = built.describe(d)
	}
	return index
}

// Delete drops an index. Lookups that were declared through it are still traced.
func (s *Indexes) Delete(ctx context.Context, by records.Author, req *recantpb.DeleteIndexRequest, reach Reach) error {
	_, err := s.deps.System.Amend(ctx, by, listKey, by.Request("delete", req.Name), func(stored *recantpb.Record) (system.Amendment, error) {
		l, err := parseList(stored.Value)
		if err == nil {
			_, err = l.find(req.Name, reach)
		}
		if err != nil {
			return system.Amendment{}, err
		}
		l.Indexes = slices.DeleteFunc(l.Indexes, func(d declaration) bool { return d.Name == req.Name })
		return system.Amendment{Doc: l, Reason: req.Reason}, nil
	})
	return err
}

// Get describes an index.
func (s *Indexes) Get(ctx context.Context, by records.Author, req *recantpb.GetIndexRequest, reach Reach) (*recantpb.Index, error) {
	d, err := s.find(ctx, req.Name, reach)
	if err != nil {
		return nil, err
	}
	built, err := s.readiness(ctx)
	return s.withLeftOut(ctx, by, built.describe(d)), err
}

// List describes the indexes in a caller's reach.
func (s *Indexes) List(ctx context.Context, reach Reach) (*recantpb.IndexList, error) {
	all := &recantpb.IndexList{}
	l, err := s.readList(ctx)
	if err != nil || len(l.Indexes) == 0 {
		return all, err
	}
	built, err := s.readiness(ctx)
	for _, d := range l.Indexes {
		if reach(d.Prefix) == nil {
			all.Indexes = append(all.Indexes, built.describe(d))
		}
	}
	return all, err
}
