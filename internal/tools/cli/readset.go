package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/recantpb"
)

// readSetFileFlag adds --save-read-set, and returns what obeys it.
func readSetFileFlag(cmd *cobra.Command) (save func(client.ReadSet) error) {
	path := cmd.Flags().String("save-read-set", "", "write the read set to this `file`, for a later write's --read-set")
	return func(set client.ReadSet) error {
		if !cmd.Flags().Changed("save-read-set") {
			return nil
		}
		return os.WriteFile(*path, []byte(set+"\n"), 0o600)
	}
}

// scanned is the range of keys that a scan's pages have covered so far.
type scanned struct {
	whole              *recantpb.ScanRange
	inPart, conflicted bool
}

// add takes the read set of the next page.
func (s *scanned) add(page string) {
	set, _ := readset.Decode(page)
	switch s.conflicted = s.conflicted || set.Conflicted; {
	case set.Scan == nil: // the page failed, or its node is not yet upgraded
	case s.whole == nil:
		s.whole, s.inPart = set.Scan, set.Shown != nil
	default:
		s.whole.To, s.whole.Through = set.Scan.To, set.Scan.Through
	}
}

func (s *scanned) readSet() string {
	if s.whole == nil {
		return ""
	}
	return readset.OfPage(s.whole, s.inPart, s.conflicted)
}
