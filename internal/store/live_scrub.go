package store

// The scrub compares each kit above the floor with history. One kit at a time, that is seven random reads for each. So it
// takes the kits apart into claims, such as "this version has this revision", sorts those by version, and goes through history
// once, in order. Below the floor, the kits there stand in for history, as they do for a reader.
//
// A kit is right if it is what its own records give, and history confirms all its claims. Any other is compared one at a time.

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/extsort"
)

const (
	// claimsFile, in a group's folder, loses its name as soon as it is made.
	claimsFile = "claims"
	// Claims get about this part of the size of the caches, within maxHeldClaims, before they go to that file.
	claimsDivisor, claimBytes, maxHeldClaims = 16, 24, 1 << 21
	// skipClaim is the kind of a claim about a skip pointer. The others are the columns.
	skipClaim, claimKinds = columnCount, columnCount + 1
)

var errNoRoomForClaims = errors.New("the disk has no room for the scrub's claims")

// claim says that a version has a record or a skip pointer with some digest, whose low bits are the kind.
type claim extsort.Item

func (c claim) version() hlc.Timestamp { return hlc.Timestamp(c[0]) }
func (c claim) kind() int              { return int(c[1] % claimKinds) }

// column returns the one whose record can confirm the claim.
func (c claim) column() int {
	if c.kind() == skipClaim {
		return dataColumn
	}
	return c.kind()
}

// by returns the kit that makes the claim. It is zero for a fact, which therefore sorts before the claims that it confirms.
func (c claim) by() hlc.Timestamp { return hlc.Timestamp(c[2]) }
func (c claim) fact() claim       { return claim{c[0], c[1]} }

// kitScrub is one pass over a group's kits.
type kitScrub struct {
	group *Group
	step  func() error
	// span has the kits to compare.
	span   Range
	seed   maphash.Seed
	claims extsort.Sorter
	reader *reader
	want   []byte
	// stopped is the error of step.
	stopped error
}

// scrubLive checks the live state's checksums, and above the floor that each settled kit is what history
// gives. A part that fails is built again, and is no damage to the group.
func (g *Group) scrubLive(step func() error) error {
	if !g.live.proven.Load() {
		return nil
	}
	s := &kitScrub{group: g, span: Range{g.Floor(), hlc.Max - 1}, seed: maphash.MakeSeed(), reader: g.borrowReader()}
	defer s.reader.giveBack()
	defer g.releaseIndexes()
	s.step = func() error { s.stopped = cmp.Or(s.stopped, step()); return s.stopped }
	if settle := g.store.opts.SettleTime; settle > 0 && g.eager() { // most of the newer kits will soon be garbage
		s.span.UpTo = g.Applied().Stamp - min(g.Applied().Stamp, hlc.Timestamp(settle))
	}
	if err := s.compareInOrder(func() error { return s.eachKit(s.takeApart) }, s.confirm); err == nil || s.stopped != nil {
		return err
	}
	// This needs no file, and meets any other error again.
	return s.eachKit(s.compareAlone)
}

// eachKit checks every part's checksums, and visits its kits as far as the span's end.
func (s *kitScrub) eachKit(visit func(version hlc.Timestamp, encoded []byte) error) error {
	return s.group.live.files.Check(s.group.store.outgrown.Load(), func(version hlc.Timestamp, encoded []byte) error {
		if err := s.step(); err != nil || version > s.span.UpTo {
			return err
		}
		return visit(version, encoded)
	})
}

// compareInOrder has collect add claims, and passes confirm those that are no facts, in order.
func (s *kitScrub) compareInOrder(collect func() error, confirm func([]claim) error) error {
	limit := min(s.group.store.opts.CacheBytes/claimsDivisor/claimBytes+1, maxHeldClaims)
	s.claims = extsort.Sorter{Limit: int(limit), Create: s.group.createClaimsFile, Step: s.step}
	defer s.claims.Close()
	if err := collect(); err != nil {
		return err
	}
	var fact claim
	return s.claims.Each(func(items []extsort.Item) error {
		var open []claim
		for _, item := range items {
			if c := claim(item); c.by() == 0 {
				fact = c
			} else if c.fact() != fact {
				open = append(open, c)
			}
		}
		for some := range slices.Chunk(open, PrefetchBatch) {
			if err := cmp.Or(confirm(some), s.step()); err != nil {
				return err
			}
		}
		return nil
	})
}

