package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// Nothing in a store or a log says whose it is, and Raft takes any log for a part of its own group's. So a
// label names the cluster and the node, and a node opens no data that has another's.
//
// Each of labelledDirs has one, since each may be a volume. That also lets a missing or damaged label be
// written again, on the word of the others, unless its folder may well have come from elsewhere.
//
// Format 1 had no labels. Such data is believed only beside an identity that has no checksum, and so is as old, and only if the peers'
// agrees with it (compare.go). It is labelled once its groups have accepted it, so that a wrong volume does not get this node's name.
const (
	labelFile = store.LabelFile
	// lostAndFound is on even an empty ext4 volume.
	lostAndFound = "lost+found"
	// adoptEvery is how often a node looks whether its groups have accepted data from format 1.
	adoptEvery = 200 * time.Millisecond
)

// labelledDirs are labelled in this order, so a store with a label has had a log with one.
var labelledDirs = []string{dataDir, logDir, storeDir}

type label struct {
	Cluster string         `json:"cluster"`
	Node    cluster.NodeID `json:"node"`
	Name    string         `json:"name"`
}

func labelOf(id *cluster.Identity) label {
	return label{id.Layout.ID, id.Self, id.Layout.Node(id.Self).Name}
}

func (l label) String() string { return fmt.Sprintf("node %s of cluster %s", l.Name, l.Cluster) }

// readLabel returns the zero label for one that is missing or damaged.
func readLabel(o Options, dir string) (found label, err error) {
	path := o.FS.PathJoin(o.Dir, dir, labelFile)
	data, err := readFile(o.FS, path)
	if errors.Is(err, os.ErrPermission) {
		return label{}, err
	}
	if text, sound := cutChecksum(data); err == nil && sound {
		if err := strict.JSON(text, &found); err != nil {
			return label{}, fmt.Errorf("%s is in a format that this build does not know: %w", path, err)
		}
	}
	return found, nil
}

func (l label) write(o Options, dir string) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	dir = o.FS.PathJoin(o.Dir, dir)
	if err := durable.MakeDir(o.FS, dir); err != nil {
		return err
	}
	return durable.Replace(o.FS, o.FS.PathJoin(dir, labelFile), withChecksum(text))
}

// checkLabels refuses data that may not be this node's, and changes nothing. It reports whether the
// folder's owner is certain, as it is unless the data is from format 1.
func checkLabels(o Options) (certain bool, _ error) {
	identity, err := readStoredIdentity(o.FS, o.Dir)
	if err != nil {
		return false, err
	}
	own := labelOf(identity.Identity)
	for _, dir := range labelledDirs {
		found, err := readLabel(o, dir)
		if err != nil {
			return false, err
		}
		if found != own && found != (label{}) {
			return false, fmt.Errorf("%s holds the data of %s, and this is %s. Nothing has been changed. Attach this node's own data, or give it an empty %s, which it fills from the other replicas",
				o.FS.PathJoin(o.Dir, dir), found, own, o.FS.PathJoin(o.Dir, dataDir))
		}
		certain = certain || found == own
	}
	certain = certain || isEmpty(o, storeDir) && isEmpty(o, logDir)
	if identity.Checksum != "" && (!certain || hasStrangeVolume(o)) {
		return false, fmt.Errorf("nothing shows that the data in %s is that of %s: it, or a folder in it, has no sound label, as data from release 0.1.0 has none. Nothing has been changed. "+
			"Attach this node's own data, or give it an empty folder there, which it fills from the other replicas. Data from before an upgrade needs the %s from before it",
			o.FS.PathJoin(o.Dir, dataDir), own, identityFile)
	}
	return certain, nil
}

// hasStrangeVolume reports whether a folder with no label at all cannot be this node's. A log is labelled before it is
// written. A store is seeded or restored without one, but is labelled before the log is written.
func hasStrangeVolume(o Options) bool {
	if !isLabelled(o, logDir) {
		return wal.HasFormat1(o.FS, o.FS.PathJoin(o.Dir, logDir))
	}
	return !isLabelled(o, storeDir) && !isEmpty(o, storeDir) && !isEmpty(o, logDir)
}

func isLabelled(o Options, dir string) bool { return exists(o, o.FS.PathJoin(dir, labelFile)) }

func isEmpty(o Options, dir string) bool {
	names, err := o.FS.List(o.FS.PathJoin(o.Dir, dir))
	return errors.Is(err, os.ErrNotExist) || err == nil && !slices.ContainsFunc(names, isData)
}

func isData(name string) bool { return name != lostAndFound && !strings.HasPrefix(name, labelFile) }

// claimData writes the labels that are missing, and then the identity's checksum if that is.
func claimData(o Options) error {
	identity, err := readStoredIdentity(o.FS, o.Dir)
	if err != nil {
		return err
	}
	own := labelOf(identity.Identity)
	for _, dir := range labelledDirs {
		found, err := readLabel(o, dir)
		if err == nil && found != own {
			err = own.write(o, dir)
		}
		if err != nil {
			return fmt.Errorf("labelling the data: %w", err)
		}
	}
	if identity.Checksum == "" {
		if err := identity.writeSummed(o.FS, o.Dir); err != nil { // it may be mounted read-only
			o.Log.Warn("could not add a checksum to "+identityFile, "error", err)
		}
	}
	return nil
}

// openFolder returns nil once the node may open its data. It may add to o.UpgradeWithout.
func openFolder(ctx context.Context, o *Options, layout *cluster.Layout) error {
	certain, err := checkLabels(*o)
	if err != nil {
		return err
	}
	if err := checkVolumes(*o, certain); err != nil {
		return err
	}
	if err := checkRestoredStore(*o); err != nil {
		return err
	}
	hideIdentity(*o)
	if err := leaveOldFormat(ctx, o, layout, certain); err != nil || !certain {
		return err
	}
	return claimData(*o)
}

// adoptData labels and stamps data from format 1, once every replica in it is this node's to hold and follows its group.
func (n *node) adoptData(ctx context.Context) error {
	if certain, err := checkLabels(n.Options); certain || err != nil {
		return err
	}
	for wait.Sleep(ctx, adoptEvery) {
		listed := n.view.Layout().GroupsOn(n.identity.Self)
		if !slices.ContainsFunc(n.host.Replicas(), func(r *replica.Replica) bool { return !slices.Contains(listed, r.ID()) || !r.Following() }) {
			if err := claimData(n.Options); err != nil {
				return err
			}
			return n.beginStamps()
		}
	}
	return nil
}
