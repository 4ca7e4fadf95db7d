# An expired token loses what was typed in the console

Fixed.

- **Found by:** A model tester.
- **Cause:** Any `unauthenticated` signed the tab out, which replaced the page and forgot its lists of keys.
- **Fix:** The page is hidden, and a dialog asks for a token, which the node checks before the page comes back. Another subject gets a clean tab, and other roles a fresh page.
  Reads then go on by themselves. A change must be sent again by hand, since hours may have passed. If its outcome was in doubt, it keeps its idempotency key.
- **Turned down:** Saving the fields and filling them in again. That misses dialogs, chosen files and the versions that a resolve was shown.
- **Left:** Hiding is no protection from someone who has the browser's tools.
- **Test:** `console.TestARefusedTokenLosesNothingThatWasTyped`.
