package store

import (
	"fmt"
	"maps"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/fieldindex"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// applier is the state that only Apply uses.
type applier struct {
	chain hashChain
	// lastNames are indexed already for the meta block that starts at block.
	block     hlc.Timestamp
	lastNames [fieldCount]string

	steps     []step
	blocks    blockReader
	records   []column.Record
	hashes    []keyHash // of the steps that are changes
	rowKey    []byte
	chainRows []chainRow
	terms     []blockTerm
	newLocks  []*locks.Lock
}

// chainRow is the hash chain before a block that an entry starts.
type chainRow struct {
	block  hlc.Timestamp
	before Hash
}

// blockTerm is a term that an entry adds to a block.
type blockTerm struct {
	Term
	block hlc.Timestamp
}

// An entry has left the processor's cache by the time it is applied, and each of its steps tells where the next begins.
const maxEntryBytesAhead = 128 << 10

// Apply appends a log entry: any number of fragments, concatenated. An entry that is malformed or
// out of order changes nothing. After any other error the store accepts no more writes.
func (g *Group) Apply(index, term uint64, entry []byte) error {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	if err := g.checkNext(index); err != nil {
		return err
	}
	arena.Fetch(unsafe.Pointer(unsafe.SliceData(entry)), min(len(entry), maxEntryBytesAhead))
	steps, stamp, err := g.blocks.parseEntry(g.steps[:0], entry, g.applied.Stamp)
	var lent *lenders
	if err == nil {
		lent, err = lendersIn(steps)
	}
	if err == nil {
		g.newLocks, err = parseLocks(steps)
	}
	if err != nil {
		return fmt.Errorf("group %d, entry %d: %w", g.id, index, err)
	}
	g.takePins(entry, steps, stamp)
	if err := g.appendChanges(steps, lent); err != nil {
		return g.store.fail(fmt.Errorf("group %d, entry %d: %w", g.id, index, err))
	}
	format := formatOf(entry)
	g.store.opts.OnFormat(format)
	g.publish(steps, Position{index, term, stamp}, format)
	clear(steps)
	clear(g.terms)
	g.steps, g.chainRows, g.terms = steps, g.chainRows[:0], g.terms[:0]
	return g.countUnwritten(len(entry))
}

// ApplyMembers is Apply for an entry that says who holds the group. The store does not read
// members, but keeps them in each checkpoint and copy.
func (g *Group) ApplyMembers(index, term uint64, members []byte) error {
	g.applyMu.Lock()
	defer g.applyMu.Unlock()
	if err := g.checkNext(index); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied.Index, g.applied.Term, g.members = index, term, members
	return nil
}

func (g *Group) checkNext(index uint64) error {
	if index <= g.applied.Index {
		return fmt.Errorf("group %d: entry %d does not follow %d", g.id, index, g.applied.Index)
	}
	return g.store.failed()
}

// appendChanges adds an entry's changes to the columns and the hash chain.
func (g *Group) appendChanges(steps []step, lent *lenders) error {
	defer func() { clear(g.records) }()
	// The meta column comes last, so whoever finds a record can find those that it implies.
	for col := columnCount - 1; col >= 0; col-- {
		g.records = g.records[:0]
		for i := range steps {
			if s := &steps[i]; s.kind == stepChange && (col != copyColumn || len(s.records[col]) > 0) {
				g.records = append(g.records, column.Record{Version: s.version, Bytes: s.records[col], In: s.packed})
			}
		}
		if err := g.columns[col].Append(g.records...); err != nil {
			return err
		}
	}
	g.hashes = g.hashes[:0]
	for i := range steps {
		if s := &steps[i]; s.kind == stepChange {
			if err := g.chainChange(s, g.records[len(g.hashes)].Block, lent); err != nil {
				return err
			}
			g.hashes = append(g.hashes, g.headSeeds.hash(viewString(s.key)))
			g.store.heads.preload(g.hashes[len(g.hashes)-1:]) // it comes while the next change is hashed
		}
	}
	return nil
}

// chainChange adds a change, which is in that block of the meta column, to the hash chain, and derives its index rows.
func (g *Group) chainChange(s *step, block hlc.Timestamp, lent *lenders) error {
	whole, err := lent.whole(s)
	if err != nil {
		return err
	}
	if block == s.version {
		g.chainRows = append(g.chainRows, chainRow{block, g.chain.sum})
	}
	g.chain.extend(s.version, &whole)

	if block != g.block {
		g.block, g.lastNames = block, [fieldCount]string{}
	}
	for field, name := range indexedNames(s.records[metaColumn]) {
		if name != "" && name != g.lastNames[field] {
			g.lastNames[field], g.terms = name, append(g.terms, blockTerm{Term{Field(field), name}, block})
		}
	}
	return nil
}

// publish shows an entry to readers, all at once.
func (g *Group) publish(steps []step, at Position, format cluster.Format) {
	hashes := g.hashes
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range steps {
		s := &steps[i]
		key := viewString(s.key)
		switch s.kind {
		case stepChange:
			g.setHead(s, hashes[0])
			hashes = hashes[1:]
		case stepSetRow:
			if s.table == Locks {
				g.locks.Put(g.newLocks[0])
				g.newLocks = g.newLocks[1:]
				continue
			}
			if s.table == Commits {
				g.hasCommits.Store(true)
			}
			if s.table.IsIndex() {
				g.setIndexRow(s)
				continue
			}
			rowKey := s.table.rowKey(key)
			if g.noteLate(s); s.table == Retries {
				g.dirty.Scatter(rowKey, viewString(s.value))
				g.retryKeys.add(rowKey)
			} else {
				g.dirty.Set(rowKey, viewString(s.value))
			}
			if s.table == Rollbacks {
				g.RollbackRows.Offer(key, s.value)
			}
			if s.table == Suspensions {
				g.suspensions[string(s.key)] = string(s.value)
				if key == PartitionsRow {
					g.partitioning.Store(ParsePartitioning(s.value))
				}
				if key == CatalogRow {
					g.catalog.Store(fieldindex.Parse(s.value))
				}
			}
		case stepDropRows:
			s.table.dropBelow(g.dirty, key)
			g.noteLate(s)
			if s.table == Suspensions {
				maps.DeleteFunc(g.suspensions, func(actor, _ string) bool { return actor < key })
			}
		}
	}
	for _, row := range g.chainRows {
		g.dirty.Set(chainPrefix+versionText(row.block), string(row.before[:]))
	}
	for _, t := range g.terms {
		g.addToIndex(t.Term, t.block)
	}
	if at.Term != g.applied.Term {
		g.trusted = 0
	}
	g.applied, g.format = at, max(g.format, format)
}

// setHead puts only a new key in order, for Keys. Look-ups go to the cache, so later heads need
// only reach the checkpoint.
func (g *Group) setHead(s *step, hash keyHash) {
	g.rowKey = append(append(g.rowKey[:0], headPrefix...), s.key...)
	if s.first {
		g.dirty.Set(viewString(g.rowKey), versionText(s.version))
	} else {
		g.dirty.Defer(viewString(g.rowKey), versionText(s.version))
	}
	g.store.heads.put(hash, s.version)
}
