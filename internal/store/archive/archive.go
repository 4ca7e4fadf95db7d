// Package archive keeps sealed segments in a folder or an S3 bucket, as immutable bundles that are named by
// their hash, and reads parts of them back through a cache.
//
// Every byte that it returns has been checked against a Bundle. Any other outcome is an error with the code
// "unavailable" that names the archive. It is never damage, since no copy from another replica would cure it.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/recantpb"
)

// markers starts the name of a marker's object.
const markers = "markers/"

// Options configure an Archive.
type Options struct {
	// Settings returns where bundles may be.
	Settings func() cluster.Archive
	Open     func(location string) (shelf.Shelf, error)
	// CacheBytes bounds the pages that are kept, and as much again their tags. The default is 32 MiB.
	CacheBytes int64
	// Waiting, if set, is called as a reader begins to wait for the archive, and its result as the wait ends.
	Waiting func() (done func())
	// MissedNote, if set, keeps what Missed returns.
	MissedNote Note
}

// Archive is a node's access to the archive. It is safe for concurrent use.
type Archive struct {
	opts   Options
	ctx    context.Context
	cancel context.CancelFunc
	// Reads and Failures count the requests for parts of bundles.
	Reads, Failures atomic.Uint64
	// arrived counts the bytes of all downloads, as they come.
	arrived atomic.Int64
	tagKey  func() string
	missed  missed

	mu      sync.Mutex
	places  map[string]*place
	cache   cache
	checked checkedChunks
	ahead   readAhead
}

// New returns an Archive, which touches nothing until it is used.
func New(opts Options) *Archive {
	a := &Archive{opts: opts, places: map[string]*place{}, tagKey: sync.OnceValue(rand.Text)}
	a.cache = cache{limit: cmp.Or(opts.CacheBytes, 32<<20), parts: map[partID]*part{}}
	a.checked = checkedChunks{tags: map[chunkID][]tag{}, most: int(a.cache.limit / taggedChunkBytes)}
	a.ahead = readAhead{window: firstWindow, wished: map[partID]bool{}}
	a.missed.load(opts.MissedNote)
	a.ctx, a.cancel = context.WithCancel(context.Background())
	if opts.Waiting == nil {
		a.opts.Waiting = func() func() { return func() {} }
	}
	return a
}

// Close fails the reads that are under way, and all later ones.
func (a *Archive) Close() { a.cancel() }

// Horizon returns a time above the floor of every replica, with some slack for their clocks, or zero if no history is due to leave.
func (a *Archive) Horizon(now hlc.Timestamp) hlc.Timestamp {
	if a == nil {
		return 0
	}
	settings := a.opts.Settings()
	if len(settings.Locations) == 0 || settings.Off {
		return 0
	}
	return now - min(now, hlc.Timestamp(settings.KeepLocal-min(settings.KeepLocal/8, time.Minute)))
}

// failure has a code for callers, and keeps its cause for errors.Is.
func failure(location string, b Bundle, cause error) error {
	public := recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the archive at %s cannot be used now: %v", location, cause)
	if errors.Is(cause, ErrBad) {
		public = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "in the archive at %s, %s, which has history from %s, %v",
			location, b.Name(), b.First.Time().UTC().Format(time.RFC3339), cause)
		return badError{public}
	}
	return public
}

type badError struct{ public *recantpb.Error }

func (e badError) Error() string   { return e.public.Error() }
func (e badError) Unwrap() []error { return []error{e.public, ErrBad} }

var errUnknown = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node has not yet learned where the archive is")

var errPassedOver = errors.New("the location was not tried")

// anywhere tries each location. It is the present one's word that makes a bundle bad, since an earlier
// one may have been retired, and never answer again.
func (a *Archive) anywhere(b Bundle, try func(location string) error) error {
	var present, earlier error
	settings := a.opts.Settings()
	for _, location := range settings.Locations {
		switch err := try(location); {
		case err == nil:
			if location == settings.Backup && !settings.Off && errors.Is(present, ErrBad) {
				a.missed.set(b, true)
			}
			return nil
		case errors.Is(err, errPassedOver):
		case present == nil:
			present = failure(location, b, err)
		case !errors.Is(err, ErrBad) || location == settings.Backup:
			earlier = failure(location, b, err)
		}
	}
	if bad, ok := errors.AsType[badError](present); ok && earlier != nil {
		return badError{recantpb.Errorf(bad.public.Code, "%s; and %s", bad.public.Message, recantpb.AsError(earlier, bad.public.Code).Message)}
	}
	return cmp.Or[error](present, errUnknown)
}

// Job is the pace of work on whole bundles.
type Job struct {
	// Step is called between pieces of work, and Pause before a wait for the archive.
	Step  func() error
	Pause func()
	// Awaited says that a caller waits for the work, so that a download gives up as soon as any read would.
	Awaited bool
}

// Present is the location to which bundles go. It is had only by a node that has just seen the marker there, so
// all who have one with the same Marker are using the same folder or bucket.
type Present struct {
	Marker   string
	archive  *Archive
	location string
}

// Marker returns the marker that Present would look for.
func (a *Archive) Marker() string { return a.opts.Settings().Marker }

// Present looks for the marker.
func (a *Archive) Present(ctx context.Context, job Job) (Present, error) {
	settings := a.opts.Settings()
	if len(settings.Locations) == 0 {
		return Present{}, errUnknown
	}
	job.Pause()
	p := Present{settings.Marker, a, settings.Locations[0]}
	if err := p.findMarker(ctx); err != nil {
		return Present{}, p.absent(err)
	}
	return p, nil
}

