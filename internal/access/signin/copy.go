package signin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// File is where a node keeps the policy between runs.
type File interface {
	// Read fails with os.ErrNotExist if nothing has been saved.
	Read() ([]byte, error)
	Replace(text []byte) error
	// Mark keeps a mark apart from the disk, until the machine reboots. Marked returns it.
	Mark(Mark) error
	Marked() (mark Mark, ok bool)
}

// Mark says which version a node has saved on this machine, and in which incarnations it ran there.
type Mark struct {
	Version      hlc.Timestamp `json:"version"`
	Incarnations incarnations  `json:"incarnations"`
}

// unchecked is the version under which a file of format 1 is adopted. It has no checksum, so any answer replaces it.
const unchecked hlc.Timestamp = 1

// encode returns a line with the version and a checksum, and then the policy. Format 1 had the version alone on that line.
// The checksum covers the file's owner, so one of another cluster or epoch is not believed.
func encode(owner string, version hlc.Timestamp, value []byte) []byte {
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(owner+version.String())), crc32.IEEETable, value)
	return fmt.Appendf(nil, "%s %08x\n%s", version, sum, value)
}

func decode(owner string, text []byte) (hlc.Timestamp, []byte, error) {
	first, value, _ := bytes.Cut(text, []byte("\n"))
	if bytes.Equal(text, encode(owner, 0, nil)) {
		return 0, nil, nil
	}
	stamp, _, summed := bytes.Cut(first, []byte(" "))
	version, err := hlc.Parse(string(stamp))
	switch {
	case err == nil && !summed && len(value) > 0:
		return unchecked, value, nil
	case err != nil || !bytes.Equal(text, encode(owner, version, value)):
		return 0, nil, errors.New("it does not match its checksum, or is of another cluster or epoch")
	}
	return version, value, nil
}

// savedCopy keeps the signer's policy on disk. It saves in a goroutine of its own, so that a disk that hangs stops no poll.
type savedCopy struct {
	signer *auth.Signer
	// owner is the cluster's ID and the node's epoch.
	owner func() string
	file  File
	log   *slog.Logger
	// damaged says that the file could not be used at the start, and intact that it matched its checksum.
	damaged, intact bool
	// whole says that the signer has every version that this node ever saved. Only then is the file written,
	// so a node whose file is missing, or may be an old one, counts as a keeper again only once it is sure of a moment after its start.
	whole atomic.Bool
	// restarted says that a recovery has given the node its policy.
	restarted atomic.Bool
	// found is the mark from before the start, and unchanged says that the file was at least as new as that.
	found     Mark
	unchanged bool
	// current is nil until no other copy of the node's folder can pass for the newest. Until then no save is marked, or counts.
	current atomic.Pointer[incarnations]
	saved   atomic.Pointer[saving]
	dirty   chan struct{}
	// writing is held from reading the policy until the file has it.
	writing sync.Mutex
}

type saving struct {
	onDisk  bool
	version hlc.Timestamp
	// marked is nil unless the mark has that version.
	marked   *incarnations
	replaced chan struct{}
}

func loadCopy(signer *auth.Signer, owner func() string, file File, log *slog.Logger) *savedCopy {
	c := &savedCopy{signer: signer, owner: owner, file: file, log: log, dirty: make(chan struct{}, 1)}
	version, err := c.load()
	if c.damaged = err != nil && !errors.Is(err, os.ErrNotExist); c.damaged {
		log.Warn("the saved sign-in policy is damaged, and will be fetched again", "error", err)
	}
	c.intact = err == nil && version != unchecked
	if mark, ok := file.Marked(); ok {
		c.found, c.unchanged = mark, c.intact && mark.Version <= version
	}
	c.saved.Store(&saving{onDisk: c.intact, version: version, replaced: make(chan struct{})})
	return c
}

func (c *savedCopy) load() (hlc.Timestamp, error) {
	text, err := c.file.Read()
	if err != nil {
		return 0, err
	}
	version, value, err := decode(c.owner(), text)
	if err != nil {
		return 0, err
	}
	return version, c.signer.Adopt(version, value)
}

// lost reports whether the node has nothing in place of a damaged file.
func (c *savedCopy) lost() bool { return c.damaged && !c.whole.Load() && !c.restarted.Load() }

func (c *savedCopy) adopt(version hlc.Timestamp, value []byte) error {
	defer wait.Nudge(c.dirty)
	return c.signer.Adopt(version, value)
}

// dropUnchecked is for a node that is sure. If no answer has replaced a file of format 1, the cluster has no policy.
func (c *savedCopy) dropUnchecked() {
	if version, _ := c.signer.Adopted(); version == unchecked {
		_ = c.adopt(unchecked+1, nil) // there is nothing to decode
	}
}

func (c *savedCopy) noteWhole() {
	if !c.whole.Swap(true) {
		wait.Nudge(c.dirty)
	}
}

// noteMarkHolds says that no other copy of the node's folder has become current since the mark was made.
func (c *savedCopy) noteMarkHolds() {
	if c.unchanged {
		c.noteWhole()
	}
}

func (c *savedCopy) noteCurrent(own incarnations) {
	if old := c.current.Load(); old == nil || !maps.Equal(*old, own) {
		c.current.Store(&own)
		wait.Nudge(c.dirty)
	}
}

func (c *savedCopy) awaitSaved(ctx context.Context, version hlc.Timestamp) error {
	for s := c.saved.Load(); s.marked == nil || s.version < version; s = c.saved.Load() {
		select {
		case <-s.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// run saves until ctx ends, and once more then.
func (c *savedCopy) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-c.dirty:
		case <-ctx.Done():
		}
		if err := c.save(); err != nil {
			c.log.Warn("could not save the sign-in policy", "error", err)
			wait.Sleep(ctx, time.Second)
			wait.Nudge(c.dirty)
		}
	}
}

// restart saves a recovery's policy even if the copy is not whole, as no later start may go by an older one.
func (c *savedCopy) restart(version hlc.Timestamp, value []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.adopt(version, value); err != nil {
		return err
	}
	c.restarted.Store(true)
	version, value = c.signer.Adopted()
	return c.file.Replace(encode(c.owner(), version, value))
}

func (c *savedCopy) save() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	whole, current, last := c.whole.Load(), c.current.Load(), c.saved.Load()
	version, value := c.signer.Adopted()
	written := last.onDisk && last.version == version
	if !whole || written && last.marked == current {
		return nil
	}
	if !written {
		if err := c.file.Replace(encode(c.owner(), version, value)); err != nil {
			return err
		}
	}
	if current != nil {
		if err := c.file.Mark(Mark{version, *current}); err != nil {
			return err
		}
	}
	c.saved.Store(&saving{true, version, current, make(chan struct{})})
	close(last.replaced)
	return nil
}
