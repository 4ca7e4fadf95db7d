# A leaked folder could still seal receipts and cursors

- **Found by:** A model that read the journal for admitted limits.
- **How it showed:** In a unit test. After the authority was replaced, nodes opened what the old `node.json` sealed. A receipt lets a reader see the recent past.
- **Cause:** The key came from the cluster's first key for tokens.
- **Fix:** After the finalize, it is derived from the key for evidence, and so changes in the same three passes.
- **Left:** Audits' and feeds' cursors keep the first key, since a feed's must not expire. Only auditors can use them. Where the authority was replaced before the finalize, nodes accept the old key [for a day after it](restart-after-finalize-voids-cursor.md).
- **Cost:** A scan or list that rests from pass 2 until pass 3 must start again.
- **Test:** `auth.TestANewAuthorityReplacesTheKeyForReceipts`.