// absent explains a failure of findMarker.
func (p Present) absent(err error) error {
	if errors.Is(err, ErrBad) {
		err = fmt.Errorf("what this node finds there is not the one that was set, as it lacks %s; share that one, or set the archive again", markers+p.Marker)
	}
	return failure(p.location, Bundle{}, err)
}

func (p Present) findMarker(ctx context.Context) error {
	found, err := request(ctx, p.archive, p.location, readPatience, func(ctx context.Context, s watched) ([]byte, error) {
		return s.Get(ctx, markers+p.Marker, int64(len(p.Marker)))
	})
	if err == nil && string(found) != p.Marker {
		return ErrBad
	}
	return err
}

// Put stores a bundle, and reads it back.
func (p Present) Put(ctx context.Context, job Job, b Bundle, object []byte) error {
	job.Pause()
	_, err := request(ctx, p.archive, p.location, uploadPatience, func(ctx context.Context, s watched) (struct{}, error) {
		return struct{}{}, s.Put(ctx, b.Name(), object)
	})
	if err != nil {
		return failure(p.location, b, err)
	}
	_, err = p.Get(ctx, job, b)
	return err
}

// Get is Archive.Get, but looks nowhere else. In a folder, it finds only what lies beside the marker.
func (p Present) Get(ctx context.Context, job Job, b Bundle) ([]byte, error) {
	file, err := p.archive.getFrom(ctx, job, p.location, markers+p.Marker, b)
	if err != nil {
		return nil, failure(p.location, b, err)
	}
	return file, nil
}

// Get reads a bundle whole, past the cache, and returns the segment's file.
func (a *Archive) Get(ctx context.Context, job Job, b Bundle) ([]byte, error) {
	return a.get(ctx, job, b, true)
}

// get looks in a backup's place only if it is told to.
func (a *Archive) get(ctx context.Context, job Job, b Bundle, inBackup bool) (file []byte, err error) {
	err = a.anywhere(b, func(location string) (err error) {
		if !inBackup && location == a.opts.Settings().Backup {
			return errPassedOver
		}
		file, err = a.getFrom(ctx, job, location, "", b)
		return err
	})
	return file, err
}

// Bring copies a bundle from any other location, unless this one has it.
func (p Present) Bring(ctx context.Context, job Job, b Bundle) (err error) {
	defer func() {
		if err == nil {
			p.archive.missed.set(b, false)
		}
	}()
	if _, err := p.Get(ctx, job, b); !errors.Is(err, ErrBad) {
		return err
	}
	file, err := p.archive.Get(ctx, job, b)
	if err != nil {
		return err
	}
	return p.Put(ctx, job, b, file[:b.Bytes()]) // its table follows it
}

// Check reads a bundle whole. If the archive gives its marker but not this bundle, the error wraps ErrUnreadable.
// That must be so twice in a row, so that the end of an outage is not blamed on a bundle.
func (a *Archive) Check(ctx context.Context, job Job, b Bundle, inBackup bool) (err error) {
	for range 2 {
		if _, err = a.get(ctx, job, b, inBackup); err == nil || errors.Is(err, ErrBad) || !a.answers(ctx) {
			return err
		}
	}
	return fmt.Errorf("%s %w: %w", b.Name(), ErrUnreadable, err)
}

// answers reports whether the present location gives its marker, or says that it has none.
func (a *Archive) answers(ctx context.Context) bool {
	settings := a.opts.Settings()
	if len(settings.Locations) == 0 || ctx.Err() != nil {
		return false
	}
	err := Present{settings.Marker, a, settings.Locations[0]}.findMarker(ctx)
	return err == nil || errors.Is(err, ErrBad)
}

// getFrom takes the bundle only from beside the object witness, unless that is empty.
func (a *Archive) getFrom(ctx context.Context, job Job, location, witness string, b Bundle) ([]byte, error) {
	job.Pause()
	patience := wholePatience
	if job.Awaited {
		patience = readPatience
	}
	object, err := request(ctx, a, location, patience, func(ctx context.Context, s watched) ([]byte, error) {
		data := bytes.NewBuffer(make([]byte, 0, b.Bytes()))
		err := s.readBeside(ctx, witness, b.Name(), b.Bytes(), data)
		return data.Bytes(), err
	})
	if err != nil {
		return nil, err
	}
	if sound, err := b.holds(object, job.Step); !sound {
		return nil, cmp.Or(err, ErrBad)
	}
	return object[:b.Size], nil
}

// Mark checks that this node can write a new marker to a location, and read it back whole and in part.
func (a *Archive) Mark(ctx context.Context, location string) (marker string, _ error) {
	settings := a.opts.Settings()
	if err := settings.CheckWritable(location); err != nil {
		return "", err
	}
	p := Present{rand.Text(), a, location}
	_, err := request(ctx, a, location, readPatience, func(ctx context.Context, s watched) (struct{}, error) {
		return struct{}{}, s.Put(ctx, markers+p.Marker, []byte(p.Marker))
	})
	if err == nil {
		err = p.findMarker(ctx)
	}
	if err == nil {
		var part []byte
		if part, err = a.download(ctx, location, readPatience, markers+p.Marker, 1, int64(len(p.Marker)-1)); err == nil && string(part) != p.Marker[1:] {
			err = ErrBad
		}
	}
	if errors.Is(err, ErrBad) {
		err = fmt.Errorf("what was written there %w", err)
	}
	if err != nil {
		return "", recantpb.Invalidf("the archive at %s cannot be used: %s", location, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
	}
	// A place that does not answer may have been retired. The copying looks again, and cannot end until it knows.
	if inside, _ := p.insideBackup(ctx, readPatience); inside {
		return "", settings.CheckWritable(settings.Backup)
	}
	return p.Marker, nil
}
