package column

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// RemoveStrays deletes the files that bear the column's name and are not part of it, such as those
// of an abandoned copy. Any of its own that it finds missing show in Damaged. It must not run beside Receive.
func (c *Column) RemoveStrays() error { return c.tidy(false) }

// Tidy is RemoveStrays, but is safe beside anything, since it spares the next generation and the missing segments.
func (c *Column) Tidy() error { return c.tidy(true) }

func (c *Column) tidy(spareNewer bool) error {
	// The column is noted first, so that the folder has had all of the catalog's files.
	c.mu.RLock()
	k, recent := catalog{c.extent, c, c.cacheID, c.generation}, describe(c.segments)
	c.mu.RUnlock()
	names, err := c.fs.List(c.opts.Dir)
	if err != nil {
		return err
	}
	strays := map[string]bool{}
	prefix, newer := c.opts.Name+"-", fmt.Sprintf("-%d.", k.generation+1)
	for _, name := range names {
		path := c.fs.PathJoin(c.opts.Dir, name)
		if strings.HasPrefix(name, prefix) && (!spareNewer || !strings.Contains(name, newer) && !k.awaited(path, name)) {
			strays[path] = true
		}
	}
	err = k.each(k.Held(), k.Listed, func(e Entry) {
		path := c.pathOf(e.Number, e.Generation)
		if !strays[path] {
			if seg, err := c.handleFor(k, e, nil); err == nil {
				_ = seg.damage(fs.ErrNotExist) // it shows in Damaged
			}
		}
		delete(strays, path)
	})
	if errors.Is(err, codec.ErrDamaged) || errors.Is(err, errReplaced) {
		return nil // nothing is known to be a stray
	} else if err != nil {
		return err
	}
	delete(strays, c.catalogPath(k.generation))
	for i, desc := range recent {
		delete(strays, c.pathOf(k.Listed+i, desc.Generation))
	}
	if c.opts.Arrivals != nil {
		for number, desc := range c.opts.Arrivals() {
			if desc.Generation == k.generation+1 {
				delete(strays, c.pathOf(number, desc.Generation))
			}
		}
	}

	// With the output locked, no segment that is started from here on gets a file.
	c.output.lock()
	defer c.output.unlock()
	c.mu.RLock()
	replaced, count := c.cacheID != k.id, c.extent.Listed+len(c.segments)
	c.mu.RUnlock()
	if replaced || k.id == closedID { // a closed column's folder may be its successor's by now
		return nil
	}
	for number := k.Listed + len(recent); number < count; number++ {
		delete(strays, c.pathOf(number, k.generation))
	}
	for _, name := range names {
		if path := c.fs.PathJoin(c.opts.Dir, name); strays[path] {
			err = errors.Join(err, c.fs.RemoveAll(path))
		}
	}
	return err
}
