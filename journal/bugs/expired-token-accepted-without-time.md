# A node that started alone accepted expired tokens

- **Found by** a model tester.
- **Showed:** Its status, routes and signing key were given to a token that it had refused before the restart.
- **Cause:** Until the time was agreed, tokens were judged as of 1970 or the last stamp.
- **Fix:** Until then they are judged by the later of the wall clock and the last stamp, and one that looks expired gets `unavailable`.
- **Cost:** A lone node whose wall clock is past a token's expiry does not give that token its status.
- **Test:** `TestANodeThatStartsAloneAcceptsNoExpiredToken`.
