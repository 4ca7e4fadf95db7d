package budget

import (
	"testing"
	"time"
)

func TestBatchesRestOnlyWhileTheCoresHaveQueues(t *testing.T) {
	const worked = 500 * time.Microsecond
	var p pace
	restAfterMany := func(waited time.Duration) time.Duration {
		for range 100 {
			p.noteTurn(waited)
		}
		return p.restAfter(worked)
	}
	p.noteTurn(time.Minute)
	if rest := p.restAfter(worked); rest > 0 {
		t.Errorf("one long pause brings a rest of %v", rest)
	}
	slight, long := restAfterMany(calmWait+waitPerRest), restAfterMany(time.Second)
	if slight < worked/2 || slight > worked || long != mostRest*worked {
		t.Errorf("after %v of work, the rest is %v with short queues and %v with long ones", worked, slight, long)
	}
	if rest := restAfterMany(calmWait / 2); rest > 0 {
		t.Errorf("with the queues gone, the rest is still %v", rest)
	}
}

func TestBackgroundSlicesDoNotHideTheBatchesQueues(t *testing.T) {
	var p pace
	for range 100 {
		p.noteTurn(2 * calmWait)
		for range 20 {
			p.ofAll.note(0)
		}
	}
	if rest := p.restAfter(sliceLength); rest < sliceLength {
		t.Errorf("batches that wait for a core rest only %v", rest)
	}
	if !p.pressed() {
		t.Error("background work keeps its spare time while batches rest")
	}
	if p.pressed() {
		t.Error("the pressure outlasts the batches")
	}
}
