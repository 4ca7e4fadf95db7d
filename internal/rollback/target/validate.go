package target

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Validate refuses a selector that is malformed, or so wide that it is probably a slip.
func Validate(sel *recantpb.Selector) error {
	filters := len(sel.GetActors()) > 0 || sel.GetVia() != "" || sel.GetRun() != "" || len(sel.GetKeys()) > 0 ||
		sel.GetPrefix() != "" || sel.GetFrom() != 0 || sel.GetTo() != 0
	// Every time up to 1970, such as a program's zero time, arrives as 1.
	bounded := sel.GetRun() != "" || sel.GetFrom() > 1 || sel.GetAllTime()
	lists, undoes := len(sel.GetChanges()) > 0, sel.GetRollback() != ""
	switch {
	case len(sel.GetGaps()) > 0:
		return recantpb.Invalidf("only the cluster selects by gaps; its rollback rb-recovery-EPOCH lists their conflicts")
	case !filters && !lists && !undoes:
		return recantpb.Invalidf("the selector is empty: give actor, via, run, keys, prefix, from or to; or changes; or rollback")
	case lists && undoes, filters && (lists || undoes):
		return recantpb.Invalidf("select by a filter, by changes or by rollback, but by only one of the three")
	case recantpb.Reverts_name[int32(sel.GetReverts())] == "":
		return recantpb.Invalidf("reverts must be include or skip")
	case !filters && sel.GetReverts() != 0:
		return recantpb.Invalidf("reverts is only for a filter; changes and rollback already say which reverts they mean")
	case filters && !bounded:
		return recantpb.Invalidf("the selector reaches back through all of history: add a run or a from time after 1970, or say all_time (--all-time) if you mean that")
	case max(sel.GetFrom(), sel.GetTo()) > uint64(hlc.Max):
		return recantpb.Invalidf("from and to must each be a version or a time")
	case sel.GetTo() != 0 && sel.GetFrom() > sel.GetTo():
		return recantpb.Invalidf("from is after to")
	case max(len(sel.GetActors()), len(sel.GetKeys()), len(sel.GetChanges())) > recantpb.MaxBatchItems:
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "a selector lists at most %d actors, keys or changes", recantpb.MaxBatchItems)
	}
	err := cmp.Or(
		recantpb.CheckText("via", sel.GetVia(), recantpb.MaxNameBytes),
		recantpb.CheckText("run", sel.GetRun(), recantpb.MaxNameBytes),
		recantpb.CheckText("rollback", sel.GetRollback(), recantpb.MaxNameBytes),
	)
	if sel.GetPrefix() != "" {
		err = cmp.Or(err, checkKey("prefix", sel.GetPrefix()))
	}
	for _, actor := range sel.GetActors() {
		err = cmp.Or(err, recantpb.CheckRequired("actor", actor, recantpb.MaxNameBytes))
	}
	for _, key := range sel.GetKeys() {
		err = cmp.Or(err, checkKey("key", key))
	}
	for _, ref := range sel.GetChanges() {
		err = cmp.Or(err, checkKey("key", ref.GetKey()))
	}
	return err
}

func checkKey(what, key string) error {
	if recantpb.IsSystemKey(key) {
		return recantpb.Invalidf("%s %.40q belongs to the system, whose records cannot be rolled back", what, key)
	}
	return recantpb.CheckRequired(what, key, recantpb.MaxKeyBytes)
}
