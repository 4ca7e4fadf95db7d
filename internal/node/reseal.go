package node

import (
	"cmp"
	"context"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// resealFile holds a cluster.Reseal. That is not in the layout, since earlier builds must be able to read there that they are unfit.
const resealFile = "reseal"

func (n *node) hasFormat4() bool { return n.view.Layout().ActiveFormat() >= cluster.Format4 }

func (n *node) resealCopy() folderFile { return folderFile{n.FS, n.FS.PathJoin(n.Dir, resealFile)} }

// openReseal recalls what this node knows of the finalize.
func (n *node) openReseal() {
	var noted cluster.Reseal
	if text, err := n.resealCopy().Read(); err != nil || json.Unmarshal(text, &noted) != nil {
		noted = n.identity.Reseal
	}
	n.reseal.Store(&noted)
}

// noteResealDue notes what the finalize will change, once the control group has said that it is yet to come.
// The node's own layout cannot tell: on a new or an old disk, that may be from long before it.
func (n *node) noteResealDue(ctx context.Context) {
	noted, due := *n.reseal.Load(), n.identity.ResealDue()
	if noted.At != 0 || noted == due {
		return
	}
	for !n.hasFormat4() {
		if format, err := n.control.ActiveFormat(ctx); err == nil && format < cluster.Format4 {
			n.saveReseal(due)
			return
		}
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

// dateReseal notes the time of the finalize.
func (n *node) dateReseal(ctx context.Context) {
	for r := *n.reseal.Load(); r.To != "" && r.At == 0 && wait.Sleep(ctx, time.Second); {
		if n.hasFormat4() && n.host.Clock.Known() {
			r.At = n.host.Clock.Now()
			n.saveReseal(r)
		}
	}
}

func (n *node) saveReseal(r cluster.Reseal) {
	n.reseal.Store(&r)
	text, err := json.Marshal(r)
	if err == nil {
		err = n.resealCopy().Replace(text)
	}
	if err != nil {
		n.Log.Warn("after a restart, this node may refuse cursors from before the finalize", "file", resealFile, "error", err)
	}
}

// resealForJoiner returns what a node that joins now must know of the finalize.
func (n *node) resealForJoiner() cluster.Reseal {
	if r := *n.reseal.Load(); n.hasFormat4() && r.InGrace(n.identity, n.host.Clock.Now) {
		r.At = cmp.Or(r.At, n.host.Clock.Now()) // it stays in the joiner's identity, where each new disk would date it anew
		return r
	}
	return cluster.Reseal{}
}
