# A `credential_process` was misread, and could hang for ever

- **Found by:** A model tester.
- **How it showed:** A line of one word was refused, a helper's own message was lost, and one hang cut a node off from its archive.
- **Cause:** The S3 library splits the line at spaces, and sets no deadline.
- **Fix:** We read the profile and run the line ourselves, by the shell, for a minute at most. Its children are ended with it. Keys with no expiry are asked for once. AWS's own library would have replaced that one function, and needs guards against calling addresses that nobody named.
- **Test:** `shelf.TestACredentialProcessIsRunByTheShell`.