// addClaims opens a kit in the reader, adds its claims, and reports whether it is well formed. If by is zero, they are facts.
func (s *kitScrub) addClaims(version hlc.Timestamp, encoded []byte, by hlc.Timestamp) (consistent bool, err error) {
	r := s.reader
	r.forget()
	r.kit.encoded = append(r.kit.encoded[:0], encoded...)
	consistent, skips := r.kit.decode(version), r.kit.skips
	add := func(c claim) {
		if c[2] = uint64(by); err == nil {
			err = s.claims.Add(extsort.Item(c))
		}
	}
	for _, held := range r.kit.records {
		consistent = consistent && held.column < columnCount
		add(s.ofRecord(held.column%columnCount, held.version, held.record))
	}
	for i := 0; i+1 < len(skips); i++ {
		if record := r.kit.find(dataColumn, skips[i]); record != nil && by != 0 {
			if l, err := decodeRevision(skips[i], record); err == nil && l.skip == skips[i+1] {
				continue // the claim of the revision covers it
			}
		}
		add(s.ofSkip(skips[i], skips[i+1]))
	}
	return consistent, err
}

// takeApart adds a kit's claims, which at or below the floor are facts.
func (s *kitScrub) takeApart(version hlc.Timestamp, encoded []byte) error {
	r, by := s.reader, above(version, s.span.After)
	consistent, err := s.addClaims(version, encoded, by)
	if err != nil || by == 0 {
		return err
	}
	if consistent {
		if s.want, err = r.appendKit(s.want[:0], version, limitThatGave(version, encoded)); err == nil && bytes.Equal(s.want, encoded) {
			return nil
		}
	}
	return s.compareAlone(version, encoded)
}

func (s *kitScrub) ofRecord(column int, version hlc.Timestamp, record []byte) claim {
	return claim{uint64(version), maphash.Bytes(s.seed, record)/claimKinds*claimKinds + uint64(column)}
}

func (s *kitScrub) ofSkip(version, skip hlc.Timestamp) claim {
	return claim{uint64(version), maphash.Comparable(s.seed, skip)/claimKinds*claimKinds + skipClaim}
}

// addFacts notes the claims that a record of history confirms.
func (s *kitScrub) addFacts(facts map[claim]bool, column int, version hlc.Timestamp, record []byte) {
	facts[s.ofRecord(column, version, record)] = true
	if column != dataColumn {
		return
	}
	if l, err := decodeRevision(version, record); err == nil {
		facts[s.ofSkip(version, l.skip)] = true
	}
}

// unconfirmed reads the local history of some neighbouring claims, and returns those that it has not borne out. Some may be true.
func (s *kitScrub) unconfirmed(claims []claim) []claim {
	g, facts := s.group, make(map[claim]bool, 2*len(claims))
	var versions [columnCount][]hlc.Timestamp
	local := g.LocalFrom()
	for _, c := range claims {
		if c.version() >= local {
			versions[c.column()] = append(versions[c.column()], c.version())
		}
	}
	for column, col := range g.columns {
		col.Gather(versions[column], func(version hlc.Timestamp, record []byte) { s.addFacts(facts, column, version, record) })
	}
	return slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return facts[c.fact()] })
}

// confirm compares the kits of the unconfirmed claims.
func (s *kitScrub) confirm(claims []claim) (err error) {
	var doubted []hlc.Timestamp
	for _, c := range s.unconfirmed(claims) {
		doubted = append(doubted, c.by())
	}
	for _, version := range union(doubted, nil) {
		var encoded []byte
		s.group.readKits([]hlc.Timestamp{version}, func(_ hlc.Timestamp, kit []byte) { encoded = slices.Clone(kit) })
		if encoded != nil { // or a sweep has dropped it since
			err = s.compareAlone(version, encoded)
		}
		if err := cmp.Or(err, s.step()); err != nil {
			return err
		}
	}
	return nil
}

// compareAlone condemns a kit's part unless history gives the same bytes.
func (s *kitScrub) compareAlone(version hlc.Timestamp, encoded []byte) (err error) {
	if version <= s.group.Floor() {
		return nil
	}
	s.reader.forget()
	if s.want, err = s.reader.appendKit(s.want[:0], version, limitThatGave(version, encoded)); err == nil && !bytes.Equal(s.want, encoded) {
		err = s.group.live.files.Condemn(version)
	}
	return err
}

// roomyFile takes bytes only while the disk has room for kits.
type roomyFile struct {
	vfs.File
	store *Store
}

func (f roomyFile) Write(data []byte) (int, error) {
	if !f.store.hasRoom() {
		return 0, errNoRoomForClaims
	}
	return f.File.Write(data)
}

func (g *Group) createClaimsFile() (extsort.File, error) {
	f, path := roomyFile{store: g.store}, g.store.fs.PathJoin(g.dir, claimsFile)
	err := g.inFolder(func() (err error) {
		if f.File, err = g.store.fs.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := g.store.fs.Remove(path); err != nil {
			return errors.Join(err, f.Close())
		}
		return nil
	})
	return f, err
}
