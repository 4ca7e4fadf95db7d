# A wrong vouch lifted the revocations and suspensions that only an absent disk had

- **Found by:** A model, while building recovery.
- **How it shows:** Two of three nodes go back to old disks and are vouched for. A token that was revoked since is served, and a suspended actor writes. Both go on after the third node has returned with those orders and been fenced.
- **Cause:** Nothing on the old disks shows a loss, so the recovery voids no tokens. The fenced disk later gives a gap, but nothing was taken from it.
- **Fix:** After its gap, the fenced node offers those orders to a node that serves, which replays them as conditional writes (`access/orders`). A revocation travels as the difference between two versions of the policy.
- **Cost:** A scan of the token records for every 16 orders. An actor's first `resume` or `suspend` after a recovery is always written, even if it changes nothing, so that it overrules a lost order.
- **Tests:** `replayed_orders_test.go` in internal/verify/sim, and `replay_test.go` in internal/access/auth.

## Options

These were reasoned through, and only the last was built.

| Option | Verdict |
| --- | --- |
| Void all tokens at the gap | No command is running that could print a new one |
| Merge the two policies | It has [locked the last operator out](dropped-revocation-ends-last-operator.md) |
| Repeat each call, and keep a list of those repeated | A subject would lose the tokens that it has rightly got since, and a later recovery could lose the list |
| Replay each effect with its first date, judged by the present record | Chosen. A repeat finds the order in force or overruled, so it needs no list |

## What is not replayed

| Danger | Rule |
| --- | --- |
| A side that went on serving gives orders to the living one | Only those from before the recovery count, and none from an epoch that was given up |
| An operator revokes the others, and is later thrown out | No token that may have given the order may have been made void since. History has only the subject, so each of its tokens counts. The lost token records come along, so that one issued under another name falls with its issuer |
| A removed node's disk is in other hands | It gives a gap, and no order |
| The giver's token was signed with a key that is lost | Some operator's token must be known to work afterwards. If none was known before, the first token or the provider must be left |

The status names all of these. A read-only cluster refuses the replay, so the fenced node offers it again, at most five minutes apart.

## Limits

- Until the disk returns, nothing shows the loss.
- Of two fenced disks, one may have a suspension and lack its lifting. The actor is then suspended again.
- A replayed revocation of a provider's user ends all that they have handed out, even after a later sign-in, as a token does not say when that was.

## A second bug

A token says how many recalls it has outlived. After a recovery had lost some, the next recalls took their numbers, so a token from the lost history outlived the revocation of its issuer.
Each epoch now numbers its recalls above all earlier ones. `TestTheLostOrdersOfARevokedOperatorAreOnlyNamed` holds that.
