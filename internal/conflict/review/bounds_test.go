package review_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/conflict/review"
)

func members(prefix string, n int) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, `"%s%d":0,`, prefix, i)
	}
	return "{" + strings.TrimSuffix(text.String(), ",") + "}"
}

func TestAProfileIsSmallWhateverTheNames(t *testing.T) {
	for _, parentBytes := range []int{500, 30_000} {
		tree := fmt.Sprintf(`"%s":%s`, strings.Repeat("n", parentBytes), members("", 5000))
		found := line(func(v hlc.Timestamp) string {
			return []string{`{"premium":1}`, `{"premium":9}`, `{"premium":9,` + tree + `}`}[v-1]
		}).analyze(t, 3)
		if bytes := len(strings.Join(found.Fields, "")); bytes > 100<<10 || !slices.Contains(found.Fields, review.Unread) {
			t.Errorf("under a name of %d bytes, %d fields take %d", parentBytes, len(found.Fields), bytes)
		}
		if string(found.Merged()) != `{"premium":1,`+tree+`}` {
			t.Errorf("under a name of %d bytes, the merge is %.40s, for %q", parentBytes, found.Merged(), found.NoMerge)
		}
	}
}

func TestOnlySoManyBytesOfALineAreRead(t *testing.T) {
	pad, read := strings.Repeat("x", 1<<20-100), 0
	found := line(func(v hlc.Timestamp) string {
		read += len(pad)
		return fmt.Sprintf(`{"premium":%d,"tax":%d,"pad":"%s"}`, uint64(min(v, 2)), uint64(max(v, 2)), pad)
	}).analyze(t, 600)
	if read > 300<<20 || found.Merged() != nil || !slices.Equal(found.Fields, []string{review.Unread, "tax"}) || !slices.Equal(found.Actors, []string{"clerk"}) {
		t.Errorf("read %d MiB, and found %+v", read>>20, found.Profile)
	}
}

func TestOnlySoManyPathsAreHeld(t *testing.T) {
	slow.Test(t)
	found := line(func(v hlc.Timestamp) string {
		if v <= 2 {
			return fmt.Sprintf(`{"premium":%d}`, uint64(v))
		}
		return `{"premium":2,` + members(fmt.Sprint(uint64(v), "/"), 50_000)[1:]
	}).analyze(t, 14)
	if !strings.Contains(found.NoMerge, "too large to compare") {
		t.Errorf("with 600,000 paths, no_merge is %q", found.NoMerge)
	}
}
