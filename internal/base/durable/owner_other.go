//go:build !unix

package durable

import "os"

func keepOwner(*os.File, string) {}
