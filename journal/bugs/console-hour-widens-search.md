# Choosing an hour in the console's summary widened the search

- **Found:** a model tester searched from 12:45 and chose the hour. From became 12:00, and the plan took in a good change.
- **Cause:** the link replaced both bounds with the hour's.
- **Fix:** it keeps the later From and the earlier Before.
- **Cost:** none.
- **Test:** `TestChoosingAnHourOnlyNarrowsASearch` in internal/api/console.
