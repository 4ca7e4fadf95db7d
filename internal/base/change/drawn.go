package change

import "github.com/harbor-mutual/recant/internal/base/hlc"

// Drawn returns the versions of its own key that a resolve read, below the one that it replaced. Other changes have none.
func (c *Change) Drawn() (versions []hlc.Timestamp) {
	if c.Op != Resolve {
		return nil
	}
	for _, read := range c.Reads {
		if read.Key == c.Key && read.Version < c.Prev {
			versions = append(versions, read.Version)
		}
	}
	return versions
}
