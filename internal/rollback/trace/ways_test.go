package trace

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
)

func TestAChainOfFewScansIsJoinedBesideMuchDamage(t *testing.T) {
	w, judgings := chainWorld(chainHops, true), 0
	for i := range hlc.Timestamp(5000) {
		w.add(&entry{change.Change{Key: fmt.Sprint("other/", i), Version: chainEnd - 10_000 + i}, Target})
	}
	w.length, w.format, w.fewScans = plenty, format.Newest, 10*chainHops
	w.intercept = func(g *group, req *pb.StepRequest) {
		for _, entry := range req.GetNews() {
			if g == w.groups[0] && (entry.GetTold() == nil || entry.GetTold().GetJudge()) {
				judgings++
			}
		}
	}
	d := w.driver(t)
	d.SmallNews = plenty
	if err := d.Advance(t.Context(), chainEnd, true, func() {}); err != nil {
		t.Fatal(err)
	}
	if d.Progress().Derived != chainHops || judgings > chainHops/4 {
		t.Errorf("a group went through all its taint %d times, and %d hops are flagged", judgings, d.Progress().Derived)
	}
}

func TestANewDriverGoesOnWithAKeptSearchHoweverOldThePass(t *testing.T) {
	w := chainWorld(chainHops, false)
	w.length, w.format = plenty, format.Newest
	first, replace := context.WithCancel(t.Context())
	defer replace()
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if w.calls == 80 {
			replace()
		} else if req.GetDo() == pb.StepRequest_READ {
			t.Fatal("it has turned to windows")
		}
	}
	_ = w.driver(t).Advance(first, chainEnd, true, func() {})
	c := w.driver(t).DriverConfig
	c.Inherited, c.Wasted = true, 24*time.Hour
	d, err := NewDriver(c)
	if err == nil {
		err = d.Advance(t.Context(), chainEnd, true, func() {})
	}
	if err != nil {
		t.Fatal(err)
	}
	checkChain(t, w, false)
}

// sharedBeforeASplit has a window that other groups have read.
type sharedBeforeASplit struct{ *world }

func (sharedBeforeASplit) Shared(hlc.Timestamp) *Prepared {
	return &Prepared{Groups: []cluster.GroupID{99}}
}

func TestAWindowFromBeforeASplitKeepsNobodyFromASearch(t *testing.T) {
	const scanners = 4000
	w, windows := manyScanners(scanners), 0
	w.format, w.fewScans = format.Newest, 100
	w.intercept = func(_ *group, req *pb.StepRequest) {
		if req.GetDo() == pb.StepRequest_READ {
			if windows++; windows > 10 {
				t.Fatal("it reads the same window again and again")
			}
		}
	}
	d := w.driver(t)
	d.Cluster = sharedBeforeASplit{w}
	if err := d.Advance(t.Context(), 2*scanners, true, func() {}); err != nil || d.Progress().Derived != scanners {
		t.Errorf("%d totals are flagged: %v", d.Progress().Derived, err)
	}
}
