# An outage garbled a feed's output

- **Found by:** A model tester, on release 0.1.0.
- **How it showed:** Rows came twice, torn or not at all, with exit 0.
- **Cause:** The fetching goroutine printed a note, which flushed the output while the printer was writing it.
- **Fix:** The fetch hands the outage to the printer.
- **Cost:** None.
- **Test:** `TestAnOutageDoesNotDisturbAFeedsOutput`.
