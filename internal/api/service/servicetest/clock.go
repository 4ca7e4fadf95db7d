package servicetest

import "github.com/harbor-mutual/recant/internal/base/hlc"

// Outwait returns at once, as this clock is in no doubt.
func (parts) Outwait(hlc.Timestamp) {}
