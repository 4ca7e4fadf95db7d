package client

import (
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/recantpb"
)

// PartlyApplied is the error of an edit that failed after one of its saves was applied. Running the
// whole edit again would repeat those saves. Its code is [CodePartlyApplied].
type PartlyApplied struct {
	// Saves were applied, in this order.
	Saves []Ref
	// Unknown has the keys of saves that may have been applied too.
	Unknown []string
	// Cause is what the edit's function returned. [errors.Is] finds it.
	Cause error

	lost string
}

func (p *PartlyApplied) Error() string { return p.coded().Error() }

// Unwrap puts the code before the cause's own.
func (p *PartlyApplied) Unwrap() []error { return []error{p.coded(), p.Cause} }

// maxNamedSaves keeps the message of a long edit readable.
const maxNamedSaves = 10

func (p *PartlyApplied) coded() *Error {
	var names []string
	for _, save := range p.Saves[:min(len(p.Saves), maxNamedSaves)] {
		names = append(names, fmt.Sprintf("%q at %s", save.Key, save.Version))
	}
	if more := len(p.Saves) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	cause := p.Cause.Error()
	if raced(p.Cause) { // Its own message advises reading again, which must not be taken for the whole edit.
		cause = "another record changed before it could be saved"
		if p.lost != "" {
			cause = fmt.Sprintf("%q changed before it could be saved", p.lost)
		}
	}
	return recantpb.Errorf(CodePartlyApplied, "the edit saved %s, and then failed: %s; do only the rest, as the whole edit would repeat those saves",
		strings.Join(names, ", "), cause)
}

// saves is what one run of an edit has done.
type saves struct {
	applied []Ref
	unknown []string
	lost    string // the key of the last save that lost a race
}

func (s *saves) note(key string, version Version, err error) {
	switch {
	case err == nil:
		s.applied = append(s.applied, Ref{Key: key, Version: version})
	case CodeOf(err) == CodeOutcomeUnknown:
		s.unknown = append(s.unknown, key)
	case raced(err):
		s.lost = key
	}
}

// any reports whether a save was applied, or may have been.
func (s *saves) any() bool { return len(s.applied)+len(s.unknown) > 0 }

// explain keeps an edit's error from saying that nothing was applied.
func (s *saves) explain(cause error) error {
	switch {
	case len(s.applied) > 0:
		return &PartlyApplied{Saves: s.applied, Unknown: s.unknown, Cause: cause, lost: s.lost}
	case CodeOf(cause) == CodeOutcomeUnknown:
		return cause
	}
	return fmt.Errorf("%w, and the edit then failed: %w", recantpb.Errorf(CodeOutcomeUnknown, "the save of %q may have been applied", s.unknown[0]), cause)
}
