package standby

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// resaveAfter is how far the lead may move before it is saved again. A takeover comes later than that after the last lost write.
const resaveAfter = 100 * time.Millisecond

// farTime follows the serving region's time, at which a takeover's gap must end, whatever the standby's own clocks say.
// It goes by the monotonic clock from the last answer. After a restart it goes by the lead over the standby's time, which a file keeps.
type farTime struct {
	fs    vfs.FS
	path  string
	clock *hlc.Clock

	mu sync.Mutex
	// That region's time was at most stamp at the moment at, which is zero until it has answered.
	stamp hlc.Timestamp
	at    time.Time
	saved time.Duration
}

// load leaves the lead at zero if there is no file.
func (f *farTime) load() error {
	file, err := f.fs.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err == nil {
		f.saved, err = time.ParseDuration(string(text))
	}
	return err
}

// hear takes a time that was read between two moments. It keeps the lowest bound that the answer does not refute.
func (f *farTime) hear(stamp hlc.Timestamp, asked, answered time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.at.IsZero() || stamp < f.stamp.Add(asked.Sub(f.at)) || stamp > f.stamp.Add(answered.Sub(f.at)) {
		f.stamp, f.at = stamp, asked
	}
}

func (f *farTime) now() hlc.Timestamp {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.at.IsZero() {
		return f.stamp.Add(time.Since(f.at))
	} else if f.clock.Known() {
		return hlc.FromTime(f.clock.Agreed().Add(f.saved))
	}
	return 0
}

// save and forget must not run side by side.
func (f *farTime) save() error {
	if !f.clock.Known() {
		return nil
	}
	return f.keep(f.now().Time().Sub(f.clock.Agreed()))
}

// forget is for the end of an epoch, after which the regions may have changed places.
func (f *farTime) forget() error {
	f.mu.Lock()
	f.at = time.Time{}
	f.mu.Unlock()
	return f.keep(0)
}

func (f *farTime) keep(lead time.Duration) error {
	if (lead - f.saved).Abs() < resaveAfter {
		return nil
	}
	if err := durable.Replace(f.fs, f.path, []byte(lead.String())); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saved = lead
	return nil
}
