package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/go-json-experiment/json"
)

// runsInAList make a piece of their own, which later backups share. So a manifest names
// fewer than this many runs for a group, however many backups there have been.
var runsInAList = 1024

// withLists returns the groups as a manifest has them, with their older runs stored as lists.
func (t *taker) withLists(ctx context.Context) ([]group, error) {
	groups := slices.Clone(t.Groups)
	return groups, eachGroup(ctx, groups, func(ctx context.Context, i int) error {
		for g := &groups[i]; len(g.History) >= runsInAList; g.History = g.History[runsInAList:] {
			text, err := json.Marshal(g.History[:runsInAList])
			if err != nil {
				return err
			}
			list, err := t.put(ctx, text)
			if err != nil {
				return err
			}
			g.Older = append(g.Older, list)
		}
		return nil
	})
}

// readLists is the inverse of withLists.
func (b *Backup) readLists(ctx context.Context, asBase bool) error {
	b.lostLists = make([]piece, len(b.Groups))
	return eachGroup(ctx, b.Groups, func(ctx context.Context, i int) error {
		g := &b.Groups[i]
		var older []run
		for _, list := range g.Older {
			text, err := b.read(ctx, list)
			if asBase && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged)) {
				g.History, b.lostLists[i] = nil, list
				break
			} else if err != nil {
				return err
			}
			var runs []run
			if err := json.Unmarshal(text, &runs, json.RejectUnknownMembers(true)); err != nil {
				return err
			}
			older = append(older, runs...)
		}
		g.History, g.Older = append(older, g.History...), nil
		return nil
	})
}
