package sim

import (
	"cmp"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file says what lookups must find, and which of them are tainted, by the manual alone.

// scalar is a field's value. Its kind is zero if no lookup can find it.
type scalar struct {
	kind   byte
	number big.Rat
	text   string
}

func scalarOf(value []byte) *scalar {
	s := &scalar{text: string(value)}
	switch _, isNumber := s.number.SetString(s.text); {
	case isNumber:
		s.kind, s.text = '0', ""
		return s
	case s.text == "null":
		s.kind = 'n'
	case s.text == "true" || s.text == "false":
		s.kind = 'b'
	case json.Unmarshal(value, &s.text) == nil:
		s.kind = 's'
	}
	s.number.SetInt64(0)
	return s
}

func rateOf(record []byte) *scalar {
	var doc struct {
		Terms struct{ Rate json.RawMessage }
	}
	_ = json.Unmarshal(record, &doc) // any other shape has no rate
	return scalarOf(doc.Terms.Rate)
}

func (s *scalar) compare(other *scalar) int {
	return cmp.Or(s.number.Cmp(&other.number), strings.Compare(s.text, other.text))
}

// matches reports whether a record is in a lookup's range.
func matches(l *recantpb.ScanRange, key string, record []byte) bool {
	v := rateOf(record)
	if equals := scalarOf(l.Equals); equals.kind != 0 {
		return v.kind == equals.kind && v.compare(equals) == 0 && key > l.After && (l.Through == "" || key <= l.Through)
	}
	from, to := scalarOf(l.From), scalarOf(l.To)
	return v.kind == max(from.kind, to.kind) &&
		(from.kind == 0 || cmp.Or(v.compare(from), strings.Compare(key, l.After)) > 0) &&
		(to.kind == 0 || cmp.Or(v.compare(to), strings.Compare(key, l.Through)) <= 0)
}

// foundIn returns what a lookup must find among the records of a scan.
func foundIn(scanned []*recantpb.Record, l *recantpb.ScanRange) []*recantpb.Record {
	found := slices.DeleteFunc(slices.Clone(scanned), func(r *recantpb.Record) bool { return !matches(l, r.Key, r.Value) })
	slices.SortStableFunc(found, func(a, b *recantpb.Record) int { return rateOf(a.Value).compare(rateOf(b.Value)) })
	return found
}

// taintModel follows taint from some targets through a history, in its order.
type taintModel struct {
	byKey   map[string][]*recantpb.Change
	tainted map[string]map[uint64]bool
	// because has, for each key that a lookup has tainted, the first key to blame. hidden counts those that the lookup did not show.
	because map[string]string
	hidden  int
}

func traceByHand(history []*recantpb.Change, isTarget func(*recantpb.Change) bool) *taintModel {
	m := &taintModel{byKey: map[string][]*recantpb.Change{}, tainted: map[string]map[uint64]bool{}, because: map[string]string{}}
	for _, c := range history {
		tainted := isTarget(c) || slices.ContainsFunc(c.Reads, func(r *recantpb.Ref) bool { return m.tainted[r.Key][r.Version] })
		if c.Op == recantpb.Op_OP_REVERT {
			tainted = m.tainted[c.Key][c.Restores]
		}
		for _, l := range c.Scans {
			if !tainted {
				tainted = m.blame(c.Key, l)
			}
		}
		if m.byKey[c.Key] = append(m.byKey[c.Key], c); m.tainted[c.Key] == nil {
			m.tainted[c.Key] = map[uint64]bool{}
		}
		m.tainted[c.Key][c.Version] = tainted
	}
	return m
}

func (m *taintModel) blame(reader string, l *recantpb.ScanRange) bool {
	first, shown := "", false
	for key, all := range m.byKey {
		versions := slices.DeleteFunc(slices.Clone(all), func(c *recantpb.Change) bool {
			txn, _ := change.ParseTxnID(c.Txn)
			return cmp.Or(uint64(txn.Commit), c.Version) > l.AsOf
		})
		isTainted := func(c *recantpb.Change) bool { return m.tainted[key][c.Version] }
		began := len(versions)
		for began > 0 && isTainted(versions[began-1]) {
			began--
		}
		if began == len(versions) || !strings.HasPrefix(key, l.Prefix) {
			continue
		}
		if slices.ContainsFunc(versions[began:], func(c *recantpb.Change) bool { return c.Rollback != "" }) {
			began = slices.IndexFunc(versions, isTainted)
		}
		if slices.ContainsFunc(versions[max(began-1, 0):], func(c *recantpb.Change) bool { return matches(l, key, c.Value) }) {
			first, shown = min(cmp.Or(first, key), key), shown || matches(l, key, versions[len(versions)-1].Value)
		}
	}
	if first == "" {
		return false
	}
	if m.because[reader] = first; !shown {
		m.hidden++
	}
	return true
}
