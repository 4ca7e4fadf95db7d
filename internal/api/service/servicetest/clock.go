package servicetest

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Outwait returns at once, as this clock is in no doubt.
func (parts) Outwait(context.Context, hlc.Timestamp) error { return nil }

// Token is Latest, for the same reason.
func (p parts) Token() hlc.Timestamp { return p.Latest() }
