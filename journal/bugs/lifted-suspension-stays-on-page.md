# A rollback's page went on showing a lifted suspension

- **Found by:** A model tester, in a browser.
- **How it shows:** After someone else lifted it, the page said "Updated 1 s ago", and that the actor could write nothing.
- **Cause:** The suspensions were fetched only when the rollback's state changed.
- **Fix:** They are fetched with each status, and drawn again if they differ.
- **Test:** `console.TestAPlanShowsThatItSuspendedAnActor`.
