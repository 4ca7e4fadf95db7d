package service

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

// prepareIntent checks an intent, if there is one, and compacts its arguments.
func (s *Service) prepareIntent(intent *recantpb.Intent) error {
	if intent != nil && !s.deps.Router.Layout().Has(format.Intents) {
		return recantpb.Invalidf("an intent needs the upgrade to be finalized")
	}
	return PrepareIntent(intent)
}

// PrepareIntent is the part of prepareIntent that holds in any cluster.
func PrepareIntent(intent *recantpb.Intent) (err error) {
	if intent == nil {
		return nil
	}
	if err := cmp.Or(
		recantpb.CheckRequired("the intent's name", intent.Name, recantpb.MaxIntentNameBytes),
		require(!recantpb.IsSystemKey(intent.Name), "an intent's name may not begin with "+recantpb.SystemPrefix),
		checkCount("bytes of the intent's args", len(intent.Args), recantpb.MaxIntentArgsBytes),
	); err != nil || len(intent.Args) == 0 {
		return err
	}
	intent.Args, err = jsondoc.Compact(intent.Args)
	return about("the intent's args", err)
}

// shareIntent gives each of a transaction's writes its intent.
func (s *Service) shareIntent(t *recantpb.TransactRequest) error {
	for _, w := range t.Writes {
		if w.Intent != nil {
			return recantpb.Invalidf("give the intent to the transaction, and not to one of its writes")
		}
		w.Intent = t.Intent
	}
	intent := t.Intent
	t.Intent = nil
	return s.prepareIntent(intent)
}
