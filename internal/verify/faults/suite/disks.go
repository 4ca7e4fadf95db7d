package suite

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// errNothingToDo means that a fault found nothing to act on, and so does not count.
var errNothingToDo = errors.New("nothing to act on")

// emptyFolder keeps the folder itself, which may be a mount point.
func emptyFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// restoreOldDisk puts back a copy of the victim's data, from a moment ago or from an earlier episode.
func (e *episode) restoreOldDisk(victim string) error {
	if _, err := os.Stat(e.path(victim, "old")); err != nil || e.IntN(2) == 0 {
		if err := e.copyDisk(victim); err != nil {
			return err
		}
		time.Sleep(e.upTo(1500 * time.Millisecond))
	}
	return e.putBackCopy(victim)
}

// temptOldDisk sets up the case that an old disk must not vote in. A bare majority acknowledges
// writes, one of them forgets those, and it is left alone with the nodes that never had them.
func (e *episode) temptOldDisk(victim string) error {
	if err := e.copyDisk(victim); err != nil {
		return err
	}
	return e.tempt(victim, func() error { return e.putBackCopy(victim) })
}

// tempt calls forget with the victim down, to make it forget and start it.
func (e *episode) tempt(victim string, forget func() error) error {
	behind := e.victims(victim, 1+len(e.layout.Groups[0])/2)[1:]
	heal := e.net.cut(bothWays(behind, e.names))
	time.Sleep(2 * time.Second)
	witnesses := e.others(append(behind, victim)...)
	e.onHeal(e.net.cut(bothWays(witnesses, e.others(witnesses...))))
	err := e.kill(victim)
	e.net.reset(bothWays(behind, e.names)) // or the writes would arrive late
	heal()
	err = errors.Join(err, forget())
	time.Sleep(2 * time.Second)
	return err
}

// copyDisk takes a copy of a node's data as a crash would leave it.
func (e *episode) copyDisk(name string) error {
	old := e.path(name, "old")
	err := errors.Join(os.RemoveAll(old), e.Signal(name, syscall.SIGSTOP))
	time.Sleep(20 * time.Millisecond) // its threads finish the system calls that they are in
	if err := errors.Join(err, os.CopyFS(old, os.DirFS(e.path(name, "data"))), e.Signal(name, syscall.SIGCONT)); err != nil {
		return errors.Join(errNothingToDo, err, os.RemoveAll(old))
	}
	return nil
}

func (e *episode) putBackCopy(name string) error {
	e.disks.lose(name)
	data := e.path(name, "data")
	return e.replaceData(name, func() error { return errors.Join(emptyFolder(data), os.CopyFS(data, os.DirFS(e.path(name, "old")))) })
}

func (e *episode) emptyDisk(victim string) error {
	e.disks.lose(victim)
	return e.replaceData(victim, func() error { return emptyFolder(e.path(victim, "data")) })
}

// replaceData changes a node's disk while it is down, perhaps across a reboot, and starts it again.
func (e *episode) replaceData(victim string, change func() error) error {
	err := errors.Join(e.kill(victim), change())
	if e.IntN(2) == 0 {
		e.logf("  and a reboot")
		err = errors.Join(err, e.reboot(victim))
	}
	return errors.Join(err, e.start(victim))
}

// damaging spoils one of the files that match, while the node runs or while it is down. Damage can
// lie hidden for a long time, so in one round it only ever strikes the same node.
func damaging(patterns ...string) func(*episode, string) error {
	return func(e *episode, _ string) error {
		victim := e.unlucky
		damage := func() error {
			var files []string
			for _, pattern := range patterns {
				matches, _ := filepath.Glob(e.path(victim, "data", pattern)) // the patterns are valid
				files = append(files, matches...)
			}
			if len(files) == 0 {
				return errNothingToDo
			}
			err := e.spoil(pick(e.Rand, files...))
			if errors.Is(err, fs.ErrNotExist) {
				return errNothingToDo
			}
			return err
		}
		if e.IntN(3) == 0 {
			e.logf("  while %s runs", victim)
			return damage()
		}
		return e.replaceData(victim, damage)
	}
}

func (e *episode) spoil(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	used := len(bytes.TrimRight(data, "\x00"))
	if used == 0 {
		return errNothingToDo
	}
	at := e.IntN(used)
	how := pick(e.Rand, "a flipped bit", "a flipped bit", "a zeroed sector", "truncation", "deletion")
	e.logf("  %s, at %d of %d bytes in %s", how, at, used, path)
	if strings.HasPrefix(path, e.path(e.unlucky, "data", "store")) {
		e.damage.excused = e.rebuilds() + 1
	} else {
		e.disks.damagedLogs = append(e.disks.damagedLogs, e.unlucky)
	}
	patch := []byte{data[at] ^ 1<<e.IntN(8)}
	switch how {
	case "truncation":
		return os.Truncate(path, int64(at))
	case "deletion":
		return os.Remove(path)
	case "a zeroed sector":
		patch = make([]byte, min(512, used-at))
	}
	return patchFile(path, at, patch...)
}

func patchFile(path string, at int, patch ...byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(patch, int64(at))
	return errors.Join(err, file.Close())
}
