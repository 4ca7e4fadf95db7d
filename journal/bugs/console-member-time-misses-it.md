# A transaction's change was left out of an audit from the time that the console showed for it

- **Found by:** a model tester.
- **How it showed:** the time was copied into From.
- **Cause:** the console showed the version, and an audit's bounds go by the commit time, which can be earlier.
- **Fix:** a change is shown with its commit time.
- **Cost:** where a reply has only a version, as in a list of records or of samples, the time is rough until it is pressed. Looking up every row's could hold the browser's connections while the archive is down.
- **Test:** `TestTheConsoleFindsWhatItShows/time` in internal/api/console.
