# A retired archive hid a lost bundle

- **Found by:** A model tester, before the archive was released.
- **How it showed:** Once an earlier place answered only with errors, a bundle that the present one had lost raised no alert, and stopped the scrub.
- **Cause:** A bundle was called bad only if every place had answered.
- **Fix:** The present place's word counts, and the message names the other too.
- **Cost:** While an earlier place is down, bundles that have not been copied from it raise the alert.
- **Test:** `TestARetiredPlaceDoesNotHideALostBundle`.
