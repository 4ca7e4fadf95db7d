package resolve

import (
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/recantpb"
)

// IsDryRun reports whether a change is to the record of a bulk resolution that changes nothing.
func IsDryRun(c *recantpb.Change) bool {
	var doc resolutionDocument
	return strings.HasPrefix(c.Key, resolutionPrefix) && json.Unmarshal(c.Value, &doc) == nil && doc.DryRun
}
