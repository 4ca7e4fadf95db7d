package service

import (
	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxCursorBytes is well above a sealed cursor that holds the longest key.
const maxCursorBytes = 8 * recantpb.MaxKeyBytes

// openPage fills in a list's default limit and unseals its cursor.
//
// Cursors are sealed because they hold a time and a key. An altered time would give a reader the
// past, which takes the role auditor, and the key may be outside the caller's prefixes.
func (s *Service) openPage(limit *uint32, cursor *string) error {
	return openPageWith(s.deps.Signer.Sealer(), limit, cursor)
}

func openPageWith(sealer auth.Sealer, limit *uint32, cursor *string) error {
	switch {
	case *limit == 0:
		*limit = recantpb.DefaultPageRows
	case *limit > recantpb.MaxPageRows:
		return recantpb.Invalidf("the limit is %d, and a page holds at most %d rows; follow the cursor for more", *limit, recantpb.MaxPageRows)
	}
	if *cursor == "" {
		return nil
	}
	if len(*cursor) <= maxCursorBytes {
		if text, ok := sealer.Open(*cursor); ok {
			*cursor = text
			return nil
		}
	}
	return recantpb.Invalidf("the cursor is damaged or from another cluster; send it back unchanged, or start again without one")
}

// seal is the inverse of openPage, for the cursor of a reply.
func (s *Service) seal(cursor *string) { sealWith(s.deps.Signer.Sealer(), cursor) }

// sealAudit is the inverse of openAudit.
func (s *Service) sealAudit(cursor *string) { sealWith(s.deps.Signer.LastingSealer(), cursor) }

func sealWith(sealer auth.Sealer, cursor *string) {
	if *cursor != "" {
		*cursor = sealer.Seal(*cursor)
	}
}
