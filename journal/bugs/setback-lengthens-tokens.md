# A token issued while the clocks were ahead lasted that much longer

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. After the time was set back a day, an hour's token was good for 25. Join tokens had the same fault.
- **Cause:** A token said only when it expires.
- **Fix:** It also has `nbf`: its lifetime before its issue, or five minutes if that is more. So a long-lived operator's token outlasts a setback, and a short one does not. From format 4, a join token's record has the same bound, in `not_before`.
- **Left:** Older tokens have no such bound. An expired token could also work again, which is treated below.
- **Cost:** After a large setback, short tokens must be issued again.
- **Test:** `auth.TestAShortTokenDoesNotLastForAsLongAsTheTimeIsSetBack`, and `TestAJoinTokenDoesNotLastForAsLongAsTheTimeIsSetBack` in internal/verify/sim.

## An expired token worked again

An hour's token is issued at 9:00, and the machines are switched off. They start with their clocks at 11:00, and those are then set to 9:30. Take two worlds:

| | The true time | The token must be |
| --- | --- | --- |
| A | 9:30. The clocks were ahead, and are mended | Accepted |
| B | 11:00. The clocks were right, and are now wrong | Refused |

The nodes see the same in both, so any rule is wrong in one of them.

- **Going by the latest time ever agreed** is right in B. It [was the rule](tokens-expire-early-after-clocks-mended.md), and one wrong jump ahead then ended every token, the operators' too.
- **Monotonic clocks** tell the two apart, but only on machines that have run since the token was issued. Nodes would then differ about a token, and a restart would bring it back.

**The fix makes the monotonic clocks one.** The cluster has an odometer of its running time. Each node runs it by its monotonic clock, takes the highest reading from heartbeats, and saves it every minute and as it stops.
So nodes agree on it, and a restart or an empty disk does not lose it. A token or a join token carries the reading at which it expires. It is void once that is reached.

The reading leaps if a node ran while the others were off, they started without it, and it then returns. Tokens that were issued in between expire that much early.
To prevent it, the first version also required that the hybrid clock had been past the token's date. The simulation showed that an idle cluster's is not, so the token worked again.

A provider's token carries no such reading. It is judged by the provider's own clock too, from the `Date` of the reply that has its keys.

A tester showed both early ends on real nodes, twice each beside a control. After one node had run alone for 25 s, its return ended a 20 s token that was 2 s old. With the `Date` an hour ahead, every new token of five minutes was refused, and with 200 s none.
Each refusal said only that the token had expired, at a time still to come. It now names the clock. Neither rule was loosened, as the nodes see the same after a real setback, and an early end lets nobody in.

| Also weighed | Why not |
| --- | --- |
| Noting each setback in the sign-in policy | Every node would have to note it, with no way to tell two notes of one step from two steps. A token would work until the note had spread |
| Counting only while most nodes are heard, so that no reading leaps | A node that stayed up is the only witness when the others come back with wrong clocks |
| A list of steps on each node | A new node, or one that was down, would know none |

**What no rule can do** is the case above, where the time passed while every node was off. The odometer missed that, so such a token was accepted, as in world A. It is [now refused](token-expired-while-off-works-again.md), as in world B.
The first token, and those from before format 5, have no reading.

Tests: `auth.TestAnExpiredTokenStaysSoWhenTheTimeIsSetBack`, `auth.TestAProvidersTokenExpiresByItsOwnClockToo`, `auth.TestATokenThatEndsBeforeItsDateIsToldByWhichClock`, and `TestAnExpiredTokenStaysSoThroughASetbackAndARestart` in internal/verify/sim.
