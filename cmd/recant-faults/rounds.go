package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/verify/faults/suite"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

// portsPerCluster is the room that `recant local` asks for.
const portsPerCluster = 100

type longForm struct {
	faults, perRound, parallel, basePort, splitInto         int
	seed                                                    uint64
	mix                                                     workload.Mix
	dir, binary                                             string
	only                                                    []string
	privileged, restore, direct, gap, region, archive, keep bool
}

func longFormCommand() *cobra.Command {
	l := longForm{mix: workload.Heavy()}
	cmd := &cobra.Command{
		Use:   "recant-faults",
		Short: "Run clusters of real processes through faults under load, and check every promise",
		Long: `Each round starts a new cluster, injects faults while it records what clients see, heals the
cluster and checks the record. The seed fixes the cluster's shape and the order of its faults.
A round that fails keeps its logs.`,
		Example: `  go run ./cmd/recant-faults
  sudo go run ./cmd/recant-faults --privileged --parallel 3
  go run ./cmd/recant-faults --seed 17 --faults 25 --keep`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return l.run(cmd.Context()) },
	}
	f := cmd.Flags()
	f.IntVar(&l.faults, "faults", 500, "faults to inject in all")
	f.IntVar(&l.perRound, "per-round", 25, "faults for each cluster")
	f.IntVar(&l.parallel, "parallel", 1, "clusters at a time; each needs about 2 cores and 3 GB")
	f.Uint64Var(&l.seed, "seed", 1, "the first round's seed")
	f.StringArrayVar(&l.only, "only", nil, "draw only this fault; may be repeated")
	f.BoolVar(&l.privileged, "privileged", false, "add packet loss, duplicates and full disks, in namespaces of each round's own; needs root, unshare, ip and nft")
	f.BoolVar(&l.restore, "restore", false, "take backups during each round, and halfway through restore the last into more groups")
	f.BoolVar(&l.direct, "direct", false, "with --restore, store images too, and have the nodes load the last backup themselves")
	f.BoolVar(&l.gap, "gap", false, "halfway through each round, destroy all disks but one, and recover with a gap")
	f.BoolVar(&l.region, "region", false, "halfway through each round, lose all nodes but a standby's, which takes over")
	cmd.MarkFlagsMutuallyExclusive("restore", "gap", "region")
	cmd.MarkFlagsMutuallyExclusive("privileged", "region")
	f.BoolVar(&l.archive, "archive", false, "move history to an archive a few seconds after it is written")
	f.IntVar(&l.splitInto, "split-into", 0, "start with one group, and double the groups amid each episode's faults until there are this many")
	addMixFlags(cmd, &l.mix)
	f.StringVar(&l.dir, "dir", "", "a folder for the clusters (default a new temporary one)")
	f.StringVar(&l.binary, "binary", "", "the recant program to test (default the one built into this)")
	f.IntVar(&l.basePort, "base-port", 24000, "the first port; each cluster takes 100")
	f.BoolVar(&l.keep, "keep", false, "keep every round's logs and data")
	return cmd
}

// options returns a round's options. Of every five seeds, two have five nodes, and one has six that come
// and go. Of the others, a third have small disks. Half of all have small caches, and half of those read directly.
func (l *longForm) options(seed uint64, slot int) suite.Options {
	shape := [][2]int{{5, 5}, {3, 3}, {3, 3}, {5, 3}, {3, 3}}[seed%5]
	moving := len(l.only) == 0 && seed%5 == 4 && !l.gap && !l.region || suite.ChangesMembers(l.only)
	if moving {
		shape = [2]int{6, 3}
	} else if l.gap {
		shape[0] = shape[1]
	}
	faults := l.perRound
	if l.restore || l.gap || l.region {
		faults = (faults + 1) / 2
	}
	return suite.Options{
		Dir: filepath.Join(l.dir, fmt.Sprint("seed-", seed)), Binary: l.binary, BasePort: l.basePort + slot*portsPerCluster,
		Nodes: shape[0], Replicas: shape[1], Seed: seed, Mix: l.mix, Faults: faults, Only: l.only,
		Privileged: l.privileged, SmallDisks: l.privileged && seed%3 == 0 && !moving && !l.restore, Moving: moving,
		SmallCaches: seed%2 == 1, SmallSegments: seed%5 < 2, DirectReads: seed%4 == 3, Restore: l.restore, Direct: l.direct, Archive: l.archive,
		SmallNodes: suite.NeedsSmallNodes(l.only), SplitInto: l.splitInto, Gap: l.gap, Region: l.region,
	}
}

func (l *longForm) run(ctx context.Context) (err error) {
	if l.faults < 1 || l.perRound < 1 || l.parallel < 1 {
		return errors.New("--faults, --per-round and --parallel must be at least 1")
	}
	if l.direct && !l.restore {
		return errors.New("--direct goes with --restore")
	}
	if (l.gap || l.region) && suite.ChangesMembers(l.only) {
		return errors.New("--gap and --region do not go with faults that change the members")
	}
	for _, program := range []string{"unshare", "ip", "nft"} {
		if _, err := exec.LookPath(program); l.privileged && err != nil {
			return fmt.Errorf("--privileged needs %s: %w", program, err)
		}
	}
	if l.dir == "" {
		if l.dir, err = os.MkdirTemp("", "recant-faults-"); err != nil {
			return err
		}
		defer os.Remove(l.dir) // only if no round has left anything
	}
	var mu sync.Mutex
	var total summary
	var workers sync.WaitGroup
	next, end := l.seed, l.seed+uint64((l.faults+l.perRound-1)/l.perRound)
	for slot := range l.parallel {
		workers.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for next < end && ctx.Err() == nil {
				o := l.options(next, slot)
				next++
				mu.Unlock()
				result, err := l.playRound(ctx, o)
				mu.Lock()
				total.addRound(o, result, err)
			}
		})
	}
	workers.Wait()
	return errors.Join(total.print(), ctx.Err())
}

// playRound uses a process of its own, so that checking one round does not stall another's clients.
func (l *longForm) playRound(ctx context.Context, o suite.Options) (result *suite.Result, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	input, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(l.dir, 0o700), os.Mkdir(o.Dir, 0o700)); err != nil {
		return nil, err
	}
	args := []string{self, "round"}
	if o.Privileged {
		args = []string{"unshare", "--net", "--mount", "sh", "-c", `ip link set lo up && exec "$0" round`, self}
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // it must stop its nodes
	cmd.WaitDelay, cmd.Stdin, cmd.Stderr = time.Minute, bytes.NewReader(input), os.Stderr
	output, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	switch {
	case l.keep:
	case err == nil && result.Err() == nil:
		err = os.RemoveAll(o.Dir)
	default:
		for _, name := range []string{"*/data", "*/old", suite.RestoredDir + "/*/data", suite.RestoredDir + "/*/old"} {
			folders, _ := filepath.Glob(filepath.Join(o.Dir, name)) // a folder that is missed is merely kept
			for _, folder := range folders {
				err = cmp.Or(err, os.RemoveAll(folder))
			}
		}
	}
	return result, err
}

func roundCommand() *cobra.Command {
	return &cobra.Command{
		Use: "round", Short: "Play one round, with its options and its result as JSON", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var o suite.Options
			if err := json.NewDecoder(os.Stdin).Decode(&o); err != nil {
				return err
			}
			result, err := suite.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			return json.NewEncoder(os.Stdout).Encode(result)
		},
	}
}
