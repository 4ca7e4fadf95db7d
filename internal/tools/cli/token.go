package cli

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) tokenCommand() *cobra.Command {
	return parent("token", "Issue and revoke tokens", a.issueCommand(), a.revokeCommand(), a.rotateCommand(), a.retireCommand(), a.providerCommand())
}

func (a *app) issueCommand() *cobra.Command {
	var req recantpb.IssueTokenRequest
	issue := &cobra.Command{
		Use: "issue SUBJECT", Short: "Print a new token, whose changes are recorded under SUBJECT", Args: takes(1, 1),
		Example: `  recant token issue rate-fix-7 --role writer --prefix policy/ --ttl 8h
  recant token issue staff-app --role writer,delegate --ttl 720h`,
	}
	issue.Flags().StringSliceVar(&req.Roles, "role", nil, "`roles` to grant: "+auth.JoinRoles(auth.AllRoles, ", "))
	issue.Flags().StringArrayVar(&req.Prefixes, "prefix", nil, "limit it to keys that begin with this `text` (repeatable)")
	ttlFlag(issue.Flags(), &req.TtlS, 24*time.Hour)
	return a.changing(issue, func(ctx context.Context, c *client.Client, args []string) error {
		req.Subject = args[0]
		reply, err := c.Service().IssueToken(ctx, &req)
		if err != nil {
			return err
		}
		return a.result(reply, func() {
			a.printf("%s\n", reply.Token)
			a.notef("Token %s expires at %s.", reply.Id, expiryText(reply.ExpiresUnixS))
		})
	})
}

type signInCall func(ctx context.Context, service recantpb.RecantClient, args []string, reason string) (*recantpb.SignInChange, error)

// changingSignIn makes cmd a change to who may sign in, which prints done when it has been made.
func (a *app) changingSignIn(cmd *cobra.Command, done string, call signInCall) *cobra.Command {
	reason := reasonFlag(cmd.Flags(), new(string))
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		change, err := call(ctx, c.Service(), args, *reason)
		if err != nil {
			return err
		}
		return a.result(change, func() { a.printf("%s\n", done); a.noteStandby(change.Standby) })
	})
}

func (a *app) revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke (--id ID | --subject SUBJECT)", Short: "Void one token, or all that a subject has so far", Args: takes(0, 0),
		Long: `Void one token, or all that a subject has so far.

What an operator's token has handed out ends with it: tokens, join tokens and the identity
provider's settings, and what those have handed out in turn. Your own token is spared, as is
each that you name with --keep. To see what an operator has handed out, run:

  recant audit --actor NAME --prefix _token/`,
		Example: `  recant scan _token/
  recant token revoke --id 5TQ3XKJ2ZP7LNW4HGD6YAVRMCE --reason "pasted in a ticket"
  recant token revoke --subject rate-fix-7
  recant token revoke --subject olga --keep 5TQ3XKJ2ZP7LNW4HGD6YAVRMCE --keep provider`,
	}
	var req recantpb.RevokeRequest
	cmd.Flags().StringVar(&req.Id, "id", "", "the `ID` that was shown when the token was issued")
	cmd.Flags().StringVar(&req.Subject, "subject", "", "void every token that this `subject` has been given until now")
	cmd.Flags().StringSliceVar(&req.Keep, "keep", nil, "spare the token with this `ID`, or with \"provider\" the provider's settings (repeatable)")
	return a.changingSignIn(cmd, "Revoked, with any tokens and provider's settings that it handed out and that you did not keep. No node accepts them after 2 s.",
		func(ctx context.Context, service recantpb.RecantClient, _ []string, reason string) (*recantpb.SignInChange, error) {
			req.Reason = reason
			return service.Revoke(ctx, &req)
		})
}

const rotationExample = `  recant token rotate
  export RECANT_TOKEN=$(recant token issue admin --role operator,auditor,reader --ttl 720h)
  recant token retire`

func (a *app) rotateCommand() *cobra.Command {
	return a.changingSignIn(&cobra.Command{
		Use: "rotate", Short: "Sign new tokens with new keys; old tokens stay good", Args: takes(0, 0), Example: rotationExample,
	}, `New tokens get new keys. Once the old tokens have been replaced, run "recant token retire".`,
		func(ctx context.Context, service recantpb.RecantClient, _ []string, reason string) (*recantpb.SignInChange, error) {
			return service.RotateKeys(ctx, &recantpb.RotateKeysRequest{Reason: reason})
		})
}

func (a *app) retireCommand() *cobra.Command {
	return a.changingSignIn(&cobra.Command{
		Use: "retire", Short: "Void every token that was issued before the last rotation", Args: takes(0, 0), Example: rotationExample,
	}, "The old keys are retired, and their tokens are void.",
		func(ctx context.Context, service recantpb.RecantClient, _ []string, reason string) (*recantpb.SignInChange, error) {
			return service.RetireKeys(ctx, &recantpb.RetireKeysRequest{Reason: reason})
		})
}

func (a *app) providerCommand() *cobra.Command {
	set := a.changingSignIn(&cobra.Command{
		Use: "set FILE", Short: "Accept a provider's tokens, with the settings in a JSON file", Args: takes(1, 1),
		Long: `Accept a provider's tokens, with the settings in a JSON file.

The first subject_claim and subject_prefix are the cluster's for good, so try them on a local cluster first.`,
		Example: `  cat > provider.json <<'END'
  {"issuer": "https://login.example.com", "audience": "recant", "subject_claim": "email",
   "rules": [{"claim": "groups", "value": "underwriting", "roles": ["writer"], "prefixes": ["policy/"]}]}
  END
  recant token provider set provider.json
  recant get _signin`,
	}, "The provider's tokens are accepted.",
		func(ctx context.Context, service recantpb.RecantClient, args []string, reason string) (*recantpb.SignInChange, error) {
			text, err := os.ReadFile(args[0])
			if err != nil {
				return nil, err
			}
			req, err := apijson.DecodeSetProvider(text)
			if err != nil {
				return nil, err
			}
			req.Reason = cmp.Or(reason, req.Reason)
			return service.SetProvider(ctx, req)
		})
	remove := a.changingSignIn(&cobra.Command{
		Use: "remove", Short: "Stop accepting the provider's tokens", Args: takes(0, 0), Example: "  recant token provider remove",
	}, "Only the cluster's own tokens are accepted.",
		func(ctx context.Context, service recantpb.RecantClient, _ []string, reason string) (*recantpb.SignInChange, error) {
			return service.SetProvider(ctx, &recantpb.SetProviderRequest{Reason: reason})
		})
	return parent("provider", "Accept the tokens of an OpenID Connect provider", set, remove)
}
