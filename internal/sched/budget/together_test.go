package budget

import (
	"context"
	"testing"
)

func TestBatchesShareATurnOnlyWhileItLasts(t *testing.T) {
	b := New(1)
	started := func(ctx context.Context) (turns int) {
		if err := b.Bulk(ctx, func() error {
			b.mu.Lock()
			defer b.mu.Unlock()
			turns = b.classes[batch].started
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		return turns
	}
	var within context.Context
	var during int
	if err := b.Together(t.Context(), func(ctx context.Context) { within, during = ctx, started(ctx) }); err != nil {
		t.Fatal(err)
	}
	if after := started(within); during != 1 || after != 1 {
		t.Errorf("a batch ran in %d turns during the shared one, and in %d after it", during, after)
	}
}
