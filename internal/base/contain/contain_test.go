package contain

import "testing"

func TestOnlyAPanicOutsideAWriteBecomesAnError(t *testing.T) {
	Enabled = true
	t.Cleanup(func() { Enabled = false })
	run := func(work func()) (err error) {
		defer Panic(&err)
		work()
		return nil
	}
	if sound, failed := run(func() {}), run(func() { panic("in a read") }); sound != nil || failed == nil {
		t.Errorf("the errors are %v and %v", sound, failed)
	}
	defer func() { _ = recover() }()
	err := run(func() {
		defer Never()
		panic("in a write")
	})
	t.Errorf("a panic in a write became %v", err)
}

func TestAPanicBelongsToTheInnermostLayer(t *testing.T) {
	const own = "github.com/harbor-mutual/recant/internal/"
	const helper, reader, storage = own + "base/jsondoc.TypeBounds", own + "rollback/trace.(*Window).add", own + "store.(*Group).Skim.func1"
	if inSharedLayer([]string{"runtime.gopanic", helper, reader, storage}) {
		t.Error("a reader's panic is put down to the store that it ranges over")
	}
	if !inSharedLayer([]string{"runtime.gopanic", "github.com/cockroachdb/pebble/v2.(*Iterator).SeekGE", helper, storage, reader}) {
		t.Error("a panic in the store is put down to its reader")
	}
}
