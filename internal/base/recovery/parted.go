package recovery

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// SharedWith returns the last epoch that two have both come through.
func (e Epoch) SharedWith(other Epoch) Epoch {
	n := 0
	for i := 0; i < min(len(e), len(other)) && e[i] == other[i]; i++ {
		n = i + 1
	}
	return e[:strings.LastIndexByte(string(e[:n]), '.')+1]
}

// Overrules reports whether one layout's epoch fences another's, although they have parted.
//
// A takeover gives up a whole region, with whatever recoveries that has made unknown to the standby, before or since.
// If both sides have had one, or neither, only an operator can choose.
func Overrules(l, other *cluster.Layout) bool {
	own, theirs := Epoch(l.Epoch), Epoch(other.Epoch)
	shared := own.SharedWith(theirs).Number()
	takesOver := func(r cluster.Recovery) bool { return r.Epoch > shared && r.Cut != 0 }
	return own.PartedFrom(theirs) && slices.ContainsFunc(l.Recoveries, takesOver) && !slices.ContainsFunc(other.Recoveries, takesOver)
}
