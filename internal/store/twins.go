package store

import (
	"github.com/harbor-mutual/recant/internal/store/column"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// twinFile, among the groups' folders, is the scratch name of the store's twin.Linker.
const twinFile = "twin"

// LinkTwins has groups that were loaded with the same history share its files, as far as the last checkpoint.
func (s *Store) LinkTwins() error {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	for _, g := range s.Groups() {
		state, err := g.storedState()
		if err != nil {
			return err
		}
		for i, col := range g.columns {
			if err := col.LinkTwins(state.columns[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) columnOfEach(i int) (columns []*column.Column) {
	for _, g := range s.Groups() {
		columns = append(columns, g.columns[i])
	}
	return columns
}

// receiveLivePart shares a part's file with another group, since heirs keep their parent's parts below the floor.
func (g *Group) receiveLivePart(path string, like live.Likeness, write func() error) error {
	s := g.store
	return s.linker.Receive(path, write, func() (paths []string) {
		for _, other := range s.Groups() {
			if other != g {
				paths = append(paths, other.live.files.FilesLike(like)...)
			}
		}
		return paths
	})
}
