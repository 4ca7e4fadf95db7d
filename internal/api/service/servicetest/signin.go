package servicetest

import "context"

// Informed succeeds, as the policy is the signer's own.
func (parts) Informed(context.Context) error { return nil }
