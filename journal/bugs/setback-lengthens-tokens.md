# A token issued while the clocks were ahead lasted that much longer

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. After the time was set back a day, an hour's token was good for 25.
- **Cause:** A token said only when it expires.
- **Fix:** It also has `nbf`: its lifetime before its issue, or five minutes if that is more. So a long-lived operator's token outlasts a setback, and a short one does not.
- **Left:** Older tokens have no `nbf`. A token is good whenever the agreed time is between its two dates, even if that time has been past them before. No rule can end that and also spare good tokens: nodes cannot tell clocks that were mended from clocks that were set back wrongly. Revoking the token does end it. To go by the latest time ever agreed would let one wrong jump ahead end every token, the operators' too. Monotonic clocks tell the two cases apart only until the machines restart.
- **Cost:** After a large setback, short tokens must be issued again.
- **Test:** `auth.TestAShortTokenDoesNotLastForAsLongAsTheTimeIsSetBack`. `TestAnExpiredTokenStaysSoWhenTheTimeIsSetBack` is expected to fail.
