package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// WriteLogs writes failures.log and rollbacks.log in dir, for laying beside the times of the faults.
func (h *History) WriteLogs(dir string) error {
	return errors.Join(
		os.WriteFile(filepath.Join(dir, "failures.log"), h.describeFailures(), 0o600),
		os.WriteFile(filepath.Join(dir, "rollbacks.log"), h.describeRollbacks(), 0o600))
}

func (h *History) describeFailures() (text []byte) {
	for _, f := range h.Failures {
		if !f.Future {
			text = fmt.Appendf(text, "%s (%v): %.300s\n", f.What, f.Call, f.Err.Error())
		}
	}
	return text
}

// describeRollbacks has a line for each rollback that reverted anything. The times are those of versions.
func (h *History) describeRollbacks() (text []byte) {
	reverts := map[string][]uint64{}
	for _, c := range h.Ledger {
		if c.Op == pb.Op_OP_REVERT {
			reverts[c.Rollback] = append(reverts[c.Rollback], c.Version)
		}
	}
	at := func(version uint64) string { return Clock(time.Unix(0, int64(version))) }
	for _, rb := range h.Listed {
		if v := reverts[rb.Id]; len(v) > 0 {
			text = fmt.Appendf(text, "%s cut at %s, %d reverts from %s to %s, %d conflicts\n",
				rb.Id, at(rb.Cut), len(v), at(v[0]), at(v[len(v)-1]), rb.Counts.GetConflict()+rb.Counts.GetDerived())
		}
	}
	return text
}
