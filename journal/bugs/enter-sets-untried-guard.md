# Enter in the console's trial field set the guard live

- **Found by:** A tester (a model), in a browser.
- **How it showed:** The untried guard then suspended an innocent writer. A trial's result also outlived its rule, and a mistyped prefix gave a green "0 of 0".
- **Cause:** Enter submits a form from any field.
- **Fix:** In that dialog only the button sets a guard, and Enter in the trial's field tries it. An edit clears the result, and a trial of nothing is a warning.
- **Cost:** None.
- **Test:** `console.TestEnterTriesAGuardAndNeverSetsIt`.
