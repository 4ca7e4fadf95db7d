package suite

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// These faults change the firewall and the mounts, so they need Options.Privileged.

const smallDiskBytes = 1 << 30

// nearlyFullPercents are amounts of free space on either side of half a node's reserve.
var nearlyFullPercents = []int64{8, 4}

func command(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(args, " "), err, out)
	}
	return nil
}

// mangling applies an nftables statement to a share of the packets between the victim and its peers.
func mangling(statement string) func(*episode, string) error {
	return func(e *episode, victim string) error {
		var ports []string
		for _, d := range bothWays([]string{victim}, e.names) {
			ports = append(ports, fmt.Sprint(e.net.ports[d]))
		}
		percent := pick(e.Rand, 2, 10, 30)
		e.logf("  %d%% of packets", percent)
		rules := "add table ip faults; add chain ip faults in { type filter hook prerouting priority 0; }"
		for _, end := range []string{"sport", "dport"} {
			rules += fmt.Sprintf("; add rule ip faults in tcp %s { %s } numgen random mod 100 < %d %s", end, strings.Join(ports, ","), percent, statement)
		}
		e.heals = append(e.heals, func() error { return command("nft", "delete table ip faults") })
		return command("nft", rules)
	}
}

// mountSmallDisk moves a stopped node's data to a file system in memory that is small enough to fill.
func (r *rig) mountSmallDisk(name string) error {
	data, aside := r.path(name, "data"), r.path(name, "aside")
	if err := errors.Join(os.Rename(data, aside), os.Mkdir(data, 0o700)); err != nil {
		return err
	}
	if err := command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", smallDiskBytes), "tmpfs", data); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(data, os.DirFS(aside)), os.RemoveAll(aside))
}

// filling leaves one of the given percentages free on count nodes' disks. With none free, a node may stop.
func filling(count int, freePercents []int64) func(*episode, string) error {
	return func(e *episode, victim string) error {
		for _, name := range e.victims(victim, count) {
			percent, filler := pick(e.Rand, freePercents...), e.path(name, "data", "filler")
			e.logf("  %d%% free on %s", percent, name)
			var disk unix.Statfs_t
			if err := unix.Statfs(e.path(name, "data"), &disk); err != nil {
				return err
			}
			e.heals = append(e.heals, func() error { return os.RemoveAll(filler) })
			e.mayStop[name] = percent == 0
			if err := fill(filler, int64(disk.Bavail)*int64(disk.Bsize)-smallDiskBytes*percent/100); err != nil && !errors.Is(err, unix.ENOSPC) { //nolint:unconvert // Bsize's type varies by system.
				return err
			}
		}
		return nil
	}
}

func fill(path string, size int64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for zeros := make([]byte, 4<<20); size > 0 && err == nil; size -= int64(len(zeros)) {
		_, err = file.Write(zeros[:min(size, int64(len(zeros)))])
	}
	return errors.Join(err, file.Close())
}
