package peer

import "github.com/harbor-mutual/recant/internal/base/cluster"

// ReportHangs has each hello say whether this node's disk hangs. It must be called before Run.
func (t *Transport) ReportHangs(hangs func() bool) { t.hangs = hangs }

// Hung reports whether a node's last hello said that its disk hangs. Such a node answers nothing that needs a sync.
func (t *Transport) Hung(id cluster.NodeID) bool { return t.speedOf(id).GetHung() }
