# A token issued while the clocks were ahead lasted that much longer

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. After the time was set back a day, an hour's token was good for 25. Join tokens had the same fault.
- **Cause:** A token said only when it expires.
- **Fix:** It also has `nbf`: its lifetime before its issue, or five minutes if that is more. So a long-lived operator's token outlasts a setback, and a short one does not. From format 4, a join token's record has the same bound, in `not_before`.
- **Left:** Older tokens have no such bound. A token is good whenever the agreed time is between its two dates, even if that time has been past them before. Revoking the token does end it.
- **Cost:** After a large setback, short tokens must be issued again.
- **Test:** `auth.TestAShortTokenDoesNotLastForAsLongAsTheTimeIsSetBack`, and `TestAJoinTokenDoesNotLastForAsLongAsTheTimeIsSetBack` in internal/verify/sim. `auth.TestAnExpiredTokenStaysSoWhenTheTimeIsSetBack` is expected to fail.

## Why an expired token can work again

An hour's token is issued at 9:00, and the machines are switched off. They start with their clocks at 11:00, and those are then set to 9:30. Take two worlds:

| | The true time | The token must be |
| --- | --- | --- |
| A | 9:30. The clocks were ahead, and are mended | Accepted |
| B | 11:00. The clocks were right, and are now wrong | Refused |

The nodes see the same in both, so any rule is wrong in one of them.

- **Going by the latest time ever agreed** is right in B. It [was the rule](tokens-expire-early-after-clocks-mended.md), and one wrong jump ahead then ended every token, the operators' too.
- **Monotonic clocks** tell the two apart, but only on machines that have run since the token was issued. Nodes would then differ about a token, and a restart would bring it back.
