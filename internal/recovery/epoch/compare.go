package epoch

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/recantpb"
)

// comparedAtOnce handshakes fit in a second on one core.
const comparedAtOnce = 64

// point is a place in one replica's history.
type point struct {
	Group cluster.GroupID `json:"group"`
	Stamp hlc.Timestamp   `json:"stamp"`
}

// Compare fails if two of the reporting disks have applied different histories. Terms alone need not show that.
//
// Where each replica's history ends, it must have the same chain as every replica of its line that has come as far.
func (k *Keeper) Compare(ctx context.Context, reports []recovery.Report) error {
	layout, ends := k.Layout(), map[cluster.GroupID][]hlc.Timestamp{}
	for _, report := range reports {
		for _, r := range report.Replicas {
			if r.Stamp == 0 || r.Group == cluster.ControlGroup {
				continue
			}
			if len(ends) == 0 || report.Layout.Version > layout.Version {
				layout = report.Layout
			}
			ends[r.Group] = append(ends[r.Group], r.Stamp)
		}
	}
	// For each report, asked has the ends whose chains its node gives.
	asked, chains := make([][]point, len(reports)), make([][][]byte, len(reports))
	var asks errgroup.Group
	asks.SetLimit(comparedAtOnce)
	for i, report := range reports {
		var points []point
		for _, r := range report.Replicas {
			for _, kin := range lineOf(layout, r.Group) {
				for _, stamp := range ends[kin] {
					if stamp <= r.Stamp {
						asked[i], points = append(asked[i], point{kin, stamp}), append(points, point{r.Group, stamp})
					}
				}
			}
		}
		asks.Go(func() error {
			r, err := k.askNode(ctx, report.Node, request{Op: opCompare, Points: points, Nonce: uint64(cluster.Supported.Newest)})
			chains[i] = r.Chains[:min(len(r.Chains), len(points))]
			return err
		})
	}
	if err := asks.Wait(); err != nil {
		return err
	}
	return firstDifference(layout, reports, asked, chains)
}

// checkDriver refuses a plan that an earlier build makes, as that may lose writes on mixed builds.
//
// A driver compares just the nodes that its plan lists, both before it freezes them and before it commits. To refuse it a report
// would have this node left out and fenced. The nonce has the driver's newest format.
func (k *Keeper) checkDriver(driver cluster.Node, compare request) error {
	if compare.Nonce >= uint64(cluster.Supported.Newest) {
		return nil
	}
	return recantpb.Invalidf("%s runs an earlier release, so it cannot lead this recovery; ask %s, or upgrade %[1]s", driver.Name, k.Layout().Node(k.Host.Self).Name)
}

// lineOf returns a group of shards, its ancestors and its descendants.
func lineOf(l *cluster.Layout, g cluster.GroupID) (line []cluster.GroupID) {
	own := l.RangeOf(g).Span()
	for _, r := range slices.Concat(l.Ranges, l.Former) {
		if g != cluster.ControlGroup && l.HasGroup(g) && (r.Span().Covers(own) || own.Covers(r.Span())) {
			line = append(line, r.Group)
		}
	}
	return line
}

func firstDifference(layout *cluster.Layout, reports []recovery.Report, asked [][]point, chains [][][]byte) error {
	type word struct {
		node  string
		chain []byte
	}
	first := map[point]word{}
	for i, report := range reports {
		for j, chain := range chains[i] {
			at, name := asked[i][j], layout.Node(report.Node).Name
			switch other, seen := first[at]; {
			case len(chain) == 0:
			case !seen:
				first[at] = word{name, chain}
			case !bytes.Equal(other.chain, chain):
				return recantpb.Invalidf("cannot recover: %s and %s hold different histories of %s; leave out the nodes of one side", other.node, name, layout.Describe(at.Group))
			}
		}
	}
	return nil
}

// chainsAt gives none where it cannot be read, as on a replica that is healing.
func (k *Keeper) chainsAt(points []point) [][]byte {
	chains := make([][]byte, len(points))
	for i, p := range points {
		if r := k.Host.Replica(p.Group); r != nil && !r.Store().Damaged() && r.Store().Applied().Stamp >= p.Stamp {
			if chain, err := r.Store().Chain(p.Stamp); err == nil {
				chains[i] = chain[:]
			}
		}
	}
	return chains
}
