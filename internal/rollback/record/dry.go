package record

import (
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// IsDryRun reports whether a change is to the record of a plan that has not started, and marks nothing.
func IsDryRun(c *recantpb.Change) bool {
	var doc Document
	return strings.HasPrefix(c.Key, Prefix) && json.Unmarshal(c.Value, &doc) == nil && !doc.Mark &&
		(doc.Abandoned || doc.StateName == apijson.Name(Planning) || doc.StateName == apijson.Name(Planned))
}
