# A new token with its prefixes in another order lost what was typed

- **Found by** a model tester, before any release.
- **Showed:** In the console's dialog for a refused token, one for `b/, a/` in place of `a/, b/` drew the page again, and emptied its form.
- **Cause:** The two lists were compared as text. A token keeps its prefixes in the order given.
- **Fix:** `agreesIn` sorts both.
- **Test:** `TestTheOrderOfATokensPrefixesLosesNothingThatWasTyped`, in internal/api/console.
