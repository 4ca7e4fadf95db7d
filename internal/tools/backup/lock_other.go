//go:build !unix

package backup

import (
	"errors"
	"os"
)

func tryLock(*os.File) error { return errors.ErrUnsupported }
