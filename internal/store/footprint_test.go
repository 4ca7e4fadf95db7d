package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStoresOnOneFilesystemNameOneVolume(t *testing.T) {
	t.Parallel()
	volumeOn := func(fs vfs.FS) uint64 {
		s := must(Open(fs, t.TempDir(), nil, catalogued()))(t)
		defer func() { check(t, s.Close()) }()
		return s.VolumeID()
	}
	first := volumeOn(vfs.Default)
	same(t, "the volume is known", first != 0, true)
	same(t, "another folder's volume", volumeOn(vfs.Default), first)
	same(t, "the volume of files in memory", volumeOn(vfs.NewMem()), 0)
}
