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

// receipt has a version, and then the time. After that has been set back, versions all but stand still.
func (s *Service) receipt() string {
	s.deps.Clock.Now() // so the token is of the present, which the reply's own then is at or after
	return s.deps.Signer.Seal(receiptPrefix + s.deps.Clock.Token().String() + " " + hlc.FromTime(s.deps.Signer.Now()).String())
}

func (s *Service) checkReceipt(c Caller, req *recantpb.GetRequest) error {
	if req.Receipt == "" {
		return require(req.KnownVersions == nil, "known_versions needs a receipt")
	}
	from, given, ok := s.openReceipt(req.Receipt)
	asOf := hlc.Timestamp(req.AsOf)
	return cmp.Or(
		require(ok, "the receipt is damaged or from another cluster"),
		require(from <= asOf, "as_of must not be before its receipt"),
		require(s.deps.Clock.Now() <= from.Add(receiptLife) && s.deps.Signer.Now().Sub(given).Abs() <= receiptLife,
			"the receipt is over ten minutes old; read the keys again"),
		require(len(req.KnownVersions) == len(req.Keys), "a receipt needs one of known_versions for each key"),
		checkEach("keys", req.Keys, recantpb.MaxBatchItems, c.checkReadKey),
	)
}

func (s *Service) openReceipt(sealed string) (from hlc.Timestamp, given time.Time, ok bool) {
	if len(sealed) > maxCursorBytes {
		return 0, given, false
	}
	text, _ := s.deps.Signer.Open(sealed)
	text, ok = strings.CutPrefix(text, receiptPrefix)
	version, agreed, _ := strings.Cut(text, " ")
	from, errFrom := hlc.Parse(version)
	at, errAt := hlc.Parse(agreed)
	return from, at.Time(), ok && errFrom == nil && errAt == nil
}
