package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/shelf"
)

// A request is given up for silence, and never for being slow: what it had got would be lost, and its repeat would fare no better.
const (
	// These bound the silence of a location: in a read that a caller waits for, in the download of a whole
	// bundle, and in an upload, which is silent until its end.
	readPatience   = 5 * time.Second
	wholePatience  = time.Minute
	uploadPatience = 5 * time.Minute
	// While others get bytes, a request may only be waiting for its turn on the link. It is then given at least turnPatience.
	turnPatience = 30 * time.Second
	// After a read has failed, others fail at once for restFor, so that a batch waits once and not for each item.
	restFor = time.Second
	// maxRequests bounds the requests in flight at one location, among them any that a dead mount never answers.
	// Each has its own, or a dead one would in time take them all, and no other could be set or read.
	maxRequests = 256
	// everyObject stands for a whole location among the names of those that rest.
	everyObject = ""
)

// place is a location that has been opened.
type place struct {
	shelf    shelf.Shelf
	requests chan struct{}
	heard    lastHeard
	// resting has the failures that are being repeated, by object. Archive.mu guards it.
	resting map[string]rest
}

type rest struct {
	failure error
	until   time.Time
}

// lastHeard is when some bytes last came.
type lastHeard struct{ at atomic.Pointer[time.Time] }

func (h *lastHeard) note() { h.at.Store(new(time.Now())) }

// silence returns for how long none have come since a time.
func (h *lastHeard) silence(since time.Time) time.Duration {
	if at := h.at.Load(); at != nil && at.After(since) {
		since = *at
	}
	return time.Since(since)
}

// watched is a shelf as one request uses it. It notes the bytes of parts as they come.
type watched struct {
	shelf.Shelf
	came func(bytes int)
}

func (s watched) ReadPart(ctx context.Context, name string, offset, length int64, w io.Writer) error {
	return s.Shelf.ReadPart(ctx, name, offset, length, io.MultiWriter(w, s))
}

// readBeside needs no witness in a bucket, which stays where it is.
func (s watched) readBeside(ctx context.Context, witness, name string, length int64, w io.Writer) error {
	if folder, ok := s.Shelf.(shelf.Mounted); ok && witness != "" {
		return folder.ReadBeside(witness, name, length, io.MultiWriter(w, s))
	}
	return s.ReadPart(ctx, name, 0, length, w)
}

func (s watched) Write(data []byte) (int, error) {
	s.came(len(data))
	return len(data), nil
}

func (a *Archive) placeAt(location string) (*place, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.places[location] == nil {
		s, err := a.opts.Open(location)
		if err != nil {
			return nil, err
		}
		a.places[location] = &place{shelf: s, requests: make(chan struct{}, maxRequests), resting: map[string]rest{}}
	}
	return a.places[location], nil
}

// request gives up after a silence even if do does not, as a folder on a dead mount would not. So do may
// outlast it, and must keep what it writes to itself until it returns.
func request[T any](ctx context.Context, a *Archive, location string, patience time.Duration, do func(context.Context, watched) (T, error)) (none T, _ error) {
	p, err := a.placeAt(location)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result T
	var heard lastHeard
	from := watched{p.shelf, func(bytes int) {
		heard.note()
		p.heard.note()
		a.arrived.Add(int64(bytes))
	}}
	began, admit, done, look := time.Now(), p.requests, make(chan error, 1), time.NewTimer(patience)
	defer look.Stop()
	for {
		select {
		case admit <- struct{}{}:
			admit = nil
			go func() {
				defer func() { <-p.requests }()
				var err error
				result, err = do(ctx, from)
				done <- err
			}()
		case err := <-done:
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) {
				err = fmt.Errorf("%w (%s)", ErrBad, err.Error())
			}
			return result, err
		case <-look.C:
			left := min(patience-p.heard.silence(began), max(patience, turnPatience)-heard.silence(began))
			if left <= 0 {
				return none, fmt.Errorf("it has not answered in %v", heard.silence(began).Round(time.Second))
			}
			look.Reset(left)
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
	}
}

func (a *Archive) download(ctx context.Context, location string, patience time.Duration, name string, offset, length int64) ([]byte, error) {
	return request(ctx, a, location, patience, func(ctx context.Context, s watched) ([]byte, error) {
		data := bytes.NewBuffer(make([]byte, 0, length))
		err := s.ReadPart(ctx, name, offset, length, data)
		return data.Bytes(), err
	})
}

// readPart reads from one location, unless that has just failed. A quick refusal may be of one object, and
// rests only that. So does any failure while others get their bytes.
func (a *Archive) readPart(location string, b Bundle, offset, length int64) ([]byte, error) {
	p, err := a.placeAt(location)
	if err != nil {
		return nil, err
	}
	name, began := b.Name(), time.Now()
	a.mu.Lock()
	maps.DeleteFunc(p.resting, func(_ string, r rest) bool { return !began.Before(r.until) })
	err = cmp.Or(p.resting[everyObject].failure, p.resting[name].failure)
	a.mu.Unlock()
	if err != nil {
		return nil, err
	}
	a.Reads.Add(1)
	data, err := a.download(a.ctx, location, readPatience, name, offset, length)
	if err != nil && !errors.Is(err, ErrBad) {
		if p.heard.silence(began) >= restFor {
			name = everyObject
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		p.resting[name] = rest{err, time.Now().Add(restFor)}
	}
	return data, err
}
