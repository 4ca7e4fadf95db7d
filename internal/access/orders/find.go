// Package orders gives again the revocations and suspensions that only a fenced disk has. The fenced node finds them
// among its changes (find.go), and a node that serves judges and replays them (replay.go).
package orders

import (
	"cmp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/resolve"
	"github.com/harbor-mutual/recant/internal/recovery/epoch"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/recantpb"
)

// order is a revocation, a suspension or a lifting that the cluster lacks.
type order struct {
	Key     string        `json:"key"`
	Version hlc.Timestamp `json:"version"`
	// Subject held the token that gave it.
	Subject string `json:"subject"`
	// Barred is set unless it was given before the recovery that lost it, in a history that the cluster meant to go on from.
	Barred bool `json:"barred,omitempty"`
	// It is one of these.
	Revocation *auth.Revocation     `json:"revocation,omitempty"`
	Suspension *recantpb.Suspension `json:"suspension,omitempty"`
}

// lostOrders is what a fenced disk has of operators' work.
type lostOrders struct {
	// Orders come oldest first.
	Orders []order `json:"orders"`
	// Tokens says, by ID, whose revocation would have ended those that were issued meanwhile. They work without their records.
	Tokens map[string]auth.TokenRecord `json:"tokens,omitempty"`
}

// offeredAtOnce orders are replayed well within the time that one call has.
const offeredAtOnce = 16

// Offer has the cluster give again what it can of a fenced disk's orders. It returns the keys of the rest, and of those that a failure has left in doubt.
func Offer(lacking epoch.Lacking) (left []string, _ error) {
	all, left, err := find(lacking)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(all.Orders, offeredAtOnce) {
		var unsettled []string
		if err == nil {
			unsettled, err = offer(lacking, lostOrders{some, all.Tokens})
		}
		if left = append(left, unsettled...); err != nil {
			for _, o := range some {
				left = append(left, o.Key)
			}
		}
	}
	return left, err
}

func offer(lacking epoch.Lacking, some lostOrders) (left []string, _ error) {
	text, err := json.Marshal(some, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	return lacking.Offer(text)
}

// find returns the orders that the cluster may replay, and the keys of the others.
func find(lacking epoch.Lacking) (all lostOrders, others []string, _ error) {
	all.Tokens = map[string]auth.TokenRecord{}
	for lost, err := range lacking.Changes {
		c := lost.Change
		if err != nil {
			return all, nil, err
		}
		if id, isToken := strings.CutPrefix(c.Key, auth.TokenKeyPrefix); isToken {
			all.Tokens[id], err = parseToken(c.Value)
		} else if recantpb.IsSystemKey(c.Key) && !resolve.IsDryRun(c) && !record.IsDryRun(c) {
			var o order
			if o, err = orderIn(c, lacking); (o.Revocation != nil || o.Suspension != nil) && lacking.MayBeAcknowledged(c) {
				all.add(o)
			} else {
				others = append(others, c.Key)
			}
		}
		if err != nil {
			return all, nil, err
		}
	}
	slices.SortStableFunc(all.Orders, func(a, b order) int { return cmp.Compare(a.Version, b.Version) })
	return all, others, nil
}

func orderIn(c *recantpb.Change, lacking epoch.Lacking) (o order, err error) {
	o = order{Key: c.Key, Version: hlc.Timestamp(c.Version), Subject: subjectOf(c), Barred: hlc.Timestamp(c.Version) > lacking.LeftOut}
	if c.Key == auth.PolicyKey {
		o.Revocation, err = revocationIn(c, lacking)
	} else {
		o.Suspension, err = suspension.OrderIn(c)
	}
	return o, err
}

// add lets a suspension or a lifting take the place of the one before, but a barred one only that of another.
func (l *lostOrders) add(o order) {
	if o.Suspension != nil {
		l.Orders = slices.DeleteFunc(l.Orders, func(earlier order) bool { return earlier.Key == o.Key && earlier.Barred == o.Barred })
	}
	l.Orders = append(l.Orders, o)
}

func subjectOf(c *recantpb.Change) string {
	if c.Via == cluster.Actor { // it was itself a replay
		return c.Actor
	}
	return cmp.Or(c.Via, c.Actor)
}

func parseToken(value []byte) (token auth.TokenRecord, err error) {
	err = json.Unmarshal(value, &token)
	return token, err
}

func revocationIn(c *recantpb.Change, lacking epoch.Lacking) (*auth.Revocation, error) {
	value, err := lacking.Replaced(c)
	if err != nil {
		return nil, err
	}
	before, err := auth.ParsePolicy(value, lacking.ClusterID)
	if err != nil {
		return nil, err
	}
	after, err := auth.ParsePolicy(c.Value, lacking.ClusterID)
	if err != nil {
		return nil, err
	}
	return after.RevokedSince(before), nil
}
