package control

import (
	"context"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// A node goes on asking to join for joinPatience, which outlasts an election or a restart.
const (
	joinPatience = 20 * time.Second
	joinRetryGap = 500 * time.Millisecond
)

type joinRequest struct {
	Token string       `json:"token"`
	Node  cluster.Node `json:"node"`
	// PublicKey is in PKIX form.
	PublicKey []byte          `json:"public_key"`
	Formats   cluster.Formats `json:"formats"`
}

type joinReply struct {
	Identity *cluster.Identity `json:"identity,omitempty"`
	Code     recantpb.Code     `json:"code,omitempty"`
	Message  string            `json:"message,omitempty"`
}

// admit implements peer.JoinHandler.
func (c *Control) admit(ctx context.Context, request []byte) []byte {
	identity, err := c.identityFor(ctx, request)
	reply := joinReply{Identity: identity}
	if failure := recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE); failure != nil {
		reply = joinReply{Code: failure.Code, Message: failure.Message}
	}
	text, _ := json.Marshal(reply) // it holds nothing that JSON cannot
	return text
}

func (c *Control) identityFor(ctx context.Context, request []byte) (*cluster.Identity, error) {
	var req joinRequest
	if err := strict.JSON(request, &req); err != nil {
		return nil, recantpb.Invalidf("the request to join is malformed")
	}
	token, err := parseJoinToken(req.Token)
	if err != nil {
		return nil, err
	}
	if !c.host.Clock.Known() {
		return nil, errors.New("this node has not yet learned the time from its peers")
	}
	if err := token.check(c.identity, c.host.Clock.Agreed()); err != nil {
		return nil, err
	}
	if err := c.CheckJoinToken(ctx, token.id()); err != nil {
		return nil, err
	}
	if err := c.host.Layout().CheckFit(req.Node.Name, req.Formats); err != nil {
		return nil, err
	}
	key, err := x509.ParsePKIXPublicKey(req.PublicKey)
	if err != nil {
		return nil, recantpb.Invalidf("the new node's key: %v", err)
	}
	fingerprint := sha256.Sum256(req.PublicKey)
	req.Node.Key, req.Node.JoinToken = hex.EncodeToString(fingerprint[:16]), token.id()
	text, err := json.Marshal(req.Node)
	if err != nil {
		return nil, err
	}
	layout, err := c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Join{Join: text}})
	if err != nil {
		return nil, err
	}
	n, err := layout.Named(req.Node.Name)
	if err != nil {
		return nil, err
	}
	return c.identity.Certify(layout, n.ID, key)
}

// Join makes a node a member, through any of the given peer addresses. It returns the node's identity,
// but for the private key. Asking again with the same name and key is harmless.
func Join(ctx context.Context, dial peer.DialFunc, addresses []string, tokenText string, self cluster.Node, key crypto.PublicKey) (*cluster.Identity, error) {
	token, err := parseJoinToken(tokenText)
	if err != nil {
		return nil, err
	}
	public, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return nil, err
	}
	request, err := json.Marshal(joinRequest{token.text(), self, public, cluster.Supported})
	if err != nil {
		return nil, err
	}
	for began, turn := time.Now(), 0; ; turn++ {
		address := addresses[turn%len(addresses)]
		identity, err := askToJoin(ctx, dial, address, token, request)
		if err == nil {
			return identity, nil
		}
		if refused(err) || turn >= len(addresses) && time.Since(began) > joinPatience || !wait.Sleep(ctx, joinRetryGap) {
			return nil, fmt.Errorf("joining through %s: %w", address, err)
		}
	}
}

func askToJoin(ctx context.Context, dial peer.DialFunc, address string, token joinToken, request []byte) (*cluster.Identity, error) {
	text, err := peer.AskToJoin(ctx, dial, address, token.Authority, request)
	if err != nil {
		return nil, err
	}
	var reply joinReply
	if err := strict.JSON(text, &reply); err != nil {
		return nil, fmt.Errorf("its reply: %w", err)
	}
	if reply.Identity == nil {
		return nil, recantpb.Errorf(reply.Code, "%s", reply.Message)
	}
	return reply.Identity, nil
}

func refused(err error) bool {
	code := recantpb.CodeOf(err)
	return errors.Is(err, peer.ErrStranger) || errors.Is(err, peer.ErrFormat1) || code == recantpb.Code_CODE_INVALID || code == recantpb.Code_CODE_UNAUTHENTICATED
}
