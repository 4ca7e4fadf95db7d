package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/shelf"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/store"
)

// image lists the objects of a group's image (see store/image.go), which is of a place at or before the cut. Later backups and the
// group's heirs go on listing it. Only a direct restore needs it.
//
// The cluster has signed the hash of every object, and the place, which a restore finds on the way to the checkpoint's chain. That
// the objects are of that history rests on the replica that made them, until a verification has read them.
type image struct {
	Signed jsontext.Value `json:"signed"`
	// Bundles has lists of their descriptions.
	Bundles []piece `json:"bundles"`
	Copy    []piece `json:"copy"`
	Kits    []piece `json:"kits"`
}

// openImage returns what the cluster has signed of a group's image, if that is the image which the manifest lists.
func (b *Backup) openImage(g int) (*evidence.Image, error) {
	m := b.Groups[g].Image
	hashOf := func(pieces []piece) (sum evidence.Hash) {
		for _, p := range pieces {
			sum.Add(p.SHA256)
		}
		return sum
	}
	signed, err := evidence.OpenImage(m.Signed, b.Key())
	if err != nil || len(m.Copy) == 0 || hashOf(m.Copy) != signed.Copy || hashOf(m.Kits) != signed.Kits ||
		!signed.Shards().Covers(b.Checkpoint.GroupRanges()[g].Span()) || signed.Place().Stamp > b.Cut() {
		return nil, fmt.Errorf("the image of group %d is not one that the cluster signed for it; %w", g, errAltered)
	}
	return signed, nil
}

// openBundles is openImage, and also returns the image's bundles.
func (b *Backup) openBundles(ctx context.Context, g int) (_ *evidence.Image, bundles []store.Bundle, _ error) {
	signed, err := b.openImage(g)
	if err != nil {
		return nil, nil, err
	}
	var listed evidence.Image
	for _, list := range b.Groups[g].Image.Bundles {
		data, err := b.read(ctx, list)
		if err != nil {
			return nil, nil, err
		}
		some, _ := store.ParseBundles(data) // the hash then differs
		for _, bundle := range some {
			listed.AddBundle(bundle)
		}
		bundles = append(bundles, some...)
	}
	if listed.Bundles != signed.Bundles {
		return nil, nil, fmt.Errorf("the bundles of group %d are not those that the cluster signed; %w", g, errAltered)
	}
	return signed, bundles, nil
}

// listedBundles returns the bundles of a group's image, unless the place lacks one, or a list of them.
func (b *Backup) listedBundles(ctx context.Context, g int, listed listing) (_ []store.Bundle, lacks bool, _ error) {
	_, bundles, err := b.openBundles(ctx, g)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		return nil, true, nil
	}
	for _, bundle := range bundles {
		if has, err := listed.has(ctx, bundle.Name(), bundle.Bytes()); !has {
			return nil, true, err
		}
	}
	return bundles, false, err
}

// checkPlace makes sure that an image is of the history that the manifest lists.
func (b *Backup) checkPlace(ctx context.Context, g int, signed *evidence.Image) error {
	err := b.checkEnd(ctx, g, signed.Place())
	if errors.Is(err, errOtherHistory) {
		return fmt.Errorf("the image of group %d is of another history; %w", g, errAltered)
	}
	return err
}

// checkImage reads all of a group's image. It passes over the bundles that first refuses, as heirs share some.
func (b *Backup) checkImage(ctx context.Context, g int, first func(name string) bool) error {
	signed, bundles, err := b.openBundles(ctx, g)
	if err != nil {
		return err
	}
	if err := b.checkPlace(ctx, g, signed); err != nil {
		return err
	}
	for _, p := range slices.Concat(b.Groups[g].Image.Copy, b.Groups[g].Image.Kits) {
		if _, err := b.read(ctx, p); err != nil {
			return err
		}
	}
	for _, bundle := range bundles {
		if !first(bundle.Name()) {
			continue
		}
		object, err := b.shelf.Get(ctx, bundle.Name(), bundle.Bytes()+1)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		} else if !bundle.Holds(object) {
			return fmt.Errorf("%s is %w", bundle.Name(), errDamaged)
		}
	}
	return nil
}

// Imaged returns the stored size of the groups' images, without their bundles, and that of the history which is newer.
// A direct restore loads both.
func (b *Backup) Imaged() (images, newer int64) {
	seen := map[piece]bool{}
	add := func(total *int64, p piece) {
		if !seen[p] {
			seen[p], *total = true, *total+p.Bytes
		}
	}
	for i, g := range b.Groups {
		var upTo evidence.Stamp
		if g.Image != nil {
			if signed, err := b.openImage(i); err == nil {
				upTo = signed.UpTo
				for _, p := range slices.Concat(g.Image.Copy, g.Image.Kits) {
					add(&images, p)
				}
			}
		}
		for _, r := range g.History {
			if r.UpTo > upTo {
				add(&newer, r.Piece)
			}
		}
	}
	return images, newer
}

// ImageFolders returns the folders of the place that hold this backup's images.
func (b *Backup) ImageFolders() (folders []string) {
	for _, g := range b.Groups {
		if g.Image != nil && len(g.Image.Copy) > 0 {
			folders = append(folders, sectionOf(g.Image.Copy[0].name()))
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

func sectionOf(name string) string { return name[:strings.LastIndexByte(name, '/')] }

// listing lists each section of a shelf once.
type listing struct {
	shelf    shelf.Shelf
	sections map[string]map[string]int64
}

func newListing(s shelf.Shelf) listing { return listing{s, map[string]map[string]int64{}} }

func (l listing) has(ctx context.Context, name string, size int64) (_ bool, err error) {
	section := sectionOf(name)
	if l.sections[section] == nil {
		if l.sections[section], err = l.shelf.List(ctx, section); err != nil {
			return false, err
		}
	}
	return l.sections[section][name] == size, nil
}

// hasPieces looks for an image's copy and kits.
func (l listing) hasPieces(ctx context.Context, m *image) (bool, error) {
	for _, p := range slices.Concat(m.Copy, m.Kits) {
		if has, err := l.has(ctx, p.name(), p.Bytes); !has {
			return false, err
		}
	}
	return true, nil
}
