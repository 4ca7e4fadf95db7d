package epoch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/strict"
)

// File is a small file that is read and replaced whole, durably.
type File interface {
	fmt.Stringer
	// Read fails with fs.ErrNotExist if there is none.
	Read() ([]byte, error)
	Replace(text []byte) error
	Remove() error
}

// Folder is what a node's folder says of recoveries. One that has never met any has neither file.
type Folder struct {
	// stateFile lies with the data that it speaks for. fenceFile does not, since the node's layout and sign-in policy
	// must also be given up if an operator empties that data.
	stateFile, fenceFile File
	state                state
	fence                *fence
}

type state struct {
	// Start is nil in the zero epoch, and on a node that has joined since its epoch began.
	Start *start `json:"start,omitempty"`
	// Freezes are those since the node last took part, oldest first. They are cleared once a plan has been followed.
	Freezes []freeze `json:"freezes,omitempty"`
}

// start is how a node enters an epoch.
type start struct {
	Layout *cluster.Layout `json:"layout"`
	// Plan began the epoch. Not every node has it.
	Plan *recovery.Plan `json:"plan,omitempty"`
}

type freeze struct {
	Nonce uint64 `json:"nonce"`
	// Lineage was the log's. If that has changed, this may be a copy of a disk that has since followed the plan and voted.
	Lineage uint64 `json:"lineage"`
	// First is the first disk of the same run.
	First recovery.Disk `json:"first"`
}

// fence says that the node's data is not to be served again, unless an operator recovers from it.
type fence struct {
	Why string `json:"why"`
	// By is a layout of the later epoch. It is nil for a node that is contradicted within its own.
	By *cluster.Layout `json:"by,omitempty"`
	// Next is set once the data is salvaged and may be deleted.
	Next *start `json:"next,omitempty"`
}

// OpenFolder reads both files.
func OpenFolder(stateFile, fenceFile File) (*Folder, error) {
	f := &Folder{stateFile: stateFile, fenceFile: fenceFile}
	if err := errors.Join(read(stateFile, &f.state), read(fenceFile, &f.fence)); err != nil {
		return nil, err
	}
	if up, s := f.fence, f.state.Start; up != nil && up.By != nil && up.Next == nil && s != nil && s.Layout.Epoch == up.By.Epoch {
		return f, f.setFence(nil) // the right data may have been put back; if not, its terms give it away again
	}
	return f, nil
}

func read(file File, into any) error {
	text, err := file.Read()
	if err == nil {
		err = strict.JSON(text, into)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s cannot be read, so nothing says whether this node's data may serve. Move that file and the data folder aside, and the node fills from the other replicas: %w", file, err)
	}
	return nil
}

func write(file File, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return file.Replace(text)
}

func (f *Folder) setState(s state) error {
	if err := write(f.stateFile, s); err != nil {
		return err
	}
	f.state = s
	return nil
}

// setFence holds even if the disk refuses it. The node would then be fenced again after a restart, as it was this time.
func (f *Folder) setFence(to *fence) error {
	if f.fence = to; to == nil {
		return f.fenceFile.Remove()
	}
	return write(f.fenceFile, to)
}

func epochOf(l *cluster.Layout) recovery.Epoch { return recovery.Epoch(l.Epoch) }

// Layout returns the layout to start from, given the one that the node has saved.
func (f *Folder) Layout(saved *cluster.Layout) *cluster.Layout {
	s := f.state.Start
	if s == nil || epochOf(saved).Descends(epochOf(s.Layout)) || saved.Epoch == s.Layout.Epoch && saved.Version > s.Layout.Version {
		return saved
	}
	return s.Layout
}

// Halted reports whether the node's replicas must start frozen.
func (f *Folder) Halted() bool { return f.frozen() || f.fence != nil }

func (f *Folder) frozen() bool { return len(f.state.Freezes) > 0 }

// listedBy returns the position of the freeze whose nonce a plan lists, or -1.
func (f *Folder) listedBy(plan *recovery.Plan, self cluster.NodeID) int {
	return slices.IndexFunc(f.state.Freezes, func(z freeze) bool { return plan != nil && plan.Lists(recovery.Disk{Node: self, Nonce: z.Nonce}) })
}

func (f *Folder) plan() *recovery.Plan {
	if f.state.Start == nil {
		return nil
	}
	return f.state.Start.Plan
}

// EmptyIfDue lifts the fence of a node that has nothing left to keep. empty must delete its data and its sign-in policy,
// and save a layout. After a crash it is called again.
func (f *Folder) EmptyIfDue(empty func(*cluster.Layout) error) error {
	if f.fence == nil || f.fence.Next == nil {
		return nil
	}
	if err := empty(f.fence.Next.Layout); err != nil {
		return fmt.Errorf("emptying a fenced node: %w", err)
	}
	if err := f.setState(state{Start: f.fence.Next}); err != nil {
		return err
	}
	return f.setFence(nil)
}
