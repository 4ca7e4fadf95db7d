package cli

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Once printing has failed, a command reads or closes what its fetches use.
func TestNoFetchOutlivesAListThatIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetched atomic.Int32
		l := list[int]{fetch: func(string, uint32) (page[int], error) {
			time.Sleep(time.Second)
			fetched.Add(1)
			return page[int]{rows: []int{1}, cursor: "more"}, nil
		}}
		for _, err := range l.pages(&listOptions{}) {
			if err != nil {
				t.Fatal(err)
			}
			break
		}
		atReturn := fetched.Load()
		time.Sleep(time.Minute)
		if late := fetched.Load() - atReturn; late != 0 {
			t.Errorf("%d fetches ended after the list", late)
		}
	})
}
