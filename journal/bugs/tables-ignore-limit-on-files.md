# The rows kept up to 1,000 files open, whatever the limit

It was what remained of [idle-connections-exhaust-files-and-stop-node](idle-connections-exhaust-files-and-stop-node.md).

- **Found by:** A model developer, by reading. It was not run on a store that large.
- **How it showed:** Under a limit of 1,024, the tables, segments and connections could want 1,384 files. A failure to open one stops the node.
- **Cause:** Pebble's bound was a constant.
- **Fix:** It is a quarter of the limit, up to 1,000.
- **Cost:** Under a limit of 4,000, a large store opens its tables more often.
- **Test:** `TestOpenTablesAreBounded`, in internal/store/kv, and `TestTheSharesOfOpenFilesFitTheLimit`, in internal/node.
