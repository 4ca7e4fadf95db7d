package link

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
)

// progress is how far linking has come. The driver saves it in its own group, with the list of members
// that it has gathered. So a new driver goes on from there, as does the same one after a split or a pause.
type progress struct {
	// Origin names the history that it is true of. A recovery or a restore may have lost members, or groups' rows.
	Origin string       `json:"origin"`
	Found  record.Units `json:"found"`
	// List begins the rows of the list, which has so many Pages.
	List  string `json:"list"`
	Pages int    `json:"pages"`

	// Spread is nil if the driver links them all. Otherwise the list has only the knotted members, and Room and Ranges are set from the start.
	Spread *spread `json:"spread,omitempty"`

	// Unread has the shards that have more members for the selector to name.
	Unread []cursor `json:"unread,omitempty"`
	// Completed counts the first transactions, whose other members have been added.
	Completed int `json:"completed,omitzero"`

	// These are set once all is gathered, with Found.Rows. They fix what each row of that attempt holds, whoever sends it.
	Room   int            `json:"room,omitzero"`
	Ranges cluster.Ranges `json:"ranges,omitempty"`
	// Stored counts the parts that the groups have. Found.SharedKey is in Shares transactions, of a unit of Largest keys.
	Stored  int   `json:"stored,omitzero"`
	Largest int   `json:"largest,omitzero"`
	Shares  int32 `json:"shares,omitzero"`

	// Done says that Found is the result, and that the list may have been erased.
	Done bool `json:"done,omitzero"`
}

// cursor is a version, so it is as true of a group's heirs as of the group.
type cursor struct {
	cluster.Span
	From string `json:"from,omitzero"`
}

const (
	// A new driver repeats about saveEvery of work. Linking that takes less, and has fewer than unsavedPages, saves nothing.
	saveEvery, unsavedPages = time.Second, 32
	writesAtOnce            = 4
	erasedAtOnce            = 1024
)

var (
	errOutdated     = errors.New("what the driver had gathered is out of date")
	errUnheardSplit = errors.New("this node has yet to hear of a split that the last driver knew")
)

func (l *linking) origin() string {
	layout := l.rt.Layout()
	return fmt.Sprintln(layout.ID, layout.Epoch, len(layout.Gaps), l.rec.Units.Refusal != "")
}

// resume takes up the saved progress, if that is still true.
func (l *linking) resume(ctx context.Context) (err error) {
	if l.saved, err = l.home.Store().Row(store.Rollbacks, table.LinkingRow(l.rec.ID)); l.saved == nil {
		return err
	}
	var saved progress
	if err := json.Unmarshal(l.saved, &saved); err != nil {
		return err
	}
	if saved.Origin != l.Origin {
		if err := l.saveProgress(ctx); err != nil {
			return err
		}
		return l.erase(ctx, saved)
	}
	if l.progress, l.maySpread = saved, false; l.Done {
		return nil
	}
	return l.eachMember(ctx, l.count)
}

// saveIfDue carries on in memory where disks are full.
func (l *linking) saveIfDue(ctx context.Context) error {
	if l.inMemory || time.Since(l.savedAt) < saveEvery && len(l.unsaved) < unsavedPages {
		return nil
	}
	var writes errgroup.Group
	writes.SetLimit(writesAtOnce)
	l.job.Pause()
	for i, page := range l.unsaved {
		writes.Go(func() error { return l.write(ctx, store.Row{Key: l.pageRow(l.Pages + i), Value: page}) })
	}
	err := writes.Wait()
	if err == nil {
		l.Pages, l.unsaved, l.unsavedMembers = l.Pages+len(l.unsaved), nil, 0
		err = l.saveProgress(ctx)
	}
	if l.inMemory = replica.LacksRoom(err); l.inMemory {
		return nil
	}
	return err
}

func (l *linking) saveProgress(ctx context.Context) error {
	value, err := json.Marshal(l.progress)
	if err == nil {
		err = l.write(ctx, store.Row{Key: table.LinkingRow(l.rec.ID), Value: value})
	}
	if err == nil {
		l.saved, l.savedAt = value, time.Now()
	}
	return err
}

// write refuses a driver that has been replaced, or that began from progress which has been.
func (l *linking) write(ctx context.Context, rows ...store.Row) error {
	name, saved := table.LinkingRow(l.rec.ID), l.saved
	return l.home.Update(ctx, replica.Derived, func(w *store.Writer) error {
		if stored, err := w.Row(store.Rollbacks, name); err != nil || ctx.Err() != nil || !bytes.Equal(stored, saved) {
			return cmp.Or(err, ctx.Err(), errOutdated)
		}
		for _, row := range rows {
			w.SetRow(store.Rollbacks, row.Key, row.Value)
		}
		return nil
	})
}

// tidy frees the list's room on disk, once Found is the result.
func (l *linking) tidy(ctx context.Context) error {
	if l.job.Pause(); l.Pages == 0 {
		return nil
	}
	l.progress = progress{Origin: l.Origin, Found: l.Found, List: l.List, Pages: l.Pages, Done: true}
	if err := l.saveProgress(ctx); err != nil {
		return err
	}
	return l.erase(ctx, l.progress)
}

// erase leaves a byte of each page, as no row can be deleted.
func (l *linking) erase(ctx context.Context, p progress) error {
	rows := make([]store.Row, p.Pages)
	for i := range rows {
		rows[i] = store.Row{Key: p.pageRow(i), Value: []byte{0}}
	}
	for some := range slices.Chunk(rows, erasedAtOnce) {
		if err := l.write(ctx, some...); err != nil {
			return err
		}
	}
	return nil
}

func (p *progress) pageRow(page int) string { return fmt.Sprintf("%s%08x", p.List, page) }
