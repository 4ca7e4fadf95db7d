# A backslash gave a profile the next profile's keys

- **Found by:** A tester (a model), on real nodes.
- **How it showed:** Requests were signed with another profile's key. A secret also lost a last quote, kept a comment after a tab, and `role_arn` was ignored.
- **Cause:** A general parser of INI files has joined lines, quoted names and variables, which AWS's format lacks. Not all can be turned off.
- **Fix:** A reader of 30 lines for that format, which refuses a line that it does not know. AWS's library was tried first, by reading its source: it passes over such a line, so `[production` with no bracket gives its keys to the profile above. It also strips the quotes from a command, and does not take a byte-order mark. A profile with `role_arn` is refused. A `#` within quotes begins no comment (`credential-process-cut-at-hash`).
- **Cost:** One dependency fewer. A profile that has both keys and a role must now lose the role, or use a `credential_process`.
- **Test:** `shelf.TestKeysAreReadAsTheyAreWritten`, `shelf.TestAMistypedFileIsRefusedAndNotQuoted`.
