package replay

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/fieldrange"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
)

// A step upsets a key if it gives it a value whose readers the trace has not flagged. There are three ways: the step did not write
// the key the first time, what it wrote there is clean, or the value has a place in an index at which no lookup could have met it.

const otherRecords = "other_records"

func (e *evaluation) upset(l *line, how string) {
	if e.upsets = append(e.upsets, l); e.failure == nil {
		e.failure = obstaclef(otherRecords, "without the job, %s would have %s %s", e.step, how, l.key)
	}
}

// mostNamedBytes bounds the keys in one reason.
const mostNamedBytes = 16 << 10

// naming adds all the keys that a set's steps upset to its reason.
func naming(why *obstacle, upsets []*line) *obstacle {
	var names []string
	for _, l := range upsets {
		names = append(names, l.key)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) == 0 {
		return why
	}
	for i, bytes := 0, 0; i < len(names); i++ {
		if bytes += len(names[i]); bytes > mostNamedBytes {
			names = append(names[:i], fmt.Sprintf("and %d more", len(names)-i))
			break
		}
	}
	return obstaclef(why.code, "%s. Its work makes these records wrong: %s", why.why, strings.Join(names, ", "))
}

// indexed is a field that had an index until some moment.
type indexed struct {
	prefix string
	path   []string
	until  uint64
}

// loadIndexes goes back through the lists of indexes, as a lookup stays in history when its index is deleted.
func (g *graph) loadIndexes(ctx context.Context) error {
	for g.indexesWanted < g.indexesFrom {
		declared, since, err := g.deps.Indexes.DeclaredAt(ctx, hlc.Timestamp(min(g.indexesFrom-1, g.scope.AsOf)))
		if err != nil {
			return err
		}
		for _, index := range declared {
			path, _ := jsondoc.ParseName(index.Field) // an index's is valid
			if !slices.ContainsFunc(g.indexes, func(x indexed) bool { return x.prefix == index.Prefix && slices.Equal(x.path, path) }) {
				g.indexes = append(g.indexes, indexed{index.Prefix, path, g.indexesFrom})
			}
		}
		g.indexesFrom = uint64(since)
	}
	return nil
}

// movesInIndex reports whether the good value of a step's tainted change has a place that the key has not had since just before its taint.
func (e *evaluation) movesInIndex(l *line, json []byte) bool {
	return len(json) > 0 && slices.ContainsFunc(e.indexes, func(x indexed) bool {
		if x.until <= e.commit || !strings.HasPrefix(l.key, x.prefix) {
			return false
		}
		place := fieldrange.SortKey(jsondoc.FieldAt(json, x.path))
		for n := l.upTo(e.commit); place != ""; n-- {
			if had := l.entry(n); fieldrange.SortKey(jsondoc.FieldAt(had.Value, x.path)) == place {
				break
			} else if !had.Tainted {
				return true
			}
		}
		return false
	})
}
