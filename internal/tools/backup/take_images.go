package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// leastWorthImages is the stored history that is restored in a second or two anyway.
	leastWorthImages = 64 << 20
	// bundlesInAList make a piece, which later images share once it is full.
	bundlesInAList = 4096
	// imageAttempts in a row may break off with no new bundle, imagePause apart.
	imageAttempts, imagePause = 4, time.Second
)

// imager is one run of TakeImages.
type imager struct {
	*taker
	listed listing
}

// TakeImages follows Take. If they are due, it stores new images, and then adds a backup that lists them. Otherwise it returns b.
//
// They are due once the history since the last ones is larger than those. So they cost no more than history does, and a direct restore loads
// at most twice their size. They are also due if the place has lost a part of them, or with force.
func TakeImages(ctx context.Context, cluster recantpb.BackupsClient, b *Backup, force bool, progress *Progress) (*Backup, error) {
	if !b.Format.Has(format.WitnessedImages) {
		if force {
			return nil, recantpb.Invalidf("a backup can have images once the upgrade has been finalized")
		}
		return b, nil
	}
	return takeImages(ctx, cluster, b, force, progress, make([]*image, len(b.Groups)))
}

// takeImages makes those that are nil in fresh, which has a place for each group.
func takeImages(ctx context.Context, cluster recantpb.BackupsClient, b *Backup, force bool, progress *Progress, fresh []*image) (*Backup, error) {
	m := &imager{taker: &taker{Backup: b, cluster: cluster, progress: progress, encoder: newEncoder()}, listed: newListing(b.shelf)}
	images, newer := b.Imaged()
	due, begun := force || b.lostImages || newer > max(images, leastWorthImages), make([]*imageSoFar, len(b.Groups))
	for g := range b.Groups {
		var whole bool
		var err error
		if begun[g], whole, err = m.survey(ctx, g); err != nil {
			return nil, err
		}
		due = due || !whole
	}
	if !due {
		return b, nil
	}
	err := eachGroup(ctx, b.Groups, func(ctx context.Context, g int) error {
		if fresh[g] != nil {
			return nil
		}
		made, err := m.copyImage(ctx, g, begun[g])
		if err == nil {
			fresh[g] = made
		}
		return err
	})
	sofar := &freshImages{b.Checkpoint, fresh}
	if recantpb.CodeOf(err) == recantpb.Code_CODE_NOT_FOUND {
		// A group that has been split gives no image. A new backup names its heirs, and splits come to an end.
		if later, again := Take(ctx, cluster, b.shelf, false, progress); again == nil && len(later.Groups) > len(b.Groups) {
			if fresh, err = sofar.handedDown(later.Checkpoint); err == nil {
				return takeImages(ctx, cluster, later, true, progress, fresh)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return take(ctx, cluster, b.shelf, false, progress, sofar)
}

// imageSoFar is the bundles that are stored, and the cluster's word for them.
type imageSoFar struct {
	signed  []byte
	bundles []store.Bundle
}

// survey returns what a group's next image can go on from, and whether any that it has is whole.
func (m *imager) survey(ctx context.Context, g int) (_ *imageSoFar, whole bool, _ error) {
	last := m.Groups[g].Image
	if last == nil {
		return &imageSoFar{}, true, nil
	}
	bundles, lacksBundles, err := m.listedBundles(ctx, g, m.listed)
	if errors.Is(err, errAltered) || err == nil && lacksBundles {
		return &imageSoFar{}, false, nil
	} else if err != nil {
		return nil, false, err
	}
	whole, err = m.listed.hasPieces(ctx, last)
	return &imageSoFar{last.Signed, bundles}, whole, err
}

// dropLostImages keeps a manifest from listing an image of which the place has lost a part. The pieces have the same history.
func (t *taker) dropLostImages(ctx context.Context) error {
	m := &imager{taker: t, listed: newListing(t.shelf)}
	for g := range t.Groups {
		if _, whole, err := m.survey(ctx, g); err != nil {
			return err
		} else if !whole {
			t.Groups[g].Image, t.lostImages = nil, true
		}
	}
	return nil
}

// copyImage begins again, after the bundles that it has, when the node that makes the image is lost.
func (m *imager) copyImage(ctx context.Context, g int, so *imageSoFar) (*image, error) {
	for attempt := 1; ; attempt++ {
		had := len(so.bundles)
		made, err := m.readImage(ctx, g, so)
		if len(so.bundles) > had {
			attempt = 1
		}
		code := recantpb.CodeOf(err)
		if code != recantpb.Code_CODE_UNAVAILABLE && code != recantpb.Code_CODE_NOT_FOUND || attempt == imageAttempts || !wait.Sleep(ctx, imagePause) {
			return made, err
		}
	}
}

func (m *imager) readImage(ctx context.Context, g int, so *imageSoFar) (*image, error) {
	req := &recantpb.ReadBackupImageRequest{Group: uint32(m.Checkpoint.GroupRanges()[g].Group), After: so.signed}
	if so.signed == nil {
		req.After = evidence.BlankImage(m.Key())
	}
	made, object := &image{}, []byte(nil)
	for {
		page, err := m.cluster.ReadBackupImage(ctx, req)
		if err != nil {
			return nil, err
		}
		if object = append(object, page.Data...); page.Ends != 0 {
			if err := m.keep(ctx, page, object, so, made); err != nil {
				return nil, err
			}
			object = object[:0]
		}
		if req = (&recantpb.ReadBackupImageRequest{Cursor: page.Cursor}); page.Cursor == "" {
			made.Signed = page.Signed
			return made, m.listBundles(ctx, so.bundles, made)
		}
	}
}

// keep stores the object that a page ends.
func (m *imager) keep(ctx context.Context, page *recantpb.BackupImage, object []byte, so *imageSoFar, made *image) error {
	if series := store.ImageSeries(page.Ends); series != store.ImageBundles {
		p, err := m.putIn(ctx, m.Checkpoint.Cut, object)
		if series == store.ImageCopy {
			made.Copy = append(made.Copy, p)
		} else {
			made.Kits = append(made.Kits, p)
		}
		return err
	}
	described, err := store.ParseBundles(page.Bundle)
	if err != nil || len(described) != 1 || !described[0].Holds(object) {
		return errors.New("the cluster has sent a bundle that does not match its description")
	}
	if err := m.putOnce(ctx, described[0].Name(), object); err != nil {
		return err
	}
	so.signed, so.bundles = page.Signed, append(so.bundles, described[0])
	return nil
}

func (m *imager) listBundles(ctx context.Context, bundles []store.Bundle, made *image) error {
	for some := range slices.Chunk(bundles, bundlesInAList) {
		var data []byte
		for _, bundle := range some {
			data = bundle.Append(data)
		}
		list, err := m.put(ctx, data)
		if err != nil {
			return err
		}
		made.Bundles = append(made.Bundles, list)
	}
	return nil
}

// freshImages has one for each group of a checkpoint.
type freshImages struct {
	of     *evidence.Checkpoint
	images []*image
}

// handedDown returns, for each group of a later checkpoint, its own image or its ancestor's.
func (f *freshImages) handedDown(later *evidence.Checkpoint) ([]*image, error) {
	ancestors, ok := f.of.Ancestors(later.GroupRanges())
	if !ok || !slices.Equal(f.of.Gaps, later.Gaps) {
		return nil, errors.New("a recovery has overtaken the images")
	}
	images := make([]*image, len(ancestors))
	for g, ancestor := range ancestors {
		images[g] = f.images[ancestor]
	}
	return images, nil
}

// adopt gives the images to the groups of a backup whose history has been copied, and checks that the place has them whole.
func (f *freshImages) adopt(ctx context.Context, t *taker) error {
	images, err := f.handedDown(t.Checkpoint)
	if err != nil {
		return err
	}
	m := &imager{taker: t, listed: newListing(t.shelf)}
	for g := range images {
		if t.Groups[g].Image = images[g]; evidence.SignerOf(images[g].Signed) != t.Key() {
			return errors.New("the node has begun to sign with another key since the images were made; back up again")
		}
		signed, err := t.openImage(g)
		if err == nil {
			err = t.checkPlace(ctx, g, signed)
		}
		if err != nil {
			return err
		}
		if _, whole, err := m.survey(ctx, g); !whole {
			return errors.Join(err, fmt.Errorf("the place took the image of group %d, and does not list all of it; see that it is mounted, and back up again", g))
		}
	}
	return nil
}
