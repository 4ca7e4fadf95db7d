# The console kept a lifted suspension, and named things wrongly

- **Found by:** A tester (a model), in a browser.
- **How it showed:** An open Rollbacks page kept a suspension that had been lifted. Records called a plan's mark an "open conflict". Restore warned of erased work where the record was absent before and after. A deletion's `fields` in its CSV differed from the command line's.
- **Cause:** Only the Guards page refreshed that list. The others were words that fitted the common case.
- **Fix:** The list follows changes wherever it is shown. The badge says "may be wrong". The warning needs a record on one side. The CSV leaves out the whole value's name, as the command line does.
- **Cost:** One call every 2 s from a page that shows suspensions.
- **Test:** `console.TestAnOpenPageDropsALiftedSuspension`, `console.TestAPlanMarksItsDamage`, `console.TestRestoringAbsenceOverAbsenceErasesNothing`.
