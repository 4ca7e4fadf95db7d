//go:build !unix

package shelf

import (
	"os"
	"path/filepath"
)

// openIn follows dir's name again here, so a quick change of mounts can pass unseen.
func openIn(dir *os.File, name string) (*os.File, error) {
	return os.Open(filepath.Join(dir.Name(), name))
}
