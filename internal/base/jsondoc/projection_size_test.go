package jsondoc

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAProjectionTakesLittleMoreMemoryThanItsNames(t *testing.T) {
	for _, member := range []string{".a", `.""`, `."\n"`} {
		names := make([]string, recantpb.MaxFields)
		for i := range names {
			names[i] = fmt.Sprintf("%04d", i) + strings.Repeat(member, (recantpb.MaxFieldBytes-4)/len(member))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := project(t, `{"0001":{"a":1}}`, names...)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; got != "{}" || took > 8*recantpb.MaxFields*recantpb.MaxFieldBytes {
			t.Errorf("1 MB of names with members like %s took %d MB, and gave %s", member, took>>20, got)
		}
	}
}
