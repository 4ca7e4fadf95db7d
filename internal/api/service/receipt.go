package service

import (
	"cmp"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// The past takes the role auditor. But a read that is spread over several requests may have to go back to
// a moment during that read. A receipt shows that its holder was reading by then. It expires, or it
// would open those minutes for ever, to any reader who came by it.
const (
	receiptPrefix = "read at " // no cursor begins so
	receiptLife   = 10 * time.Minute
)

var receiptRule = rule{name: "get_again", anyOf: readers}

func (s *Service) receipt() string {
	return s.deps.Signer.Seal(receiptPrefix + s.deps.Clock.Now().String())
}

func (s *Service) checkReceipt(c Caller, req *recantpb.GetRequest) error {
	if req.Receipt == "" {
		return require(req.KnownVersions == nil, "known_versions needs a receipt")
	}
	from, ok := s.openReceipt(req.Receipt)
	asOf := hlc.Timestamp(req.AsOf)
	return cmp.Or(
		require(ok, "the receipt is damaged or from another cluster"),
		require(from <= asOf, "as_of must not be before its receipt"),
		require(s.deps.Clock.Now() <= from.Add(receiptLife), "the receipt is over ten minutes old; read the keys again"),
		require(len(req.KnownVersions) == len(req.Keys), "a receipt needs one of known_versions for each key"),
		checkEach("keys", req.Keys, recantpb.MaxBatchItems, c.checkReadKey),
	)
}

func (s *Service) openReceipt(sealed string) (at hlc.Timestamp, ok bool) {
	if len(sealed) > maxCursorBytes {
		return 0, false
	}
	text, _ := s.deps.Signer.Open(sealed)
	text, ok = strings.CutPrefix(text, receiptPrefix)
	at, err := hlc.Parse(text)
	return at, ok && err == nil
}
