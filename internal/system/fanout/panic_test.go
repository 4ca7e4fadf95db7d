package fanout

import (
	"context"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

func TestAPanicInLongWorkFailsItsCall(t *testing.T) {
	contain.Enabled = true
	t.Cleanup(func() { contain.Enabled = false })
	var term wait.Group
	defer term.Close()
	for done := false; !done; {
		var err error
		_, done, err = new(Long[int]).Do(t.Context(), t.Context(), &term, "walk", func(context.Context) (int, error) { panic("a bug") })
		if done && err == nil {
			t.Error("the call succeeded")
		}
	}
}
