# An intent with a member `scans` broke the console's audit

- **Found by:** A tester (a model), in a browser.
- **How it showed:** Audit, the export and the record's timeline said that the node could not be reached.
- **Cause:** The reader of replies went inside the arguments, and took that member for declared scans.
- **Fix:** Arguments stay text, as values do. They were the only JSON of users' that did not. The Change dialog shows them.
- **Cost:** None.
- **Test:** `console.TestAnIntentsArgumentsAreShownAsTheyAre`.
