# init replaced another cluster's admin.token and ca.pem

- **Found by** a model tester, on release 0.1.0.
- **Showed as** `recant init` with a new node's name, in a running cluster's folder, exiting 0 and leaving a token that the cluster refused.
- **Cause:** it looked only for the new nodes' folders.
- **Fix:** it also refuses a folder that has either file.
- **Cost:** a script that reuses a folder must delete those two files too.
- **Test:** `TestInitKeepsAnotherClustersCredentials`.
