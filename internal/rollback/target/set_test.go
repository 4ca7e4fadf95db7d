package target

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

type selector = recantpb.Selector

func TestValidate(t *testing.T) {
	const ok, invalid, tooLarge = recantpb.Code_CODE_UNSPECIFIED, recantpb.Code_CODE_INVALID, recantpb.Code_CODE_TOO_LARGE
	job, listed := []string{"job"}, []*recantpb.Ref{{Key: "k", Version: 1}}
	for name, test := range map[string]struct {
		sel  *selector
		want recantpb.Code
	}{
		"none":                {nil, invalid},
		"all time alone":      {&selector{AllTime: true}, invalid},
		"actor":               {&selector{Actors: job}, invalid},
		"actor and to":        {&selector{Actors: job, To: 5}, invalid},
		"prefix":              {&selector{Prefix: "p"}, invalid},
		"actor and run":       {&selector{Actors: job, Run: "r"}, ok},
		"actor and from":      {&selector{Actors: job, From: 5}, ok},
		"prefix for all time": {&selector{Prefix: "p", AllTime: true}, ok},
		"keys":                {&selector{Keys: []string{"k"}}, invalid},
		"keys for all time":   {&selector{Keys: []string{"k"}, AllTime: true}, ok},
		"from before 1970":    {&selector{Actors: job, From: uint64(hlc.FromTime(time.Time{}))}, invalid},
		"list":                {&selector{Changes: listed}, ok},
		"rollback":            {&selector{Rollback: "rb"}, ok},
		"list and run":        {&selector{Changes: listed, Run: "r"}, invalid},
		"list and rollback":   {&selector{Changes: listed, Rollback: "rb"}, invalid},
		"backwards":           {&selector{From: 6, To: 5}, invalid},
		"beyond all time":     {&selector{From: 1 << 63}, invalid},
		"system key":          {&selector{Keys: []string{"_rollback/x"}, AllTime: true}, invalid},
		"system prefix":       {&selector{Prefix: "_", AllTime: true}, invalid},
		"nil in the list":     {&selector{Changes: []*recantpb.Ref{nil}}, invalid},
		"empty actor":         {&selector{Actors: []string{""}, AllTime: true}, invalid},
		"not UTF-8":           {&selector{Run: "\xff"}, invalid},
		"long key":            {&selector{Keys: []string{strings.Repeat("k", recantpb.MaxKeyBytes+1)}, AllTime: true}, invalid},
		"too many keys":       {&selector{Keys: make([]string, recantpb.MaxBatchItems+1), AllTime: true}, tooLarge},
	} {
		if err := Validate(test.sel); recantpb.CodeOf(err) != test.want || (err == nil) != (test.want == ok) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestContains(t *testing.T) {
	const cut = 20
	put := change.Change{Key: "p/1", Version: 10, Op: change.Put, Actor: "job", Run: "r"}
	revert, resolve, late, system := put, put, put, put
	revert.Op, revert.Rollback = change.Revert, "rb"
	resolve.Op, resolve.Rollback = change.Resolve, "rb"
	late.Version, system.Key = cut+1, "_rollback/rb"
	for name, test := range map[string]struct {
		sel  *selector
		c    change.Change
		want bool
	}{
		"by run":                    {&selector{Run: "r"}, put, true},
		"all parts must match":      {&selector{Run: "r", Prefix: "q"}, put, false},
		"from is inclusive":         {&selector{From: 10}, put, true},
		"to is exclusive":           {&selector{To: 10}, put, false},
		"above the cut":             {&selector{Run: "r"}, late, false},
		"a system key":              {&selector{From: 1}, system, false},
		"a filter takes no revert":  {&selector{Run: "r"}, revert, false},
		"a filter takes a resolve":  {&selector{Run: "r"}, resolve, true},
		"a rollback's revert":       {&selector{Rollback: "rb"}, revert, true},
		"not a rollback's resolve":  {&selector{Rollback: "rb"}, resolve, false},
		"a listed revert":           {&selector{Changes: []*recantpb.Ref{{Key: "p/1", Version: 10}}}, revert, true},
		"another key, same version": {&selector{Changes: []*recantpb.Ref{{Key: "p/2", Version: 10}}}, put, false},
	} {
		if got := NewSet(test.sel, cut).Contains(&test.c); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
