//go:build !unix

package rawio

import "errors"

const supported = false

func read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// Write writes nothing on this system.
func Write(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }
