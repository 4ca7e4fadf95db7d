# A takeover through a standby's URL never reached it

- **Found by:** A model, in the first takeover through TLS, with `RECANT_ADDR` set as the runbook has it.
- **How it showed:** `recant standby takeover --addr https://far1:7400` failed after 15 s, and named a node of the lost region.
- **Cause:** The command line asks a URL for the nodes' gRPC addresses, and took only those of the serving region. The tests gave a gRPC address or a local folder.
- **Fix:** It takes the standby's too.
- **Test:** `standby.txtar` in `internal/tools/cli`.
