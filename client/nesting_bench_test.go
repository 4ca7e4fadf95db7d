package client

import (
	"fmt"
	"testing"
)

// BenchmarkNesting measures what a write and an update pay to tell whether they are inside a function, at some depths of stack.
func BenchmarkNesting(b *testing.B) {
	c, began, done := new(Client), make(chan struct{}), make(chan struct{})
	defer close(done)
	go c.runs.call(func() { close(began); <-done })
	<-began
	for _, frames := range []int{0, 30, 300, 10000} {
		for name, guard := range map[string]func(){
			"write":  func() { c.runs.inside() },
			"update": func() { _ = insideAnyRun(); c.runs.call(func() {}) },
		} {
			b.Run(fmt.Sprintf("%s/%d", name, frames), func(b *testing.B) {
				beneath(frames, func() {
					for b.Loop() {
						guard()
					}
				})
			})
		}
	}
}

func beneath(frames int, fn func()) {
	if frames == 0 {
		fn()
		return
	}
	beneath(frames-1, fn)
}
