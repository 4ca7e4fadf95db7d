# A removed node's folder could still sign evidence

- **Found by:** A model that read the journal of release 0.1.0 for admitted limits.
- **How it showed:** A node was removed, and the certificate authority and the tokens' keys were replaced, as the manual says for a leaked `node.json`. That folder still had the key with which the cluster signed checkpoints, exports and backups.
- **Cause:** The key came from the first key for tokens, which is in every `node.json`, and only a restore made another.
- **Fix:** The three passes that replace the authority replace this key too. Each node derives it from the new authority's key and the cluster's first one. `trust` adds it, `use` signs with it, and `only` drops the old one.
  In between, an export or a backup goes on under the key that signed its cursor. Signing with the node's own would split a backup between two keys, and would turn a forged cursor into a manifest under the new key.
- **Rejected:** A key for each node, as tokens have, since an auditor pins one key and checks with no cluster. A new key in the sign-in record, since history and backups must hold no secret. Deriving it from the authority in use, which would change the key at the upgrade.
- **Cost:** `node.json` gains `evidence_keys` at the first pass; documents keep their form. Auditors must pin the new key. After the last pass, old checkpoints need `--signed-by` and cannot be extended, and an export or backup that began under the old key must be repeated.
- **Limits:** The old key still verifies what it signs, so only the auditor's own copies show what is from before the leak. The key for cursors and receipts has [its own page](old-folder-seals-receipts.md).
- **Test:** `TestARemovedNodesFolderCannotSignEvidence`, in internal/verify/sim; `TestANewAuthorityReplacesTheKeyForEvidence`, in internal/tools/backup; and `TestEveryNodeEndsWithTheSameNewKeyForEvidence`, in internal/base/cluster.
