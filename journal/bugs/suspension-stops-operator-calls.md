# A suspension stopped an operator's own calls

- **Found by** a model tester.
- **Showed:** A suspended operator could not revoke, vouch or issue tokens.
- **Cause:** Those calls write system records through the ordinary path, which checked the suspension for every key.
- **Fix:** The check leaves out system keys, which no caller can write directly.
- **Cost:** None.
- **Test:** `TestASuspendedOperatorCanStillOperate`.
